package connlimit

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
)

func TestARequestIsDatedByItsArrivalThoughItWaitedToBeAccepted(t *testing.T) {
	tier.System(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	began := time.Now()
	_, err = io.WriteString(client, "PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: 4\r\n\r\nbody")
	require.NoError(t, err)
	const waited, kernelTick = 300 * time.Millisecond, 20 * time.Millisecond
	time.Sleep(waited)
	require.NoError(t, client.(*net.TCPConn).CloseWrite()) // That is no data.

	ages := make(chan time.Duration)
	server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		age, exact := SinceLastByte(r)
		assert.True(t, exact)
		ages <- age
	})}
	BoundRequests(server)
	go server.Serve(New("test", 10).Listener(listener, nil)) //nolint:errcheck // It returns when it is closed.
	defer server.Close()
	age := <-ages
	assert.Greater(t, age, waited-kernelTick)
	assert.Less(t, age, time.Since(began)+kernelTick)
}
