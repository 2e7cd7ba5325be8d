package playlink

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// markPatience is how long a gateway that is silent, or alone in being behind, is waited for. No lease outlasts such a silence.
	markPatience = leastPatience + mostGrace
	// A mark is current while it is currentLead ahead. So its gateway is given up with markSlack to spare, before any read has waited for it.
	markSlack   = time.Second
	currentLead = markPatience + markSlack
	// noMark is before any other.
	noMark = time.Duration(math.MinInt64)
)

// A markTable has the gateways' marks for the groups that a node leads. Times are on the node's monotonic clock.
// A follower keeps one too, so that it knows whom to wait for if it wins an election.
type markTable struct {
	mu       sync.Mutex
	gateways map[uint64]*gatewayMark // by their clocks
	// listened is the time for which some gateway was heard while there was a leader. A silence in any other time may be this node's own fault.
	listened, lastEcho time.Duration
	hasLeader          bool
	// terms are those that the node has led since termsSince. A mark for an earlier heartbeat may be about other groups.
	terms      []uint64
	termsSince time.Duration
	// complete is false while a node that has just started may lack a gateway. expected is how many the last leader counted.
	complete bool
	expected uint32
}

type gatewayMark struct {
	mark time.Duration
	// heard and current are when it last was, by listened.
	heard, current time.Duration
	// counted says that the last leader may have counted it.
	counted bool
	v8      v8Peer
}

// hear takes an echo, whose mark is lead ahead of now.
func (t *markTable) hear(now time.Duration, e *echo, lead time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.hasLeader {
		t.listened += min(now-t.lastEcho, longestFollowerBeat)
	}
	t.lastEcho, t.expected = now, max(t.expected, e.Mark.Gateways)
	g := t.gateways[e.Received.Clock]
	if g == nil {
		g = &gatewayMark{mark: noMark, current: t.listened}
		t.gateways[e.Received.Clock] = g
	}
	g.heard, g.counted = t.listened, e.Mark.Gateways != 0 || !e.Mark.present
	switch {
	case e.Sent < t.termsSince:
	case e.Mark.present:
		g.mark = max(g.mark, now+lead)
	case g.v8.hasReported(time.Now()):
		g.mark = e.Sent + markLead
	}
}

// least returns the mark for a heartbeat, or noMark, and how many gateways that counts. unused says whether no group has ever had a channel.
func (t *markTable) least(b *heartbeat, unused func() bool) (least time.Duration, gateways uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.follow(b)
	maps.DeleteFunc(t.gateways, func(_ uint64, g *gatewayMark) bool { return t.listened-g.heard > markPatience })
	var current, counted uint32
	for _, g := range t.gateways {
		if g.mark >= b.Sent+currentLead {
			g.current = t.listened
			current++
		}
		if g.counted {
			counted++
		}
	}
	t.complete = t.complete || t.expected > 0 && counted >= t.expected || t.listened > markPatience || b.leads() && unused()
	if !t.complete || !b.leads() {
		return noMark, 0
	}
	least, gateways = b.Sent+markLead, uint32(len(t.gateways))
	for _, g := range t.gateways {
		if 2*current < gateways {
			g.current = t.listened // If most are behind, the ledger is the cause, and all are waited for.
		}
		if t.listened-g.current > markPatience {
			least = min(least, max(g.mark, b.Sent+markSlack))
		} else {
			least = min(least, g.mark)
		}
	}
	return least, gateways
}

// follow forgets all marks when the node's groups change.
func (t *markTable) follow(b *heartbeat) {
	t.hasLeader = slices.ContainsFunc(b.Groups, func(s groupStatus) bool { return s.Term != 0 || s.Leader != "" })
	if slices.EqualFunc(t.terms, b.Groups, func(term uint64, s groupStatus) bool { return term == s.Term }) {
		return
	}
	t.terms, t.termsSince = t.terms[:0], b.Sent
	for _, s := range b.Groups {
		t.terms = append(t.terms, s.Term)
	}
	for _, g := range t.gateways {
		g.mark, g.current, g.v8 = noMark, t.listened, v8Peer{}
	}
}

// hearMark follows clocks.observe.
func (s *Server) hearMark(e *echo) {
	now := s.now()
	_, mostMs := s.clocks.read(e.Received.Clock, now)
	s.marks.hear(now, e, min(time.Duration(e.Mark.Ms-mostMs)*time.Millisecond, markLead))
}

// markFor puts a mark in the terms of one gateway's clock.
func (s *Server) markFor(clock uint64, least time.Duration, gateways uint32) mark {
	m := mark{present: true, Gateways: gateways}
	if least != noMark {
		m.Ms, _ = s.clocks.read(clock, least)
	}
	return m
}

// unused reports whether the network is new, so that no gateway can have a position to report.
func (s *Server) unused() bool {
	return !slices.ContainsFunc(s.groups, func(g *hosted) bool {
		serving := s.node.Status(g.id).Serving
		g.mu.Lock()
		defer g.mu.Unlock()
		return !serving || !g.machine.Empty()
	})
}
