package scheduler

import (
	"time"

	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// checkFullyFor is how long all of a channel's jobs are checked, after a source on which a cheat would risk nothing.
const checkFullyFor = time.Minute

// A channel is what the scheduler remembers from one segment to the next.
type channel struct {
	pace pace
	name string
	rank ration.Rank
	// Its last segment says that it is on air until onAirUntil.
	onAirUntil time.Time
	// rateCap is its account's.
	rateCap ticket.Rate
	ladder  []proof.Profile
	// demands has that of its last ladder with each number of top renditions cut, and cut is the plan's number.
	demands []demand
	cut     int
	// fits says that the plan has room for its whole ladder.
	fits       bool
	checkUntil time.Time
	partTimes  partTimes
	lateChecks lateChecks
	// previous is its last segment that is done, if that had parts and may still be looked back at.
	previous *Segment
}

func (s *Scheduler) channelOf(name string) *channel {
	c := s.channels[name]
	if c == nil {
		c = &channel{pace: pace{ratio: 1}, name: name, rank: ration.Rank{SinceMs: s.now.UnixMilli()}}
		s.channels[name] = c
	}
	return c
}

// note takes a channel's newest segment.
func (c *channel) note(now time.Time, r *Request) {
	if r.Newcomer && now.After(c.onAirUntil) { // It has been admitted anew.
		c.rank.SinceMs = now.UnixMilli()
	}
	c.rank.Newcomer, c.rank.Priority = r.Newcomer, r.Priority
	c.onAirUntil = now.Add(time.Duration(r.Header.NominalMs)*time.Millisecond + time.Second)
	c.rateCap, c.ladder, c.demands = r.RateCap, r.Ladder, c.demands[:0]
	for cut := range max(len(r.Ladder), 1) {
		d := demand{cores: r.Cost(r.Ladder[cut:])}
		for _, profile := range r.Ladder[cut:] {
			d.kbps += float64(profile.Kbps)
		}
		c.demands = append(c.demands, d)
	}
}
