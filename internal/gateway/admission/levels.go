package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A channel that has stepped down stays there for at least this long.
	dwell = 3 * time.Second
	// A step is worth taking if it saves this share of the channel's cost. A rendition saves a gateway little CPU, for one.
	worthwhile = 0.1
	// The backlog that an excess of new channels leaves is no cause to step established ones down, for this long. That of a pause lasts half as long.
	backlogLasts = 10 * time.Second
	// The estimate of memory leaves room for channels to grow. They step down once they have outgrown it by this factor.
	outgrown = 1.1
)

// Observe takes a reading of each resource, and moves channels between levels.
func (c *Controller) Observe(now time.Time, readings [Resources]Reading) {
	if gap := now.Sub(c.observedAt); gap > pause && !c.observedAt.IsZero() {
		c.wokeAt = now
		// A gateway that is starved of CPU also takes its readings late.
		for r := 0; r < len(c.gauges) && c.gauges[CPU].lateFor == 0; r++ {
			c.gauges[r].excusedUntil = now.Add(backlogLasts / 2)
		}
		for _, s := range c.order {
			s.due = s.due.Add(min(gap, max(now.Sub(s.due), 0))) // Its next segment is waiting to be read.
		}
	}
	c.observedAt = now
	c.review(now)
	late, probing := false, false
	for r := range Resources {
		g := &c.gauges[r]
		if n := g.observe(now, readings[r], c.demand[r]); n != nothing {
			excused := now.Before(g.excusedUntil) && (!g.exact || c.demand[r] < movingSlack*g.Estimate)
			c.cut(now, r, g.target(n, c.demand[r]), n == stepDown && !excused)
		}
		probing = probing || now.Sub(g.wantedAt) <= forgetLimitAfter
		late = late || g.lateFor > 0 && c.demand[r] > g.floor
	}
	if most := outgrown * readings[Memory].Estimate; c.demand[Memory] > most {
		c.lower(now, Memory, most, true)
	}
	c.reduced = nil
	for _, s := range c.order {
		if !s.onAir(now) {
			continue
		}
		if s.level != Refused && !late {
			s.prove(probing)
		}
		if s.level != Whole && s.established() && c.reduced == nil {
			c.reduced = s
		}
	}
	if c.reduced != nil {
		c.stepUp(now)
	}
}

// review forgets channels that have left, puts the rest in order, and counts their costs afresh.
func (c *Controller) review(now time.Time) {
	c.order = slices.DeleteFunc(c.order, func(s *seat) bool {
		if !s.gone && now.Sub(s.due) > forgetAfter {
			c.End(s.Name)
		}
		return s.gone
	})
	slices.SortStableFunc(c.order, func(a, b *seat) int { return cmp.Or(cmp.Compare(b.Priority, a.Priority), a.since.Compare(b.since)) })
	var sum, known Load
	for _, s := range c.order {
		if s.level == Refused || !s.onAir(now) {
			continue
		}
		for r, cost := range c.cost(s, Whole) {
			if Resource(r) == Fleet && s.work[Whole] > 0 || s.sourceRate > 0 {
				sum[r], known[r] = sum[r]+cost, known[r]+1
			}
		}
	}
	for r := range sum {
		c.typical[r] = sum[r] / max(known[r], 1)
	}
	c.demand = Load{}
	for _, s := range c.order {
		s.counted = Load{}
		c.recount(now, s)
	}
}

// cut lowers the demand for a resource, and makes that its limit.
func (c *Controller) cut(now time.Time, r Resource, target float64, established bool) {
	g, before := &c.gauges[r], c.demand[r]
	target = max(target, g.floor)
	c.lower(now, r, target, false)
	switch shed, enough := c.demand[r] < before, c.demand[r] <= target; {
	case shed && g.cuts == 0 && (enough || before > excess*g.proven):
		g.excusedUntil = now.Add(backlogLasts)
	case shed && enough:
		g.excusedUntil = later(g.excusedUntil, now.Add(backlogLasts*2/3))
	case established:
		c.lower(now, r, target, true)
		g.retry = g.collapses && now.Sub(g.retriedAt) > retryEvery
	}
	if c.demand[r] < before {
		g.limit, g.cutAt, g.cuts = c.demand[r], now, g.cuts+1
		// A deep cut has a long backlog to clear.
		g.nextCut = now.Add(takesEffect + time.Duration((1-c.demand[r]/before)*float64(3*takesEffect)))
	}
}

// lower steps channels down until their demand for a resource is within a target. It takes one priority at a time, from the lowest.
// New channels are refused first, since they never fitted. Then all lose their top rendition before any loses more.
func (c *Controller) lower(now time.Time, r Resource, target float64, established bool) {
	order := c.order
	for end := len(order); end > 0 && c.demand[r] > target; {
		begin := slices.IndexFunc(order, func(s *seat) bool { return s.Priority == order[end-1].Priority })
		// A newcomer of a higher priority takes the room of established channels too.
		outranked := slices.ContainsFunc(order[:begin], func(s *seat) bool { return s.counted[r] > 0 && !s.established() })
		for _, s := range slices.Backward(order[begin:end]) {
			if c.demand[r] > target && s.counted[r] > 0 && !s.established() && !c.alone(s) {
				c.step(now, s, Refused, r)
			}
		}
		for l := NoTop; l <= Refused && (established || outranked); l++ {
			for _, s := range slices.Backward(order[begin:end]) {
				saves := s.level < l && c.cost(s, l)[r] < (1-worthwhile)*s.counted[r]
				if c.demand[r] > target && saves && (l != Refused && r != Memory || !c.alone(s)) {
					c.step(now, s, l, r)
				}
			}
		}
		end = begin
	}
}

func (c *Controller) step(now time.Time, s *seat, l Level, r Resource) {
	s.level, s.steppedAt, s.short = l, now, r
	c.steps[l]++
	c.recount(now, s)
}

// stepUp restores established channels in the reverse of the order in which they stepped down, for as long as they fit.
func (c *Controller) stepUp(now time.Time) {
	for end := 0; end < len(c.order); {
		begin := end
		for end < len(c.order) && c.order[end].Priority == c.order[begin].Priority {
			end++
		}
		for from := Refused; from > Whole; from-- {
			for _, s := range c.order[begin:end] {
				if s.level == from && s.established() && s.onAir(now) && !c.raise(now, s) {
					return
				}
			}
		}
	}
	c.reduced = nil
}

// raise takes a channel up one level, and reports whether there was room.
func (c *Controller) raise(now time.Time, s *seat) bool {
	if now.Sub(s.steppedAt) < dwell {
		c.gauges[s.short].wantedAt = now
		return false
	}
	for r, cost := range c.cost(s, s.level-1) {
		g := &c.gauges[r]
		if cost > s.counted[r] && c.demand[r]-s.counted[r]+cost > g.capacity(Resource(r) == Memory) && (g.calmFor <= forgetAfter || !c.alone(s)) {
			s.short, g.wantedAt = Resource(r), now
			return false
		}
	}
	s.level--
	c.recount(now, s)
	// It goes on to the next level if that takes no more of what it lacked.
	if s.level > Whole && c.cost(s, s.level-1)[s.short] <= s.counted[s.short] {
		c.raise(now, s)
	}
	return true
}
