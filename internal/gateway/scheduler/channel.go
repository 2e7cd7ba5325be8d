package scheduler

import (
	"math"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// checkFullyFor is how long all of a channel's jobs are checked, after a source on which a cheat would risk nothing.
const checkFullyFor = time.Minute

// Every newcomer's class is below this, and every other above.
const established = math.MaxInt32 + 1

// A channel is what the scheduler remembers from one segment to the next.
type channel struct {
	pace
	name string
	// Its first segment came at since, and its last one says that it is on air until onAirUntil.
	since, onAirUntil time.Time
	// A lower class is trimmed first.
	class int64
	// rateCap is its account's.
	rateCap ticket.Rate
	// demands has that of its last ladder with each number of top renditions cut, and cut is the plan's number.
	demands    []demand
	cut        int
	checkUntil time.Time
	partTimes  partTimes
	// previous is its last segment that is done, if that had parts and may still be looked back at.
	previous *Segment
}

func (s *Scheduler) channelOf(name string) *channel {
	c := s.channels[name]
	if c == nil {
		c = &channel{pace: pace{ratio: 1}, name: name, since: s.now}
		s.channels[name] = c
	}
	return c
}

// note takes a channel's newest segment.
func (c *channel) note(now time.Time, seg *Segment) {
	c.onAirUntil = now.Add(time.Duration(seg.Header.NominalMs)*time.Millisecond + time.Second)
	if c.class = int64(seg.Priority); !seg.Newcomer {
		c.class += 2 * established
	}
	c.rateCap, c.demands = seg.RateCap, c.demands[:0]
	for cut := range max(len(seg.Ladder), 1) {
		d := demand{cores: Cost(seg, seg.Ladder[cut:])}
		for _, profile := range seg.Ladder[cut:] {
			d.kbps += float64(profile.Kbps)
		}
		c.demands = append(c.demands, d)
	}
}
