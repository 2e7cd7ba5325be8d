package admission

import (
	"time"
)

const (
	// A channel is established once it has been on air for this long with no shortage.
	// That takes probeFactor times as long while the gateway is full, since the channel may be one too many.
	establishedAfter, probeFactor = 8 * time.Second, 8
	// A channel's cost counts until lapseAfter past the time that its next segment is due. It keeps its place until forgetAfter.
	lapseAfter, forgetAfter = 3 * time.Second, 30 * time.Second
	// longestLead is the most that a channel can have sent ahead of real time, as one long upload does.
	longestLead = 12 * time.Second
	// A shorter segment is a broadcast's first or last, and says little about its cost.
	fullSegment = time.Second
	// A channel whose cost has grown by this factor is judged again.
	growth = 2

	// These are a gateway's own CPU, on a fast machine: cores for each channel, and core-seconds for each byte of source.
	channelCPU, byteCPU = 0.5e-3, 2.5e-9
	// Renditions cross a gateway's link three times: from the worker, to the second copy, and to the first reader.
	crossings = 3
)

// A seat is a channel's place at this gateway.
type seat struct {
	Channel
	usage
	// since is when it was admitted, and due when its next segment should begin.
	since, due time.Time
	// starting says that its broadcast began here, and did not move from another gateway.
	starting bool
	calm     time.Duration
	gone     bool

	level Level
	// steppedAt is when it last stepped down, for want of short.
	steppedAt time.Time
	short     Resource
	// counted is its part of the controller's demand.
	counted Load
}

// A usage is what a channel's segments have shown of its cost. Zero is unknown.
type usage struct {
	work, share [Refused]float64
	// The rates are in bytes a second, for the whole ladder. ratio is the renditions' bytes over the source's.
	sourceRate, outputRate, ratio float64
	bound                         int
	// stored sums the segments that are still in memory.
	stored   float64
	segments []stored
}

type stored struct {
	bytes float64
	until time.Time
}

func (s *seat) established() bool { return s.calm >= establishedAfter }

// prove counts a reading that showed no shortage.
func (s *seat) prove(probing bool) {
	if probing {
		s.calm += ObserveEvery / probeFactor
	} else {
		s.calm += ObserveEvery
	}
}

func (s *seat) onAir(now time.Time) bool { return !s.gone && now.Sub(s.due) < lapseAfter }

func (u *usage) store(now time.Time, bytes float64, keep time.Duration) {
	for len(u.segments) > 0 && now.After(u.segments[0].until) {
		u.stored, u.segments = u.stored-u.segments[0].bytes, u.segments[1:]
	}
	u.stored, u.segments = u.stored+bytes, append(u.segments, stored{bytes, now.Add(keep)})
}

// unstore undoes the last store.
func (u *usage) unstore() {
	last := len(u.segments) - 1
	u.stored, u.segments = u.stored-u.segments[last].bytes, u.segments[:last]
}

// smooth follows a rate closely enough to see it double, and not so closely that one busy scene counts.
func smooth(mean, sample float64) float64 {
	if mean == 0 || sample > growth*mean {
		return sample
	}
	return mean + (sample-mean)/4
}

// cost returns what a channel costs at a level. A typical channel stands in for what is not known.
func (c *Controller) cost(s *seat, l Level) Load {
	if l == Refused {
		return Load{}
	}
	cost := c.typical
	cost[CPU] = max(cost[CPU], channelCPU)
	if s.work[Whole] > 0 {
		cost[Fleet] = s.work[l]
	}
	if s.sourceRate > 0 {
		outputs := s.outputRate * s.share[l]
		cost[CPU], cost[Link], cost[Memory] = channelCPU+byteCPU*s.sourceRate, s.sourceRate+crossings*outputs, outputs*c.keep.Seconds()
	}
	return cost
}

// recount brings a seat's part of the demand up to date.
func (c *Controller) recount(now time.Time, s *seat) {
	c.demand.add(s.counted, -1)
	if s.counted = (Load{}); s.onAir(now) {
		s.counted = c.cost(s, s.level)
		if s.level == Whole {
			s.counted[Memory] = max(s.counted[Memory], s.stored)
		}
	}
	c.demand.add(s.counted, 1)
}
