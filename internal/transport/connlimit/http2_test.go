package connlimit_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// serveTLS serves both protocols, and returns a client that speaks HTTP/2.
func serveTLS(t *testing.T, slots int, handler http.HandlerFunc) (address string, client *http.Client) {
	model := httptest.NewUnstartedServer(nil)
	model.EnableHTTP2 = true
	model.StartTLS()
	t.Cleanup(model.Close)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, ErrorLog: crash.ServerLog(), Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	connlimit.BoundRequests(server)
	go server.Serve(connlimit.New("test", slots).Listener(listener, model.TLS)) //nolint:errcheck // It ends with the test.
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String(), model.Client()
}

func send(t *testing.T, client *http.Client, url, body string) (string, error) {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return string(answer), err
}

func TestLinesAreCountedInsideTLSAndNotInFrames(t *testing.T) {
	address, client := serveTLS(t, 10, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, r.Proto+" from "+r.RemoteAddr)
	})
	first, err := send(t, client, "https://"+address, "")
	require.NoError(t, err)
	require.Contains(t, first, "HTTP/2.0")
	for range 3 {
		again, err := send(t, client, "https://"+address, strings.Repeat("x\n", 10_000))
		require.NoError(t, err)
		require.Equal(t, first, again)
	}

	for headers, served := range map[int]bool{90: true, 2000: false} {
		conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: client.Transport.(*http.Transport).TLSClientConfig.RootCAs})
		require.NoError(t, err)
		defer conn.Close()
		_, _ = io.WriteString(conn, post(headers, 1))
		_ = conn.CloseWrite()
		answer, _ := io.ReadAll(conn)
		require.Equal(t, served, bytes.HasPrefix(answer, []byte("HTTP/1.1 200")), "%d lines: %s", headers, answer)
	}

	answer, _ := send(t, client, "http://"+address, "")
	require.Contains(t, answer, "use an https:// URL")
}

func TestStreamsTakeSlotsButNotATrustedOne(t *testing.T) {
	began, ended, finish := make(chan struct{}), make(chan string, 9), make(chan struct{})
	address, client := serveTLS(t, 6, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/push" {
			connlimit.Trust(r.Context(), "news")
		}
		began <- struct{}{}
		select {
		case <-r.Context().Done():
			ended <- r.URL.Path
		case <-finish:
		}
	})
	pushed := make(chan error)
	go func() { _, err := send(t, client, "https://"+address+"/push", ""); pushed <- err }()
	<-began
	paths := []string{"/1", "/2", "/3", "/4", "/5"}
	for i, path := range paths {
		go func() { _, _ = send(t, client, "https://"+address+path, "") }()
		if <-began; i >= 3 {
			require.Equal(t, paths[i-3], <-ended)
		}
	}
	close(finish)
	require.NoError(t, <-pushed)
}

func TestTrustedConnectionsLeaveOthersHalf(t *testing.T) {
	began, ended := make(chan struct{}), make(chan string, 9)
	dial := serve(t, 4, func(_ http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/push") {
			connlimit.Trust(r.Context(), "news")
		}
		began <- struct{}{}
		<-r.Context().Done()
		ended <- r.URL.Path
	})
	for _, step := range [][2]string{{"/push1"}, {"/push2"}, {"/push3"}, {"/a"}, {"/b", "/push1"}, {"/c", "/a"}, {"/d", "/b"}} {
		dial("GET " + step[0] + " HTTP/1.1\r\nHost: h\r\n\r\n")
		if <-began; step[1] != "" {
			require.Equal(t, step[1], <-ended)
		}
	}
}
