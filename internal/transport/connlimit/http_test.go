package connlimit_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// serve returns a way to open a connection to the handler, and send it some text.
func serve(t *testing.T, slots int, handler http.HandlerFunc) (dial func(text string) net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, ErrorLog: crash.ServerLog()}
	connlimit.BoundRequests(server)
	go server.Serve(connlimit.New("test", slots).Listener(listener, nil)) //nolint:errcheck // It ends with the test.
	t.Cleanup(func() { server.Close() })
	return func(text string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, text)
		require.NoError(t, err)
		return conn
	}
}

func post(headers, bodyLines int) string {
	return fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n%s\r\n%s", 2*bodyLines, strings.Repeat("a:\r\n", headers), strings.Repeat("x\n", bodyLines))
}

func TestOnlyAHeadsLinesAreLimited(t *testing.T) {
	dial := serve(t, 10, func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})
	conn := dial(post(90, 1) + post(90, 10_000))
	answers := bufio.NewReader(conn)
	ok := func() bool {
		response, err := http.ReadResponse(answers, nil)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	require.True(t, ok())
	require.True(t, ok(), "the second of two that were sent at once")
	_, _ = io.WriteString(conn, post(90, 10_000))
	require.True(t, ok())
	_, _ = io.WriteString(conn, post(2000, 0))
	require.False(t, ok())

	// net/http passes over these after a POST.
	for _, blank := range []string{"\r\n", "\r\n\r\n", "\n\n\n\n"} {
		conn = dial(post(1, 1))
		answers.Reset(conn)
		require.True(t, ok())
		_, _ = io.WriteString(conn, blank+post(90, 1))
		require.True(t, ok(), "%q", blank)
		_, _ = io.WriteString(conn, blank+post(2000, 0))
		require.False(t, ok(), "%q", blank)
	}
}

// net/http stops watching for a close once the next request has begun to arrive.
func TestAPipelinedRequestEndsWithItsSlot(t *testing.T) {
	tier.System(t)
	began, ended := make(chan struct{}, 2), make(chan struct{}, 2)
	dial := serve(t, 1, func(_ http.ResponseWriter, r *http.Request) {
		began <- struct{}{}
		<-r.Context().Done()
		ended <- struct{}{}
	})
	conn := dial(post(0, 0))
	<-began
	_, _ = io.WriteString(conn, "GET")
	time.Sleep(50 * time.Millisecond)
	dial("")
	select {
	case <-ended:
	case <-time.After(time.Minute):
		require.Fail(t, "the request outlived its connection")
	}
}

func TestARequestCanTellTheLossOfItsSlotFromAHangUp(t *testing.T) {
	began, causes := make(chan struct{}), make(chan error)
	dial := serve(t, 1, func(_ http.ResponseWriter, r *http.Request) {
		began <- struct{}{}
		<-r.Context().Done()
		causes <- context.Cause(r.Context())
	})
	dial(post(0, 0))
	<-began
	second := dial(post(0, 0))
	require.ErrorIs(t, <-causes, connlimit.ErrEvicted)
	<-began
	require.NoError(t, second.Close())
	require.NotErrorIs(t, <-causes, connlimit.ErrEvicted)
}

func TestAnAddressIsVouchedForOnceARequestOfItsIsTrusted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	limiter, vouched := connlimit.New("test", 10), make(chan [3]bool)
	server := &http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: crash.ServerLog(), Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		before := limiter.Vouches("127.0.0.1")
		connlimit.Trust(r.Context(), "news")
		vouched <- [3]bool{before, limiter.Vouches("127.0.0.1"), limiter.Vouches("127.0.0.2")}
	})}
	connlimit.BoundRequests(server)
	go server.Serve(limiter.Listener(listener, nil)) //nolint:errcheck // It ends with the test.
	defer server.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, post(0, 0))
	require.NoError(t, err)
	require.Equal(t, [3]bool{false, true, false}, <-vouched)
}
