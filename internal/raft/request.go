package raft

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
)

// PacketTime is how long a batch holds up the next for each packet that it costs. So a node spends about the same
// on packets whatever its load: a busy one makes larger batches, and an idle one adds no wait.
const PacketTime = 100 * time.Microsecond

const (
	// followerPackets is what a batch costs for each follower, in packets. Most of it is the sync.
	followerPackets = 6
	maxRest         = 25 * time.Millisecond
	maxQueued       = 1 << 16
)

// An inbox gathers the next batch of requests.
type inbox struct {
	mu       sync.Mutex
	requests []core.Request
	// gatherers run just before the next batch is taken.
	gatherers []func() int
	closed    bool
	wake      chan struct{}
}

// Propose commits a command on the group's leader. It never blocks, and cmd must not change afterwards.
// It always calls done, which must not block: with Apply's result, right after it, or with an error.
func (n *Node) Propose(g GroupID, cmd []byte, done func(result any, err error)) {
	if len(cmd) > MaxCommandBytes {
		done(nil, fmt.Errorf("a command of %d bytes is over the limit of %d", len(cmd), MaxCommandBytes))
		return
	}
	n.inbox.add(core.Request{Group: g, Command: cmd, Done: done})
}

// ReadIndex calls done with nil once the machine holds every command that was acknowledged
// before the call, by any node. It works on the leader only, and is otherwise like Propose.
func (n *Node) ReadIndex(g GroupID, done func(err error)) {
	n.inbox.add(core.Request{Group: g, ReadIndex: true, Done: func(_ any, err error) { done(err) }})
}

// BeforeBatch calls gather once, just in time for its proposals to join the next batch. A caller that
// merges its own commands then needs no timer, whose wait would add to the node's. It must not block,
// and a caller may have only one waiting. It returns how many packets its answers will take.
func (n *Node) BeforeBatch(gather func() (packets int)) {
	n.inbox.mu.Lock()
	n.inbox.gatherers = append(n.inbox.gatherers, gather)
	n.inbox.mu.Unlock()
	signal(n.inbox.wake)
}

func (b *inbox) gather() (packets int) {
	b.mu.Lock()
	gatherers := b.gatherers
	b.gatherers = nil
	b.mu.Unlock()
	for _, gather := range gatherers {
		packets += gather()
	}
	return packets
}

func (b *inbox) add(r core.Request) {
	b.mu.Lock()
	closed, queued := b.closed, len(b.requests)
	if !closed && queued < maxQueued {
		b.requests = append(b.requests, r)
	}
	b.mu.Unlock()
	switch {
	case closed:
		r.Done(nil, &NotLeaderError{})
	case queued >= maxQueued:
		r.Done(nil, ErrOverloaded)
	case queued == 0:
		signal(b.wake)
	}
}

// swap returns the batch, and gathers the next in spare.
func (b *inbox) swap(spare []core.Request) []core.Request {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch := b.requests
	b.requests = spare
	return batch
}

func (b *inbox) close() []core.Request {
	b.mu.Lock()
	b.closed = true
	b.mu.Unlock()
	return b.swap(nil)
}

func (n *Node) pace(ctx context.Context) {
	var batch []core.Request
	for {
		select {
		case <-n.inbox.wake:
		case <-ctx.Done():
			return
		}
		packets := n.inbox.gather()
		if batch = n.inbox.swap(batch[:0]); len(batch) == 0 {
			continue
		}
		batchRequests.Observe(float64(len(batch)))
		if !n.event(func(c *core.Core) {
			c.Submit(batch)
			packets += followerPackets * max(len(c.Members())-1, 1)
		}) {
			refuse(batch)
		}
		clear(batch)
		time.Sleep(min(time.Duration(packets)*PacketTime, maxRest))
	}
}

func refuse(requests []core.Request) {
	for _, r := range requests {
		r.Done(nil, &NotLeaderError{})
	}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
