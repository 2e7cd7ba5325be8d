package tcp_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/transport/tcp"
)

// overBuffers is more than the kernel holds for a peer that does not read.
const overBuffers = 16 << 20

func pair(t *testing.T) (a, b *tcp.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { dialled.Close(); accepted.Close() })
	a, b = tcp.Direct(dialled.(*net.TCPConn)), tcp.Direct(accepted.(*net.TCPConn))
	require.NoError(t, a.SetWriteBuffer(256<<10))
	require.NoError(t, b.SetReadBuffer(256<<10))
	return a, b
}

func TestAWriteThatMustWaitArrivesWhole(t *testing.T) {
	a, b := pair(t)
	sent := make([]byte, overBuffers)
	rand.Read(sent)
	taken, err := a.TryWrite(sent)
	require.NoError(t, err)
	require.Less(t, taken, len(sent))
	go func() {
		_, _ = a.Write(sent[taken:])
		_ = a.CloseWrite()
	}()
	got, err := io.ReadAll(b)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, got))
}

func TestDeadlinesEndWaits(t *testing.T) {
	a, _ := pair(t)
	require.NoError(t, a.SetDeadline(time.Now().Add(20*time.Millisecond)))
	n, err := a.Write(make([]byte, overBuffers))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, n, overBuffers)
	_, err = a.Read(make([]byte, 1))
	var failed *net.OpError
	require.ErrorAs(t, err, &failed)
	require.True(t, failed.Timeout())
	require.Equal(t, "read", failed.Op)
}

func TestCloseEndsARead(t *testing.T) {
	a, _ := pair(t)
	time.AfterFunc(10*time.Millisecond, func() { a.Close() })
	_, err := a.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestAResetIsAnErrorAndNotAnEnd(t *testing.T) {
	a, b := pair(t)
	require.NoError(t, b.SetLinger(0))
	require.NoError(t, b.Close())
	_, err := a.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = a.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
}
