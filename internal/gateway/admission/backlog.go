package admission

import (
	"maps"
	"math"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// This file lends spare capacity to a channel whose stall has left it several segments at once.
// They should be made within deadlines.Late, so each takes its channel's cost divided by backlogRounds.

const (
	backlogRounds = float64(deadlines.Late) / float64(segmentTime)
	// A sender has sent three segments together before it asks, and its stream goes on. That is unaskedSegments more than its own share of that time.
	unaskedSegments = 2
)

// A loan is the room that a channel has been given for its backlog. It ends with those segments' deadline.
type loan struct {
	segments int
	load     Load
	ends     time.Time
}

// LendForBacklog returns how many of so many extra segments a channel may send at once. It has at most limit at a time.
func (c *Controller) LendForBacklog(now time.Time, name string, segments, limit int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.loans, func(_ string, l loan) bool { return !now.Before(l.ends) })
	s := c.slots[name]
	if s == nil {
		s = new(admissionSlot) // A long stall has lost it its slot, so it is taken to be typical.
	}
	cost, _ := c.cost(s)
	// The fleet's capacity is infinite while it has no workers.
	if s.refused || c.ledger.IsSet() || cost[Fleet] == 0 || math.IsInf(c.status.Capacity[Fleet], 1) {
		return 0
	}
	cost[Memory] = 0 // A backlog takes only what its stall has left unused.
	var lent Load
	for _, l := range c.loans {
		lent.add(l.load, 1)
	}
	own, fit, unasked := c.loans[name], float64(segments), 0.0
	if own.segments == 0 {
		unasked = unaskedSegments
	}
	for r := range Resources {
		g, spare := &c.gauges[r], c.status.Capacity[r]-c.demand[r]-c.waiting.all().whole[r]
		if !s.counted() {
			spare -= cost[r]
		}
		// Other gateways see the same workers. One channel may have all that is spare, but many together only this gateway's share.
		if g.Full || g.late() || g.shared && lent[r]-own.load[r] > ownShare*spare {
			return 0
		} else if cost[r] > 0 {
			fit = min(fit, (spare-lent[r])*backlogRounds/cost[r]-unasked)
		}
	}
	if segments = min(int(fit), limit-own.segments); segments <= 0 {
		return 0
	}
	own.load.add(cost, (float64(segments)+unasked)/backlogRounds)
	own.segments, own.ends = own.segments+segments, now.Add(deadlines.Gap)
	c.loans[name] = own
	return segments
}
