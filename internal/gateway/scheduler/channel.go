package scheduler

import "time"

// checkFullyFor is how long all of a channel's jobs are checked, after a source on which a cheat would risk nothing.
const checkFullyFor = time.Minute

// A channel is what the scheduler remembers from one segment to the next.
type channel struct {
	pace
	usedAt     time.Time
	checkUntil time.Time
}

func (s *Scheduler) channelOf(name string) *channel {
	c := s.channels[name]
	if c == nil {
		c = &channel{pace: pace{ratio: 1}}
		s.channels[name] = c
	}
	return c
}
