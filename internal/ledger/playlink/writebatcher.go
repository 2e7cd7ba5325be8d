package playlink

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof/canon"
)

// A writeBatcher writes to one side's links in rounds. The frames are spread over so many links
// that few would share a packet by chance, and a packet costs far more than a frame.
// A link keeps the order of its frames, and one that fails ends its own reader.
type writeBatcher struct {
	// spacing is the least time between two rounds. A node needs none, since its batches time them.
	spacing atomic.Int64
	wake    chan struct{}

	mu      sync.Mutex
	waiting map[*transport.Conn]struct{}
}

func newWriteBatcher() *writeBatcher {
	return &writeBatcher{wake: make(chan struct{}, 1), waiting: map[*transport.Conn]struct{}{}}
}

// hold leaves a frame for the next round.
func (c *writeBatcher) hold(conn *transport.Conn, kind transport.Kind, head canon.Value, payload ...[]byte) {
	conn.Hold(kind, head, payload...)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting[conn] = struct{}{}
}

// deliver asks for a round.
func (c *writeBatcher) deliver() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// send writes a frame as soon as the spacing allows.
func (c *writeBatcher) send(conn *transport.Conn, kind transport.Kind, head canon.Value, payload ...[]byte) {
	if c.spacing.Load() == 0 {
		_ = conn.Send(kind, head, payload...)
		return
	}
	c.hold(conn, kind, head, payload...)
	c.deliver()
}

func (c *writeBatcher) run(ctx context.Context) {
	round := map[*transport.Conn]struct{}{}
	for {
		select {
		case <-c.wake:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		round, c.waiting = c.waiting, round
		c.mu.Unlock()
		for conn := range round {
			conn.Flush()
		}
		clear(round)
		if spacing := time.Duration(c.spacing.Load()); spacing > 0 {
			pace.Sleep(ctx, spacing)
		}
	}
}
