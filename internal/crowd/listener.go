package crowd

import (
	"net"

	"github.com/tombola-live/tombola/internal/tcp"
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
	return &seated{tcp.Direct(conn), l.room.Enter(Origin(conn.RemoteAddr()), func() { _ = conn.Close() })}, nil
}

// seated embeds the concrete type, which keeps vectored writes and half-closing.
type seated struct {
	*tcp.Conn
	seat *Seat
}

func (c *seated) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 {
		c.seat.renew()
	}
	return n, err
}

func (c *seated) Close() error {
	c.seat.Leave()
	return c.Conn.Close()
}
