package transport_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// partitioned returns a link whose client drops every packet until heal is called.
func partitioned(t *testing.T) (server, client *transport.Conn, heal func()) {
	conns := make(chan *transport.Conn)
	s := serve(t, func(ctx context.Context, conn *transport.Conn) error {
		conns <- conn
		<-ctx.Done()
		return nil
	})
	raw, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	require.NoError(t, raw.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}))
	client, err = transport.Client(t.Context(), raw, identity.New().ClientTLS(s.network.Key(), proof.RoleGateway, protocol), limits)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	server = <-conns

	socket, err := raw.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	keep := func(bytes uint32) {
		filter := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: bytes}}
		require.NoError(t, socket.Control(func(fd uintptr) {
			require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter))
		}))
	}
	keep(0)
	return server, client, func() { keep(1 << 20) }
}

func TestFrameSentIntoAPartitionDoesNotArriveAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		timeout        time.Duration
		close, arrives bool
	}{
		"left to TCP":             {arrives: true},
		"left to TCP, and closed": {close: true, arrives: true},
		"timed out":               {timeout: time.Second},
		"closed":                  {timeout: time.Minute, close: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, client, heal := partitioned(t)
			if c.timeout > 0 {
				require.NoError(t, server.DropUnacknowledged(c.timeout))
			}
			require.NoError(t, server.Send(1, nil))
			time.Sleep(500 * time.Millisecond)
			if c.close {
				server.Close()
			}
			time.Sleep(2 * time.Second)
			heal()
			_, err := client.Next()
			require.Equal(t, c.arrives, err == nil, err)
		})
	}
}

// A peer that sends an urgent byte either has it read like any other, or loses its link.
func TestUrgentDataCannotKeepALinkFromCatchingUp(t *testing.T) {
	conns, ended := make(chan *transport.Conn), make(chan struct{})
	s := serve(t, func(_ context.Context, conn *transport.Conn) (err error) {
		defer close(ended)
		for conns <- conn; err == nil; {
			_, err = conn.Next()
		}
		return err
	})
	raw, err := net.Dial("tcp", s.address)
	require.NoError(t, err)
	client, err := transport.Client(t.Context(), raw, identity.New().ClientTLS(s.network.Key(), proof.RoleGateway, protocol), limits)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	server := <-conns
	before := server.Arrived()

	socket, err := raw.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) { require.NoError(t, unix.Sendto(int(fd), []byte{1}, unix.MSG_OOB, nil)) }))
	require.Eventually(t, func() bool { return server.Arrived() > before }, 5*time.Second, time.Millisecond)
	asOf := time.Now()
	require.Eventually(t, func() bool { return server.CaughtUp(asOf) }, 5*time.Second, time.Millisecond)

	require.NoError(t, client.Send(1, nil))
	<-ended
}
