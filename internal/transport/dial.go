package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/tombola-live/tombola/internal/transport/tcp"
)

// keepAlive lets an idle dialler learn soon that its peer dropped the link during a partition.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 15}

// DialContext makes the connection under a link.
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := tcp.With(net.Dialer{Timeout: handshakeTimeout, KeepAliveConfig: keepAlive})(ctx, network, address)
	if err == nil {
		ResendSoon(conn)
	}
	return conn, err
}

// Dial opens a link. The config comes from Identity.ClientTLS, and names one protocol, or the versions of one.
func Dial(ctx context.Context, address string, config *tls.Config, limits Limits) (*Conn, error) {
	raw, err := DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return handshake(ctx, newSocket(raw), config, limits)
}

// Client opens a link on a connection that is already made, and closes that if it fails.
func Client(ctx context.Context, raw net.Conn, config *tls.Config, limits Limits) (*Conn, error) {
	return handshake(ctx, newSocket(raw), config, limits)
}

func handshake(ctx context.Context, raw *socket, config *tls.Config, limits Limits) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := tls.Client(raw, config)
	if err := explainMismatch(conn, conn.HandshakeContext(ctx), config.NextProtos); err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("dial %s: %w", raw.RemoteAddr(), err)
	}
	return newConn(conn, limits), nil
}
