package admission

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// The fleet's reading may be of its cheaper workers only. A channel whose account pays for dearer ones costs those instead.

// Cover comes before a reading of the fleet. It takes the highest rate among the workers that it covers, and the credit of the others.
func (c *Controller) Cover(rate ticket.Rate, dearer []scheduler.Tier) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := &c.gauges[Fleet]; rate != c.watched && len(dearer) != len(c.dearer) { // What was learned is of other workers.
		g.limit, g.hold, g.cutDelay, g.harmfulFor = math.Inf(1), 0, 0, 0
		clear(g.delays[:])
	}
	c.watched, c.dearer = rate, dearer
}

// tierOf returns the dearest tier that a channel with this cap can pay for, or -1.
func (c *Controller) tierOf(limit ticket.Rate) int {
	return sort.Search(len(c.dearer), func(i int) bool { return c.dearer[i].Rate > limit }) - 1
}

// A dearCost is what some channels cost the dearer workers, with whole ladders and with their lowest renditions.
type dearCost struct{ whole, least float64 }

// addDear keeps costs by rate cap, since the tiers change.
func (c *Controller) addDear(limit ticket.Rate, cost dearCost, times float64) {
	if sum := c.dear[limit]; cost.whole > 0 {
		c.dear[limit] = dearCost{sum.whole + times*cost.whole, sum.least + times*cost.least}
	}
}

// overfilled reports whether a channel would overfill that share of a tier, from its own up. A tier carries all channels that can pay
// for no dearer one. For an established channel only lowest renditions count, and only a tier that has proven too small. One always fits.
func (c *Controller) overfilled(s *seat, more dearCost, share float64) bool {
	sums := make([]dearCost, len(c.dearer))
	for limit, cost := range c.dear {
		if i := c.tierOf(limit); i >= 0 {
			sums[i] = dearCost{sums[i].whole + cost.whole, sums[i].least + cost.least}
		}
	}
	var sum dearCost
	for i, tier := range c.dearer {
		sum = dearCost{sum.whole + sums[i].whole, sum.least + sums[i].least}
		taken, cost, counts := sum.whole, more.whole, true
		if s.established() {
			taken, cost, counts = sum.least, more.least, tier.Overfull || !s.sentAwayAt.IsZero() && s.refused
		}
		if counts && i >= c.tierOf(s.RateCap) && taken > cost/1000 && taken+cost > share*tier.Credit/(1+checkShare) {
			return true
		}
	}
	return false
}

// relieveDear sends channels away from dearer workers that are short: the newcomers, and where trimming has not been enough, the newest others.
func (c *Controller) relieveDear(now time.Time) {
	if !slices.ContainsFunc(c.dearer, func(tier scheduler.Tier) bool { return tier.Trimmed || tier.Overfull }) {
		return
	}
	for _, established := range []bool{false, true} {
		for i, s := range slices.Backward(c.order) {
			if s.dear.whole == 0 || s.established() != established {
				continue
			}
			cost := s.dear
			c.count(s, false)
			if c.overfilled(s, cost, 1) {
				c.refuse(now, Fleet, i)
			} else {
				c.count(s, true)
			}
		}
	}
}
