// Package admission decides which broadcasts a gateway carries, and how much of each one's ladder.
//
// Each channel costs something of four resources. A broadcast is admitted if it fits the estimate of each. Queueing
// delay corrects the estimates, and only then do channels step down: lowest priority and newest first.
//
// A Controller reads no clock and does no I/O, and is not safe for concurrent use.
package admission

import (
	"math"
	"time"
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
)

func (r Resource) String() string { return [...]string{"fleet", "cpu", "link", "memory"}[r] }

// A Load has an amount of each resource.
type Load [Resources]float64

func (l *Load) add(other Load, times float64) {
	for r := range l {
		l[r] += times * other[r]
	}
}

// A Level says how much of its ladder a channel gets.
type Level uint8

// A channel steps down through the levels in this order.
const (
	Whole Level = iota
	NoTop
	LowestAlone
	Refused
	Levels
)

func (l Level) String() string { return [...]string{"whole", "no-top", "lowest-alone", "refused"}[l] }

// Trim returns the part of a ladder, highest first, that a level has.
func Trim[T any](ladder []T, l Level) []T {
	last := max(len(ladder)-1, 0)
	return ladder[[...]int{0, min(1, last), last, len(ladder)}[l]:]
}

// A Refusal says why a channel is not carried.
type Refusal struct {
	Short Resource
	// Established says that the channel had been on air here before the shortage.
	Established bool
	// OneSegment says that the channel stays on air.
	OneSegment bool
	// Waking says that the gateway has just been paused, and that the sender should ask again in a moment.
	Waking bool
}

func (r *Refusal) Error() string {
	return [...]string{
		"the workers have too little CPU", "this gateway has too little CPU",
		"this gateway has too little bandwidth", "this gateway's memory is full",
	}[r.Short]
}

// A Channel is a channel's name and its priority. The higher priority is kept.
type Channel struct {
	Name     string
	Priority int32
}

// A longer time between two readings is a pause of the gateway. With fewer than manyChannels, its backlog is of no account.
const pause, manyChannels = time.Second, 20

// A Controller holds one gateway's channels and its capacity.
type Controller struct {
	// keep is how long listed bytes stay in memory, summed over their holders.
	keep   time.Duration
	gauges [Resources]gauge

	seats map[string]*seat
	// order has the seats, highest priority and oldest first.
	order []*seat
	// demand is the cost of the seats that are on air, at their levels.
	demand Load
	// typical is the mean cost of a whole channel, and stands in for one that is not known yet.
	typical Load
	// reduced is the first seat in the order that waits to step up, if any.
	reduced *seat

	// observedAt is when the last reading was taken, and wokeAt when one last followed a pause.
	observedAt, wokeAt time.Time

	refusals [Resources]uint64
	steps    [Levels]uint64
}

// New returns a controller for a gateway whose listed bytes stay in memory for so long, summed over their holders.
func New(keep time.Duration) *Controller {
	c := &Controller{keep: keep, seats: map[string]*seat{}}
	for r := range c.gauges {
		c.gauges[r] = gauge{tuning: tunings[r], limit: math.Inf(1), room: math.Inf(1)}
	}
	return c
}

// Start judges a new broadcast, and keeps room for it. A channel that reconnects keeps its place and its level.
func (c *Controller) Start(now time.Time, ch Channel) *Refusal {
	s := c.seats[ch.Name]
	if s != nil && s.level != Refused && s.work[Whole] == 0 {
		c.End(ch.Name)
	}
	_, refusal := c.enter(now, ch, true)
	return refusal
}

// Check returns the refusal that a channel's next segment is sure to get, if any. It needs nothing of the segment.
func (c *Controller) Check(now time.Time, ch Channel, starting bool) *Refusal {
	switch s := c.seat(ch.Name); {
	case s == nil && !starting && c.waking(now):
		return &Refusal{Short: CPU, Waking: true}
	case s == nil:
		return c.refuse(now, c.judge(ch.Priority, c.typical, starting))
	case s.level == Refused:
		return c.refuse(now, c.judgeRefused(now, s))
	}
	return nil
}

// A Segment is what admission needs to know of one, at its first frame.
type Segment struct {
	Duration time.Duration
	// Work is its cost on workers at each level, in nominal cores, and Share the part of its renditions' bytes that each level has.
	Work, Share [Refused]float64
}

// Segment returns the level at which to make a channel's next segment, and the bound that Size was given for its last.
func (c *Controller) Segment(now time.Time, ch Channel, seg Segment) (level Level, bound int, refusal *Refusal) {
	s, refusal := c.enter(now, ch, false)
	if refusal != nil {
		return Refused, 0, refusal
	}
	grown := seg.Work[Whole] > growth*s.work[Whole]
	if seg.Duration >= fullSegment || s.work[Whole] == 0 {
		s.work, s.share = seg.Work, seg.Share
	}
	s.due = later(s.due, now).Add(min(seg.Duration*9/10, max(longestLead-s.due.Sub(now), 0)))
	c.recount(now, s)
	if grown && !s.established() {
		if refusal := c.judgeAgain(now, s, Fleet); refusal != nil {
			return Refused, 0, refusal
		}
	}
	return s.level, s.bound, nil
}

// Size takes a segment's size once all of it has come: its source's bytes, and a bound on its renditions'.
// A channel that is new, has doubled or is far ahead of real time is refused the memory that others count on.
func (c *Controller) Size(now time.Time, name string, duration time.Duration, source, bound int) *Refusal {
	s := c.seats[name]
	if s == nil || s.level == Refused {
		return nil
	}
	s.bound = bound
	was, seconds := *s, max(duration, fullSegment).Seconds()
	outputs := min(float64(source)*s.ratio, float64(bound))
	s.sourceRate, s.outputRate = smooth(s.sourceRate, float64(source)/seconds), smooth(s.outputRate, outputs/seconds)
	s.store(now, outputs*s.share[s.level], c.keep)
	c.recount(now, s)
	if outputs/seconds <= growth*was.outputRate && s.stored <= growth*s.outputRate*c.keep.Seconds() {
		return nil
	}
	if !s.established() {
		return c.judgeAgain(now, s, Memory)
	}
	if c.demand[Memory] <= c.gauges[Memory].capacity(true) || c.alone(s) {
		return nil
	}
	s.sourceRate, s.outputRate = was.sourceRate, was.outputRate
	s.unstore()
	c.recount(now, s)
	return c.refuse(now, &Refusal{Short: Memory, Established: true, OneSegment: true})
}

// Listed takes the real size of a segment that was listed with its whole ladder.
func (c *Controller) Listed(name string, source, outputs int) {
	if s := c.seats[name]; s != nil {
		s.ratio = float64(outputs) / float64(max(source, 1))
	}
}

// End frees a channel's room.
func (c *Controller) End(name string) {
	if s := c.seats[name]; s != nil {
		c.demand.add(s.counted, -1)
		s.counted, s.gone = Load{}, true
		delete(c.seats, name)
	}
}

// waking reports whether a gateway with many channels has just been paused. Publishers then have sent the same segments to
// several gateways, and each would buy them. So for a moment it takes only its own channels.
func (c *Controller) waking(now time.Time) bool {
	return len(c.seats) >= manyChannels && (now.Sub(c.observedAt) > pause || now.Sub(c.wokeAt) < pause)
}

// seat returns a channel's seat, if it has one. A new channel that went away has lost its place.
func (c *Controller) seat(name string) *seat {
	s := c.seats[name]
	if s != nil && s.level != Refused && !s.onAir(c.observedAt) && !s.established() {
		c.End(name)
		return nil
	}
	return s
}

// enter returns a channel's seat, and makes one if there is room. A broadcast that does not start here has moved from another gateway.
func (c *Controller) enter(now time.Time, ch Channel, starting bool) (*seat, *Refusal) {
	s := c.seat(ch.Name)
	if s != nil {
		s.Priority = ch.Priority
		if s.level != Refused {
			s.due = later(s.due, now)
			c.recount(now, s)
			return s, nil
		}
		if refusal := c.judgeRefused(now, s); refusal != nil {
			return nil, c.refuse(now, refusal)
		}
		c.End(ch.Name)
		s = &seat{Channel: ch, usage: s.usage, starting: true}
	} else if refusal := c.judge(ch.Priority, c.typical, starting); refusal != nil {
		return nil, c.refuse(now, refusal)
	} else {
		s = &seat{Channel: ch, usage: usage{ratio: 1}, starting: starting}
	}
	s.since, s.due = now, now
	c.seats[ch.Name], c.order = s, append(c.order, s)
	c.recount(now, s)
	return s, nil
}

// judge says why there is no room for a newcomer. Only channels of its priority or higher count against it.
func (c *Controller) judge(priority int32, cost Load, starting bool) *Refusal {
	if s := c.reduced; s != nil && !s.gone && s.Priority >= priority {
		return &Refusal{Short: s.short}
	}
	for r := range Resources {
		if starting && c.gauges[r].Full || c.lacks(r, priority, c.demand[r], cost[r], starting) {
			return &Refusal{Short: r}
		}
	}
	return nil
}

// lacks reports whether a cost does not fit beside a demand. One channel always fits.
func (c *Controller) lacks(r Resource, priority int32, demand, cost float64, starting bool) bool {
	capacity := c.gauges[r].capacity(starting)
	if demand+cost <= capacity {
		return false
	}
	for i := len(c.order) - 1; i >= 0 && (c.order[i].Priority < priority || c.order[i].since.After(c.gauges[r].at)); i-- {
		if s := c.order[i]; s.Priority < priority {
			demand -= s.counted[r]
		}
	}
	return demand+cost > capacity && demand > cost/1000
}

// judgeRefused judges a channel that was put off the air. An established one waits for its turn to step up.
func (c *Controller) judgeRefused(now time.Time, s *seat) *Refusal {
	if s.established() {
		s.due = now
	}
	if s.established() || now.Sub(s.steppedAt) < dwell {
		return &Refusal{Short: s.short, Established: s.established()}
	}
	return c.judge(s.Priority, c.cost(s, Whole), true)
}

// judgeAgain refuses a new channel that has turned out to cost more than there is room for.
func (c *Controller) judgeAgain(now time.Time, s *seat, r Resource) *Refusal {
	if !c.lacks(r, s.Priority, c.demand[r]-s.counted[r], s.counted[r], s.starting || r == Memory) || c.alone(s) {
		return nil
	}
	c.step(now, s, Refused, r)
	return c.refuse(now, &Refusal{Short: r})
}

// alone reports whether no other channel has sent a segment that counts.
func (c *Controller) alone(s *seat) bool {
	for _, other := range c.order {
		if other != s && other.work[Whole] > 0 && other.counted[CPU] > 0 {
			return false
		}
	}
	return true
}

func (c *Controller) refuse(now time.Time, refusal *Refusal) *Refusal {
	if refusal != nil {
		c.refusals[refusal.Short]++
		c.gauges[refusal.Short].wantedAt = now
	}
	return refusal
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
