package admission

import (
	"math"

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

// dearCredit returns what the workers beyond those that are watched offer to a channel.
func (c *Controller) dearCredit(s *seat) (credit float64, some bool) {
	for _, tier := range c.dearer {
		if tier.Rate > s.RateCap {
			break
		}
		credit, some = tier.Credit/(1+checkShare), true
	}
	return credit, some
}

// fitsDear reports whether those workers have room for a channel. One always fits.
func (c *Controller) fitsDear(s *seat, cost float64) bool {
	credit, some := c.dearCredit(s)
	return some && (s.established() || c.dear < cost/1000 || c.dear+cost <= credit)
}
