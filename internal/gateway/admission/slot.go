package admission

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/rank"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

const (
	// A channel is established once it has been on air for this long with no shortage.
	// That takes probeFactor times as long while the gateway is full, for one that made it so, since it may be one too many.
	establishedAfter, probeFactor, nearlyFull = 8 * time.Second, 8, 0.8
	// A channel's cost counts until lapseAfter past the time that its next segment is due. It is forgotten at forgetAfter.
	lapseAfter, forgetAfter = 3 * time.Second, 10 * time.Second
	// A channel that is sent away for lack of workers or memory stays away for at least dwell.
	dwell = 3 * time.Second
	// longestLead is the most that a channel can have sent ahead of real time, as one long upload does.
	longestLead = 12 * time.Second
	fullSegment = time.Second
	// A channel whose bytes have grown by this factor counts as new for the link and for memory.
	growth = 2
	// These are a gateway's own CPU, on a fast machine: cores for each channel, and core-seconds for each byte of source.
	channelCPU, byteCPU = 0.5e-3, 2.5e-9
	// Renditions cross a gateway's link three times: from the worker, to the second copy, and to the first reader.
	crossings = 3
)

// An admissionSlot is a channel's place at this gateway, or the memory of its refusal.
type admissionSlot struct {
	Channel
	// Segment is its last. The rates are in bytes a second, for the whole ladder. Zero is unknown.
	Segment
	sourceRate, outputRate float64
	// ratio is the renditions' bytes over the source's. stored is about what it has in memory, which shows a stream that is ahead of real time.
	ratio, stored     float64
	storedAt, grownAt time.Time
	level             Level

	// since is when it was admitted, and due when its next segment should begin, or when it was last refused.
	since, due       time.Time
	calm             time.Duration
	onTrial, refused bool
	short            Resource
	sentAwayAt       time.Time
	// These are its parts of the controller's sums.
	whole, least   Load
	expensive      expensiveCost
	expensiveUnder ticket.Rate
}

func (s *admissionSlot) rank() rank.Rank { return rank.Of(s.Name, s.Priority, s.SinceMs) }

func (s *admissionSlot) established() bool { return s.calm >= establishedAfter }

func (s *admissionSlot) newTo(r Resource, now time.Time) bool {
	return !s.established() || (r == Link || r == Memory) && now.Sub(s.grownAt) < establishedAfter
}

func (s *admissionSlot) onAir(now time.Time) bool { return now.Sub(s.due) < lapseAfter }

func (s *admissionSlot) counted() bool { return s.whole[CPU] > 0 }

// A waiter is a channel that waits to return. Once sorted, it has the costs of all up to it.
type waiter struct {
	rank.Rank
	whole, least Load
}

type waiters []waiter

func (w waiters) sort() {
	slices.SortFunc(w, func(a, b waiter) int { return a.Compare(b.Rank) })
	for i := 1; i < len(w); i++ {
		w[i].whole.add(w[i-1].whole, 1)
		w[i].least.add(w[i-1].least, 1)
	}
}

// before returns the costs of those that come before a rank. Room goes to them first.
func (w waiters) before(r rank.Rank) waiter {
	i, _ := slices.BinarySearchFunc(w, r, waiter.Compare)
	return w[:i].all()
}

func (w waiters) all() (sum waiter) {
	if len(w) > 0 {
		sum = w[len(w)-1]
	}
	return sum
}

// smooth follows a rate closely enough to see it double, and not so closely that one busy scene counts.
func smooth(mean, sample float64) float64 {
	if mean == 0 || sample > growth*mean {
		return sample
	}
	return mean + (sample-mean)/4
}

// cost returns what a channel costs with its whole ladder, and with its lowest rendition. A typical channel stands in for what is not known.
func (c *Controller) cost(s *admissionSlot) (whole, least Load) {
	whole = c.typical
	whole[CPU] = max(whole[CPU], channelCPU)
	if s.Work > 0 {
		whole[Fleet] = s.Work
	}
	if s.sourceRate > 0 {
		whole[CPU], whole[Link], whole[Memory] = channelCPU+byteCPU*s.sourceRate, s.sourceRate+crossings*s.outputRate, s.outputRate*c.keep.Seconds()
	}
	// A rendition saves a gateway little CPU.
	least = Load{s.LeastWork, whole[CPU], s.sourceRate + crossings*s.outputRate*s.LeastShare, whole[Memory] * s.LeastShare}
	if s.level == Whole {
		whole[Memory] = max(whole[Memory], s.stored)
	}
	return whole, least
}

// count brings a slot's part of the sums up to date.
func (c *Controller) count(s *admissionSlot, onAir bool) {
	c.demand.add(s.whole, -1)
	c.least.add(s.least, -1)
	c.addExpensive(s.expensiveUnder, s.expensive, -1)
	if s.whole, s.least, s.expensive = (Load{}), (Load{}), (expensiveCost{}); onAir {
		s.whole, s.least = c.cost(s)
	}
	if c.tierOf(s.RateCap) >= 0 {
		s.expensive, s.expensiveUnder = expensiveCost{s.whole[Fleet], s.least[Fleet]}, s.RateCap
		s.whole[Fleet], s.least[Fleet] = 0, 0
	}
	c.addExpensive(s.expensiveUnder, s.expensive, 1)
	c.demand.add(s.whole, 1)
	c.least.add(s.least, 1)
}
