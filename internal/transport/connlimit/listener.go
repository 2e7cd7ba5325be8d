package connlimit

import (
	"context"
	"net"
	"sync/atomic"

	"github.com/tombola-live/tombola/internal/transport/tcp"
)

// Listener seats each connection of a TCP listener. Bytes that arrive renew the seat,
// so the connection that an origin loses is the one that has been silent longest.
func (r *Room) Listener(l net.Listener) net.Listener { return listener{l.(*net.TCPListener), r} }

type listener struct {
	*net.TCPListener
	room *Room
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c := &seated{Conn: tcp.Direct(conn)}
	c.seat = l.room.Enter(Origin(conn.RemoteAddr()), func() { _ = conn.Close(); c.endRequests() })
	return c, nil
}

// seated embeds the concrete type, which keeps vectored writes and half-closing.
type seated struct {
	*tcp.Conn
	seat *Seat
	// These are used only under BoundRequests.
	head   headCounter
	cancel atomic.Pointer[context.CancelFunc]
}

func (c *seated) endRequests() {
	if cancel := c.cancel.Load(); cancel != nil {
		(*cancel)()
	}
}

func (c *seated) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.seat.renew()
	}
	if err := c.head.count(p[:n]); err != nil {
		return 0, err
	}
	return n, err
}

func (c *seated) Close() error {
	c.seat.Leave()
	c.endRequests()
	return c.Conn.Close()
}
