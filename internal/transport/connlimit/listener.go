package connlimit

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/tombola-live/tombola/internal/transport/tcp"
)

// Listener gives a slot to each connection of a TCP listener. Bytes that arrive renew the slot,
// so the connection that an origin loses is the one that has been silent longest.
func (r *Limiter) Listener(l net.Listener) net.Listener { return listener{l.(*net.TCPListener), r} }

type listener struct {
	*net.TCPListener
	limiter *Limiter
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c := &limitedConn{Conn: tcp.Direct(conn)}
	c.slot = l.limiter.Acquire(Origin(conn.RemoteAddr()), func() { _ = conn.Close(); c.endRequests() })
	return c, nil
}

// limitedConn embeds the concrete type, which keeps vectored writes and half-closing.
type limitedConn struct {
	*tcp.Conn
	slot *Slot
	// These are used only under BoundRequests.
	head   headCounter
	cancel atomic.Pointer[context.CancelFunc]
}

func (c *limitedConn) endRequests() {
	if cancel := c.cancel.Load(); cancel != nil {
		(*cancel)()
	}
}

func (c *limitedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.slot.renew()
	}
	if err := c.head.count(p[:n]); err != nil {
		return 0, err
	}
	return n, err
}

func (c *limitedConn) Close() error {
	c.slot.Release()
	c.endRequests()
	return c.Conn.Close()
}
