package fleet

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// A trickle, once on, lets out one TLS record at a time: often enough to look alive, and so
// slowly that the largest frame takes minutes.
type trickle struct {
	net.Conn
	on atomic.Bool
}

func (t *trickle) Write(p []byte) (int, error) {
	if t.on.Load() {
		time.Sleep(work.HeartbeatEvery * 3 / 4)
	}
	return t.Conn.Write(p)
}

// redial swaps the link's connection for one that can trickle. If that fails the link stays closed, and the worker dials again.
func (l *link) redial() {
	l.Close()
	raw, err := net.DialTimeout("tcp", l.agent.addressOf(l.gateway), time.Second)
	if err != nil {
		return
	}
	l.trickle = &trickle{Conn: raw}
	config := l.agent.id.ClientTLS(l.agent.network.Key, proof.RoleGateway, work.Protocol)
	if conn, err := transport.Client(context.Background(), l.trickle, config, work.Limits); err == nil {
		l.Conn = conn
	}
}
