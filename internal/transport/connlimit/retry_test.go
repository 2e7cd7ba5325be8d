package connlimit_test

import (
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

// A shortListener fails its first calls, as the system does when it is short of memory.
type shortListener struct {
	net.Listener
	faults []syscall.Errno
}

func (l *shortListener) Accept() (net.Conn, error) {
	if len(l.faults) == 0 {
		return l.Listener.Accept()
	}
	fault := l.faults[0]
	l.faults = l.faults[1:]
	return nil, &net.OpError{Op: "accept", Net: "tcp", Err: os.NewSyscallError("accept4", fault)}
}

func TestAPortGoesOnAfterAFailedAccept(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	short := &shortListener{l, []syscall.Errno{syscall.ENOMEM, syscall.ENOBUFS, syscall.EPROTO}}
	server, ended := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}, make(chan error, 1)
	go func() { ended <- server.Serve(connlimit.New("test", 10).Listener(short, nil)) }()

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+l.Addr().String(), nil)
	require.NoError(t, err)
	answer, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, answer.Body.Close())
	require.NoError(t, server.Close())
	require.ErrorIs(t, <-ended, http.ErrServerClosed)
}
