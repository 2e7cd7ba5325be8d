package playlink

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport"
)

// This file tells a gateway that is slow from one that is gone. Nothing here waits behind other work: a timer
// drives the keepalive, since Go runs a timer's goroutine before those that are queued, and both sides go by what the kernel has received.

const (
	keepaliveEvery = 50 * time.Millisecond
	// leastPatience has passed by the time that a publisher gives up on a paused gateway. mostGrace on top leaves another the time to list.
	leastPatience, mostGrace = 300 * time.Millisecond, 2700 * time.Millisecond
	// A gateway gets lateTimes its worst recent delay on top, as far as that is over usualDelay. Half of that is forgotten in halfLife.
	lateTimes, usualDelay, halfLife = 4, 50 * time.Millisecond, 3500 * time.Millisecond
	// keepaliveMargin leaves a keepalive the time to reach the leader.
	keepaliveMargin = 50 * time.Millisecond
	// A node that has been held up for ownPause starts again to time every silence.
	ownPause = 100 * time.Millisecond
	// newcomerGrace lets the gateways find a node that has just started.
	newcomerGrace = time.Second
)

// A lateness turns delays into the time that is added to leastPatience.
type lateness struct {
	grace time.Duration
	at    time.Time
}

func (l *lateness) observe(now time.Time, delay time.Duration) (grace time.Duration) {
	kept := time.Duration(float64(l.grace) * math.Exp2(-now.Sub(l.at).Seconds()/halfLife.Seconds()))
	l.grace, l.at = min(max(kept, lateTimes*(delay-usualDelay)), mostGrace), now
	return l.grace
}

// A steadiness says that a node has had no cause to take this gateway for gone from since on, nor will before until.
type steadiness struct{ since, until time.Time }

// A keepaliveSender is a gateway's side of one connection.
type keepaliveSender struct {
	conn *transport.Conn
	// leads says that the node leads a group. Any other hears only echoes.
	leads                 atomic.Bool
	leadsMoney, leadsCell claim
	// granted is the grace that the node last said that this gateway has.
	granted atomic.Int64
	steady  atomic.Pointer[steadiness]

	// knowsEpoch says that the node has named the restore epoch that this gateway joined. It is for the link's reader alone.
	knowsEpoch bool
	// These are for Client.sendKeepalives alone.
	arrived      uint64
	arrivedAfter time.Time
}

// sendKeepalives runs until ctx ends.
func (c *Client) sendKeepalives(ctx context.Context) {
	var late lateness
	var keepaliveSenders []*keepaliveSender
	last := time.Now()
	pace.Repeat(ctx, keepaliveEvery, func() {
		now := time.Now()
		own := late.observe(now, max(now.Sub(last)-keepaliveEvery, c.Lag(now)))
		grace := own
		keepaliveSenders = c.keepaliveSenders(keepaliveSenders[:0])
		for _, p := range keepaliveSenders {
			if p.leads.Load() {
				p.beat(last, own)
				grace = max(grace, time.Duration(p.granted.Load()))
			}
		}
		c.grace.Store(int64(grace))
		last = now
	})
}

// Grace returns how much longer than usual others should bear this gateway's silence, by its own recent delays or its link's.
func (c *Client) Grace() time.Duration { return time.Duration(c.grace.Load()) }

// beat asks for a grace. last is when it was last called.
func (p *keepaliveSender) beat(last time.Time, grace time.Duration) {
	if arrived := p.conn.Arrived(); arrived != p.arrived {
		p.arrived, p.arrivedAfter = arrived, last
	}
	granted := time.Duration(p.granted.Load())
	if last.Sub(p.arrivedAfter) > leastPatience+max(grace, granted) {
		return // A gateway that is deaf to the leader can list nothing.
	}
	_ = p.conn.Send(kindKeepalive, &keepalive{grace})
	// This keepalive may never arrive, so only what was granted counts, less what the node may have forgotten since.
	next := steadiness{time.Now(), p.arrivedAfter.Add(leastPatience + granted/2 - keepaliveMargin)}
	if was := p.steady.Load(); was != nil && next.since.Before(was.until) {
		next.since = was.since
	}
	p.steady.Store(&next)
}

// heardSince reports whether the node, which got something that was sent then, has had no cause to take this gateway for gone.
func (p *keepaliveSender) heardSince(sent, now time.Time) bool {
	s := p.steady.Load()
	return now.Sub(sent) < leastPatience-keepaliveMargin || s != nil && now.Before(s.until) && s.since.Before(sent.Add(leastPatience-keepaliveMargin))
}

// A gatewayLink is a node's side of one connection.
type gatewayLink struct {
	conn *transport.Conn
	// clock is known from the first echo on.
	clock uint64
	// asked is the grace that the gateway asks for.
	asked atomic.Int64
	// transit dates its echoes.
	transit transit

	// Server.mu guards the rest. late follows the round trips of echoes: a full link holds keepalives up, and the node sees that first.
	late lateness
	// lastLoggedTimeout prevents duplicate log lines. It is when the last logged silence began.
	lastLoggedTimeout time.Time
}

func (l *gatewayLink) grace() time.Duration { return max(time.Duration(l.asked.Load()), l.late.grace) }

// gone reports whether each of a gateway's links has closed, or has been silent for longer than the gateway asked.
// Its workers may have been paid by then, but only the gateway that lists a segment charges for it.
func (s *Server) gone(clock uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	links := s.byClock[clock]
	if len(links) == 0 {
		return s.now() > newcomerGrace || s.clocks.knows(clock)
	} else if slices.ContainsFunc(links, func(l *gatewayLink) bool { return !s.givesUp(l) }) {
		return false
	}
	if l := links[0]; !l.conn.Heard().Equal(l.lastLoggedTimeout) {
		l.lastLoggedTimeout = l.conn.Heard()
		slog.Warn("a gateway has fallen silent, so others may take its segments", "gateway", l.conn.Peer().Name, "silent", time.Since(l.lastLoggedTimeout).Round(time.Millisecond))
	}
	return true
}

// givesUp counts only the silence that this node has been there to hear.
func (s *Server) givesUp(l *gatewayLink) bool {
	silent := func() bool { return s.pauses.Watched(l.conn.Heard()) > leastPatience+l.grace() }
	// What is unread now, or was read meanwhile, ends the silence.
	return silent() && l.conn.Arrived() <= l.conn.Consumed() && silent()
}

func (s *Server) ask(clock uint64, at place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.byClock[clock] {
		s.writeBatcher.hold(l.conn, kindWanted, &at)
	}
}
