package admission

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// The fleet's reading may be of its cheaper workers only. A channel whose account pays for more expensive ones costs those instead.

// Cover comes before a reading of the fleet. It takes the highest rate among the workers that it covers, and the credit of the others.
func (c *Controller) Cover(rate ticket.Rate, moreExpensive []scheduler.Tier) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := &c.gauges[Fleet]; rate != c.watched && len(moreExpensive) != len(c.moreExpensive) { // What was learned is of other workers.
		g.limit, g.draining = math.Inf(1), false
		clear(g.delays[:])
	}
	c.watched, c.moreExpensive = rate, moreExpensive
}

// tierOf returns the most expensive tier that a channel with this cap can pay for, or -1.
func (c *Controller) tierOf(limit ticket.Rate) int {
	return sort.Search(len(c.moreExpensive), func(i int) bool { return c.moreExpensive[i].Rate > limit }) - 1
}

// An expensiveCost is what some channels cost the higher-priced workers, with whole ladders and with their lowest renditions.
type expensiveCost struct{ whole, least float64 }

// addExpensive keeps costs by rate cap, since the tiers change.
func (c *Controller) addExpensive(limit ticket.Rate, cost expensiveCost, times float64) {
	if sum := c.expensive[limit]; cost.whole > 0 {
		c.expensive[limit] = expensiveCost{sum.whole + times*cost.whole, sum.least + times*cost.least}
	}
}

// overfilled reports whether a channel would overfill that share of a tier, from its own up. A tier carries all channels that can pay
// for none that costs more. For an established channel only lowest renditions count, and only a tier that has proven too small. One always fits.
func (c *Controller) overfilled(s *admissionSlot, more expensiveCost, share float64) bool {
	sums := make([]expensiveCost, len(c.moreExpensive))
	for limit, cost := range c.expensive {
		if i := c.tierOf(limit); i >= 0 {
			sums[i] = expensiveCost{sums[i].whole + cost.whole, sums[i].least + cost.least}
		}
	}
	var sum expensiveCost
	for i, tier := range c.moreExpensive {
		sum = expensiveCost{sum.whole + sums[i].whole, sum.least + sums[i].least}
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

// relieveExpensive sends channels away from higher-priced workers that are short: the newcomers, and where trimming has not been enough, the newest others.
func (c *Controller) relieveExpensive(now time.Time) {
	if !slices.ContainsFunc(c.moreExpensive, func(tier scheduler.Tier) bool { return tier.Trimmed || tier.Overfull }) {
		return
	}
	for _, established := range []bool{false, true} {
		for i, s := range slices.Backward(c.order) {
			if s.expensive.whole == 0 || s.established() != established {
				continue
			}
			cost := s.expensive
			c.count(s, false)
			if c.overfilled(s, cost, 1) {
				c.refuse(now, Fleet, i)
			} else {
				c.count(s, true)
			}
		}
	}
}
