package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// holdBackWoken takes the rungs that viewers have just woken out of a segment's ladder, if the fleet has no room for them.
// They are asked for again with the next segment. Anybody can wake every channel at once, and a trim would take seconds to
// catch up with that, and would take its rungs from those who were watching already.
// See journal/decisions/transcoding/rungs-on-demand.md.
//
// A newcomer wakes, since it is trimmed first and leaves if it does not fit. So does a channel that outranks the usual ones.
func (s *Scheduler) holdBackWoken(c *channel, seg *Segment) {
	r := &seg.request
	if !r.OnDemand || r.Newcomer || r.Priority > 0 || r.Resent || s.now.After(c.onAirUntil) {
		return
	}
	awake := slices.DeleteFunc(slices.Clone(r.Ladder), func(rung proof.Profile) bool {
		return rung != r.Ladder[len(r.Ladder)-1] && !slices.Contains(c.ladder, rung)
	})
	woken := len(r.Ladder) - len(awake)
	if woken == 0 {
		return
	}
	p, more := s.partOf(r.RateCap), r.Cost(r.Ladder)-r.Cost(awake)
	if more <= p.roomToWake {
		p.roomToWake -= more
		return
	}
	r.Ladder, seg.shortfall.Cut = awake, woken
	s.Counts.Trimmed += uint64(woken)
}
