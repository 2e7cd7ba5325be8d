package connlimit_test

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// TLS keeps all of a handshake's message until it is whole, which may be 64 KiB, in a buffer that doubles.
func TestUnfinishedHandshakesTakeSlotsForTheirBytes(t *testing.T) {
	tier.System(t)
	const connections, slots = 20, 40
	address, _ := serveTLS(t, slots, nil)
	record := append([]byte{22, 3, 1, 0x3e, 0x80}, make([]byte, 16_000)...)
	hello := strings.Repeat(string(record), 4)
	hello = hello[:5] + "\x01\x00\xff\xff" + hello[9:]
	var closed atomic.Int64
	for range connections {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer conn.Close()
		_, _ = io.WriteString(conn, hello)
		go func() {
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
				closed.Add(1)
			}
		}()
	}
	require.Eventually(t, func() bool { return connections-closed.Load() <= slots*24_000/140_000 }, 20*time.Second, 10*time.Millisecond)
}

// An answer that fits net/http's buffer is sent after its handler has returned, and waits there for as long as the client gives no window.
func TestUnreadAnswersKeepTheirSlots(t *testing.T) {
	const streams, slots = 50, 10
	address, client := serveTLS(t, slots, func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "a short answer") })
	client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	_, err := send(t, client, "https://"+address, "")
	require.NoError(t, err)
	var unread []io.ReadCloser
	for range streams {
		if response, err := client.Get("https://" + address); err == nil { //nolint:bodyclose // It is closed below.
			unread = append(unread, response.Body)
		}
	}
	kept := 0
	for _, body := range unread {
		if _, err := io.Copy(io.Discard, body); err == nil {
			kept++
		}
		body.Close()
	}
	require.Less(t, kept, streams/2)
}
