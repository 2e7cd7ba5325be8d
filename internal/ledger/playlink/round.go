package playlink

import (
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/transport"
)

const maxSpacing = 25 * time.Millisecond

// A round is all groups' part in one of the node's batches. Its answers leave together, in one packet to each gateway.
type round struct {
	// dueAt is when it got its first request.
	dueAt        time.Duration
	open         atomic.Int32
	writeBatcher *writeBatcher
}

func (r *round) add() { r.open.Add(1) }

func (r *round) done() {
	if r.open.Add(-1) == 0 {
		r.writeBatcher.deliver()
	}
}

// rounds measures the load on a node: how many gateways ask for something in a round, and how long they wait for it.
type rounds struct {
	due    atomic.Bool
	asking map[*transport.Conn]struct{} // gather's alone
	// dueAt is when the next round got its first request, and usualWait a moving average of the time from then until it began.
	dueAt, usualWait atomic.Int64
	// extra is added to the gateways of each round, and to its wait, by tests.
	extra atomic.Int64
}

func (rs *rounds) count(lists ...[]caller) {
	for _, callers := range lists {
		for i := range callers {
			rs.asking[callers[i].conn] = struct{}{}
		}
	}
}

func (rs *rounds) finish(wait time.Duration) (packets int) {
	packets = len(rs.asking) + int(rs.extra.Load())
	clear(rs.asking)
	wait += time.Duration(rs.extra.Load()) * raft.PacketTime
	rs.usualWait.Add((int64(min(wait, 2*maxSpacing)) - rs.usualWait.Load()) / 8)
	return packets
}

// spacing is the time between a gateway's writes. More than two for each round would only cost packets, which a node that is
// short of CPU can least afford. Less than 1 ms is not worth a timer.
func (rs *rounds) spacing() time.Duration {
	return min(time.Duration(rs.usualWait.Load()/2).Truncate(time.Millisecond), maxSpacing)
}

func (s *Server) scheduleRound() {
	if !s.rounds.due.Swap(true) {
		s.rounds.dueAt.Store(int64(s.now()))
		s.node.BeforeBatch(s.gather)
	}
}

func (s *Server) gather() (packets int) {
	r := &round{dueAt: time.Duration(s.rounds.dueAt.Load()), writeBatcher: s.writeBatcher}
	wait := s.now() - r.dueAt
	s.rounds.due.Store(false)
	for _, g := range s.groups {
		g.proposer.flush(r)
	}
	return s.rounds.finish(wait)
}
