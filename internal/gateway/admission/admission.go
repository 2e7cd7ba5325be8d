// Package admission says yes or no to a channel. How much of its ladder a channel then gets is for the scheduler to say.
//
// Each channel costs something of four resources. A new broadcast is admitted if it fits each. One that is on air already, here
// or at another gateway, is not new. When a resource runs short, channels are refused from the end of the order of package rank,
// and they return in that order. Where a rendition saves much, new channels go first, and ladders are trimmed before any other does.
package admission

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/process/pause"
	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// A Resource is something that a gateway can be short of.
type Resource uint8

// The resources, each with its unit.
const (
	Fleet  Resource = iota // the workers' nominal cores
	CPU                    // the gateway's own nominal cores
	Link                   // bytes a second, to and from the gateway
	Memory                 // bytes of listed segments
	Resources
	// Ledger has no unit and no gauge, since its leaders say whom to refuse.
	Ledger = Resources
)

func (r Resource) String() string { return [...]string{"fleet", "cpu", "link", "memory", "ledger"}[r] }

// A Load has an amount of each resource.
type Load [Resources]float64

func (l *Load) add(other Load, times float64) {
	for r := range l {
		l[r] += times * other[r]
	}
}

// A Refusal says why a channel is not carried.
type Refusal struct {
	Short Resource
	// Established says that the channel had been on air before the shortage.
	Established bool
}

func (r *Refusal) Error() string {
	return [...]string{
		"the workers have too little CPU", "this gateway has too little CPU",
		"this gateway has too little bandwidth", "this gateway's memory is full", "the ledger cannot keep up with all channels",
	}[r.Short]
}

// A Channel is a channel's name and its place in the order.
type Channel struct {
	Name     string
	Priority int32
	// SinceMs is when its playlist group says that it came on air, or 0. Only Enter reads it.
	SinceMs uint64
	// RateCap is its account's.
	RateCap ticket.Rate
}

// A Controller holds one gateway's channels and its capacity. It reads no clock and does no I/O. Any goroutine may call it.
type Controller struct {
	// Ended and Finished are for the caller to keep. They count the segments that have ended, and those of them that are decided or given up.
	Ended, Finished atomic.Int64
	// keep is how long listed bytes stay in memory, summed over their holders.
	keep time.Duration

	mu     sync.Mutex
	gauges [Resources]gauge
	slots  map[string]*admissionSlot
	// order has the slots that were on air at the last reading, highest priority and oldest first.
	order []*admissionSlot
	// demand is what the channels on air cost with their whole ladders, and least with their lowest renditions.
	demand, least Load
	// waiting has the established ones that were sent away, and still ask.
	waiting waiters
	// displaced says that a channel has taken the room of later ones since the last reading.
	displaced bool
	// ledger is the cut-off of its leaders, and ledgerWantedAt when that last kept a channel out.
	ledger         rank.CutOff
	ledgerWantedAt time.Time
	// The fleet's gauge is of the workers up to the watched rate. expensive is what channels cost the more expensive ones, and is no part of demand.
	watched          ticket.Rate
	moreExpensive    []scheduler.Tier
	expensive        map[ticket.Rate]expensiveCost
	evictedElsewhere []string
	// typical is the mean cost of a channel, and stands in for one that is not known yet.
	typical Load
	// loans are by channel.
	loans  map[string]loan
	pauses pause.Clock
	status Status
}

// New returns a controller for a gateway whose listed bytes stay in memory for so long, summed over their holders.
func New(keep time.Duration) *Controller {
	c := &Controller{pauses: pause.NewClock(longestGap), keep: keep, slots: map[string]*admissionSlot{}, expensive: map[ticket.Rate]expensiveCost{}, typical: Load{Link: usualChannel}, status: Status{Headroom: math.Inf(1)}}
	c.loans = map[string]loan{}
	for r := range c.gauges {
		c.gauges[r] = gauge{tuning: tunings[r], Reading: Reading{Estimate: math.Inf(1)}, pace: math.Inf(1), limit: math.Inf(1)}
		c.status.Capacity[r] = math.Inf(1)
	}
	return c
}

// Check judges a channel that has asked before. If it is not known, Enter must judge it.
func (c *Controller) Check(now time.Time, ch Channel) (known bool, refusal *Refusal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.slots[ch.Name]
	if s == nil || !s.refused && !s.onAir(now) {
		return false, nil
	}
	if s.Priority, s.RateCap = ch.Priority, ch.RateCap; s.refused {
		refusal = c.enter(now, s)
	}
	return true, refusal
}

// Enter judges a channel, and keeps room for it. onAir says that it has lately been listed for a while, at any gateway.
func (c *Controller) Enter(now time.Time, ch Channel, onAir bool) *Refusal {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.slots[ch.Name]
	if s == nil {
		s = &admissionSlot{ratio: 1}
		c.slots[ch.Name] = s
	} else if !s.refused && s.onAir(now) {
		return nil
	}
	// Where a shortage has been proven, one that moves is likelier a newcomer that another gateway has sent away.
	if s.Channel, s.calm = ch, 0; !c.wasEvicted(now, s) && onAir && !c.limited(s) {
		s.calm = establishedAfter
	}
	return c.enter(now, s)
}

func (c *Controller) enter(now time.Time, s *admissionSlot) *Refusal {
	c.count(s, false)
	// Other gateways see the same workers and stores, and need time to hear of the change.
	short, fits := s.short, s.short != Fleet && s.short != Memory || now.Sub(s.sentAwayAt) >= dwell
	if fits {
		short, fits = c.judge(s, s.refused && s.onAir(now))
	}
	if s.due, s.refused, s.short = now, !fits, short; !fits {
		c.status.Refusals[short]++
		c.noteWanted(now, short)
		return &Refusal{short, s.established()}
	}
	// After a pause, publishers have sent the same segments to several gateways. So one that moves counts once it has a position here.
	s.since, s.onTrial = now, c.full(s, max(s.Work, c.typical[Fleet])) || c.gauges[Fleet].Busy > nearlyFull
	c.count(s, !s.established() || !s.sentAwayAt.IsZero())
	return nil
}

// full reports whether a limit is known, the link is past its estimate, or a channel's workers would be nearlyFull with so much more.
func (c *Controller) full(s *admissionSlot, work float64) bool {
	if link := c.gauges[Link].Estimate; c.limited(s) || link > 0 && c.demand[Link] > link {
		return true
	} else if c.tierOf(s.RateCap) >= 0 {
		return c.overfilled(s, expensiveCost{whole: work}, nearlyFull)
	}
	return c.demand[Fleet]+work > nearlyFull*c.gauges[Fleet].Estimate
}

// limited reports whether something that the channel needs has proven short.
func (c *Controller) limited(s *admissionSlot) bool {
	for r := range Resources {
		if tier := c.tierOf(s.RateCap); r == Fleet && tier >= 0 {
			if c.moreExpensive[tier].Overfull {
				return true
			}
		} else if !math.IsInf(c.gauges[r].proof(), 1) {
			return true
		}
	}
	return c.gauges[Link].late() // A full link makes publishers move by itself, before any cut.
}

// judge says whether there is room for a channel. Only those of its priority or higher count against it, and one always fits.
// One that asks again has nowhere else to go, so that it also takes the gateway's CPU from those that came on air later.
func (c *Controller) judge(s *admissionSlot, asksAgain bool) (short Resource, fits bool) {
	if c.ledger.Refuses(s.rank()) {
		return Ledger, false
	}
	whole, least := c.cost(s)
	outranks := false
	for r := range Resources {
		if r == Fleet && c.tierOf(s.RateCap) >= 0 && !c.overfilled(s, expensiveCost{whole[r], least[r]}, 1) {
			continue
		}
		if c.gauges[r].Full && !s.established() {
			return r, false
		}
		b := c.balanceFor(s, r, whole[r], least[r])
		if c.discountOutranked(s, r, &b, asksAgain && s.SinceMs > 0 && r == CPU) {
			outranks = true
		}
		if hasCompany := b.demand > b.cost/1000; hasCompany && b.demand+b.cost > b.capacity {
			return r, false
		}
	}
	if outranks {
		s.calm, c.displaced = establishedAfter, true // Or it would be the first to go.
	}
	return 0, true
}

// A balance sets a channel's cost, and the demand of the others, against the capacity of one resource.
type balance struct{ demand, cost, capacity float64 }

// balanceFor takes the costs of the channel's whole ladder, and of its lowest rendition.
func (c *Controller) balanceFor(s *admissionSlot, r Resource, whole, least float64) balance {
	g, ahead := &c.gauges[r], c.waiting.before(s.rank())
	if s.established() {
		// It brings the network no new load, and would lose segments. Only a proven shortage keeps it out.
		capacity := g.proof()
		if g.exact() && !s.sentAwayAt.IsZero() {
			capacity = g.Estimate
		}
		return balance{demand: c.least[r] + ahead.least[r], cost: least, capacity: capacity}
	}
	capacity := g.most()
	// An expensive channel is one step of the pace like any other, and takes no second one when it is weighed.
	if s.Work == 0 || s.refused {
		capacity = min(capacity, g.pace+max(whole-c.typical[r], 0))
	}
	return balance{demand: c.demand[r] + ahead.whole[r], cost: whole, capacity: capacity}
}

// discountOutranked takes channels of lower priority, or any later ones, out of the demand until s fits. It reports whether it took any.
func (c *Controller) discountOutranked(s *admissionSlot, r Resource, b *balance, anyLater bool) (some bool) {
	for _, other := range slices.Backward(c.order) {
		if b.demand+b.cost <= b.capacity || other.Priority >= s.Priority && (!anyLater || other.rank().Compare(s.rank()) < 0) {
			break
		}
		some = true
		if s.established() {
			b.demand -= other.least[r]
		} else {
			b.demand -= other.whole[r]
		}
	}
	return some
}

// A Segment is what admission needs to know of one, once it has its position.
type Segment struct {
	Duration time.Duration
	// Work is its cost on workers in nominal cores, and LeastWork that of its lowest rendition, which has LeastShare of the ladder's bytes.
	Work, LeastWork, LeastShare float64
}

// Weigh judges a new channel again at its first segment, if that is more work than the typical one that it was admitted as.
func (c *Controller) Weigh(now time.Time, name string, seg Segment) *Refusal {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.slots[name]
	if s == nil || s.refused || s.established() || s.Work > 0 || seg.Work <= over*(s.whole[Fleet]+s.expensive.whole) {
		return nil
	}
	s.Segment = seg
	return c.enter(now, s)
}

// Segment counts a channel's next segment, and reports whether the channel is new.
func (c *Controller) Segment(now time.Time, name string, seg Segment) (newcomer bool) {
	c.update(name, func(s *admissionSlot) {
		// A shorter segment is a broadcast's first or last, and says little about its cost.
		if seg.Duration >= fullSegment || s.Work == 0 {
			s.Segment = seg
		}
		s.due = now.Add(min(max(s.due.Sub(now), 0)+seg.Duration*9/10, longestLead))
		newcomer = !s.established()
	})
	return newcomer
}

// Size takes a segment's size once all of it has come: its source's bytes, and a bound on its renditions'.
func (c *Controller) Size(now time.Time, name string, duration time.Duration, source, bound int) {
	c.update(name, func(s *admissionSlot) {
		seconds, outputs := max(duration, fullSegment).Seconds(), min(float64(source)*s.ratio, float64(bound))
		s.stored = s.stored*math.Exp(-now.Sub(s.storedAt).Seconds()/c.keep.Seconds()) + outputs
		if s.storedAt = now; s.outputRate > 0 && max(outputs/seconds, s.stored/c.keep.Seconds()) > growth*s.outputRate {
			s.grownAt = now
		}
		s.sourceRate, s.outputRate = smooth(s.sourceRate, float64(source)/seconds), smooth(s.outputRate, outputs/seconds)
	})
}

// Listed takes how a segment was listed. The sizes count only if it was whole.
func (c *Controller) Listed(name string, level Level, source, outputs int) {
	c.update(name, func(s *admissionSlot) {
		if level > s.level {
			c.status.Steps[level]++
		}
		if s.level = level; level == Whole && outputs > 0 {
			s.ratio = float64(outputs) / float64(max(source, 1))
		}
	})
}

func (c *Controller) update(name string, change func(*admissionSlot)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.slots[name]; s != nil && !s.refused {
		change(s)
		c.count(s, true)
	}
}

// Date takes the time at which a channel came on air, as its playlist group has just given it. That dates a channel anew after
// a long refusal. Here it keeps its place, or those that still wait would each put it out again, unless the ledger is short too.
func (c *Controller) Date(name string, sinceMs uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.slots[name]; s != nil && (s.sentAwayAt.IsZero() || s.Duration == 0 || s.SinceMs == 0 || c.ledger.IsSet()) {
		s.SinceMs = sinceMs
	}
}

// Obey takes the cut-off of the ledger's leaders.
func (c *Controller) Obey(ledger rank.CutOff) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ledger = ledger
}

// End frees a channel's room.
func (c *Controller) End(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.slots[name]; s != nil {
		c.count(s, false)
		delete(c.slots, name)
	}
}
