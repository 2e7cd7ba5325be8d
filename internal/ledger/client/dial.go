package client

import (
	"context"
	"net"
	"time"

	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/transport/tcp"
)

// dial makes a connection that takes its unsent bytes with it when it is closed. The kernel would otherwise go on
// resending a call that was given up and made again, and its copy could arrive minutes after later changes.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := tcp.With(net.Dialer{Timeout: 2 * time.Second})(ctx, network, address)
	if socket, ok := conn.(*net.TCPConn); ok {
		_ = socket.SetLinger(0) // It fails only for a connection that is broken already.
		transport.ResendSoon(conn)
	}
	return conn, err
}
