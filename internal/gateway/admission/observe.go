package admission

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pause"
)

const (
	// An estimate moves a little all the time. The demand is over it if it is this many times as much.
	over = 1.05
	// Established channels leave for lack of workers once the wait has been harmful for so many readings.
	fleetPatience = 13
)

// Observe takes a reading of each resource, and sends channels away if it must.
// It returns the share of the channels' renditions, by their bytes, that the link and the memory can take.
func (c *Controller) Observe(now time.Time, readings [Resources]Reading) (share float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	span := c.pauses.Tick(now)
	stalled := c.review(now, span)

	slowed := c.onTrialWhileFull()
	var short [Resources]bool
	for r := range Resources {
		g := &c.gauges[r]
		// A starved process is late for its readings too, but its queue had begun to grow before.
		if stalled && !g.late() && (g.exact() || g.Delay < g.calm) {
			g.nextCut = now.Add(backlogLasts)
		}
		g.observe(now, readings[r], c.taken(r), c.typical[r])
		c.relieve(now, r)
		short[r] = c.isShort(r)
	}
	c.relieveExpensive(now)
	c.obeyLedger(now)
	c.displaced = false
	c.addCalmTime(span, short, slowed)
	share = min(c.affordable(now, Link, c.gauges[Link].proof()), c.affordable(now, Memory, readings[Memory].Estimate))
	c.report(now, share)
	return share
}

// onTrialWhileFull returns the channels whose calm time counts for less.
func (c *Controller) onTrialWhileFull() map[*admissionSlot]bool {
	slowed := map[*admissionSlot]bool{}
	for _, s := range c.order {
		if !s.established() && s.onTrial && c.full(s, 0) {
			slowed[s] = true
		}
	}
	return slowed
}

func (c *Controller) isShort(r Resource) bool {
	g, demand := &c.gauges[r], c.demand[r]
	if r == Memory && demand > over*g.Estimate || r == Link && g.limited() {
		return true
	}
	// A link or a machine that is a little too full takes long to be late.
	strained := g.late() || !g.exact() && g.Delay >= g.calm
	return strained && demand > g.floor()
}

// addCalmTime brings each channel that is short of nothing nearer to being established.
func (c *Controller) addCalmTime(span pause.Span, short [Resources]bool, slowed map[*admissionSlot]bool) {
	for _, s := range c.order {
		short := short
		if tier := c.tierOf(s.RateCap); tier >= 0 {
			short[Fleet] = c.moreExpensive[tier].Trimmed
		}
		switch {
		case slices.Contains(short[:], true):
		case slowed[s]:
			s.calm += span.Awake / probeFactor
		default:
			s.calm += span.Awake
		}
	}
}

// taken is what the channels take of a resource. The link is the one whose limit is also kept by trimming.
func (c *Controller) taken(r Resource) float64 {
	if r == Link {
		return min(c.demand[r], max(c.gauges[r].proof(), c.least[r]))
	}
	return c.demand[r]
}

// review brings the slots and their sums up to date.
// It reports whether most segments are being held up, as by a pause or an outage of the ledger, so that a backlog will come.
func (c *Controller) review(now time.Time, span pause.Span) (stalled bool) {
	overdue := c.countOverdue(now)
	if span.Paused() {
		c.excusePause(now, span.Total())
	}
	c.sortSlots(now)
	c.findTypical()
	c.recount()
	return span.Paused() || overdue > len(c.order)
}

// countOverdue counts the admitted channels whose next segment should have begun.
func (c *Controller) countOverdue(now time.Time) (overdue int) {
	for _, s := range c.slots {
		if !s.refused && s.Duration > 0 && now.Sub(s.due) > longestGap {
			overdue++
		}
	}
	return overdue
}

// excusePause gives overdue channels more time after a pause of the gateway's own, since their segments are waiting to be read.
func (c *Controller) excusePause(now time.Time, paused time.Duration) {
	for _, s := range c.slots {
		if overdueBy := now.Sub(s.due); overdueBy > 0 {
			s.due = s.due.Add(min(paused, overdueBy))
		}
	}
}

// sortSlots puts the channels on air in order, and the established ones that wait to return. It forgets those that have left.
func (c *Controller) sortSlots(now time.Time) {
	c.order, c.waiting = c.order[:0], c.waiting[:0]
	for name, s := range c.slots {
		if s.refused && s.short == Ledger && !s.sentAwayAt.IsZero() && now.Sub(s.sentAwayAt) > playview.OffAir {
			s.SinceMs = 0 // Its playlist group has forgotten its place.
		}
		switch {
		case s.counted() && s.onAir(now):
			c.order = append(c.order, s)
		case s.refused && s.established() && s.onAir(now):
			whole, least := c.cost(s)
			c.waiting = append(c.waiting, waiter{s.rank(), whole, least})
		case now.Sub(s.due) > forgetAfter:
			delete(c.slots, name)
		}
	}
	slices.SortFunc(c.order, func(a, b *admissionSlot) int {
		sending := cmp.Compare(min(b.Duration, 1), min(a.Duration, 1)) // One that has sent nothing is only a guess, and loses least.
		if a.SinceMs == 0 && b.SinceMs == 0 {
			sending = cmp.Or(sending, a.since.Compare(b.since))
		}
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), sending, a.rank().Compare(b.rank()))
	})
	c.waiting.sort()
}

// findTypical takes the mean of each cost, over the channels on air for which it is known.
func (c *Controller) findTypical() {
	var sum, known Load
	for _, s := range c.order {
		whole, _ := c.cost(s)
		for r := range Resources {
			if r == Fleet && s.Work > 0 || s.sourceRate > 0 {
				sum[r] += whole[r]
				known[r]++
			}
		}
	}
	for r := range Resources {
		if known[r] > 0 {
			c.typical[r] = sum[r] / known[r]
		}
	}
}

// recount sums up the costs of the channels on air afresh.
func (c *Controller) recount() {
	c.demand, c.least = Load{}, Load{}
	clear(c.expensive)
	for _, s := range c.slots {
		s.whole, s.least, s.expensive = Load{}, Load{}, expensiveCost{}
	}
	for _, s := range c.order {
		c.count(s, true)
	}
}

// relieve lowers the demand for a resource that is short.
func (c *Controller) relieve(now time.Time, r Resource) {
	switch g := &c.gauges[r]; r {
	case Memory:
		if c.demand[r] > over*g.Estimate {
			c.sendAway(now, r, g.Estimate, false)
		}
		c.sendAway(now, r, over*g.Estimate, true)
	case Fleet:
		c.relieveFleet(now)
	default:
		if served, slack := g.overload(now); slack > 0 && c.taken(r) > g.floor() {
			c.cut(now, r, served*c.taken(r), slack)
		} else if c.displaced || c.least[r] > over*g.limit {
			c.sendAway(now, r, g.limit, true)
		}
	}
}

// cut takes the demand for CPU or the link well under what is being served, so that the queue drains.
func (c *Controller) cut(now time.Time, r Resource, served, slack float64) {
	g := &c.gauges[r]
	left := max((1-slack)*served, g.floor())
	// Ladders are trimmed to a link's limit. If new channels have filled it, the others keep theirs until the next cut.
	if before := c.taken(r); r == Link && c.sendAway(now, r, left, false) && c.demand[r] < (1-leastStep/2)*before {
		left = max(left, c.demand[r])
	} else if r == Link && slack < drainSlack {
		return
	}
	g.cut(now, served, left)
	c.sendAway(now, r, left, true)
}

// relieveFleet cuts by a tenth at a time. Workers' queues are shared, so their growth says little of this gateway's part.
func (c *Controller) relieveFleet(now time.Time) {
	g, demand, least := &c.gauges[Fleet], c.demand[Fleet], c.least[Fleet]
	// The wait for workers that two gateways have both promised may fall on the other.
	if demand > over*g.Estimate && !now.Before(g.nextCut) {
		c.sendAway(now, Fleet, g.Estimate, false)
		demand = c.demand[Fleet]
	}
	if _, stands := g.growth(now); !stands {
		return
	}
	share := min(max(calmSlack*g.Delay.Seconds()/g.harmful.Seconds(), leastStep), 0.5)
	if c.sendAway(now, Fleet, (1-share)*demand, false) {
		g.cut(now, demand, max(c.demand[Fleet], (1-share)*demand))
	} else if g.stood(fleetPatience) >= g.harmful.Seconds() && c.sendAway(now, Fleet, max(g.Estimate, (1-calmSlack)*least), true) {
		g.cut(now, least, c.least[Fleet]) // The scheduler has trimmed all that it can.
	}
}

// obeyLedger sends away the channels that are past the ledger's cut-off.
func (c *Controller) obeyLedger(now time.Time) {
	for i, s := range slices.Backward(c.order) {
		if c.ledger.Refuses(s.rank()) {
			c.refuse(now, Ledger, i)
		}
	}
}

// sendAway refuses channels, from the lowest priority and the newest, until the rest fit a target. Established ones are
// refused only if their lowest renditions do not fit. It keeps the last channel, and reports whether it refused any.
func (c *Controller) sendAway(now time.Time, r Resource, target float64, established bool) (refused bool) {
	demand := &c.demand[r]
	if established {
		demand = &c.least[r]
	}
	for i := len(c.order) - 1; i >= 0 && len(c.order) > 1 && *demand > target; i-- {
		if s := c.order[i]; s.whole[r] > 0 && (established || s.newTo(r, now)) {
			c.refuse(now, r, i)
			refused = true
		}
	}
	return refused
}

// refuse sends away the channel at that place in the order.
func (c *Controller) refuse(now time.Time, r Resource, i int) {
	s := c.order[i]
	if s.newTo(r, now) {
		s.calm = 0
	}
	c.count(s, false)
	s.refused, s.short, s.sentAwayAt, s.level = true, r, now, Whole
	c.order = slices.Delete(c.order, i, i+1)
	c.noteWanted(now, r)
	c.status.Steps[Refused]++
}

// noteWanted notes that a channel has gone without a resource.
func (c *Controller) noteWanted(now time.Time, r Resource) {
	if r == Ledger {
		c.ledgerWantedAt = now
	} else {
		c.gauges[r].wantedAt = now
	}
}

// affordable returns the share of the renditions' bytes that fits a capacity. The store's own bound stops a channel that is alone.
func (c *Controller) affordable(now time.Time, r Resource, capacity float64) float64 {
	if c.demand[r] <= over*capacity || r == Memory && len(c.order) < 2 {
		return 1
	}
	var sources float64
	for _, s := range c.order {
		if r == Link {
			sources += s.sourceRate
		}
	}
	c.gauges[r].wantedAt = now
	return max(capacity-sources, 0) / max(c.demand[r]-sources, 1)
}
