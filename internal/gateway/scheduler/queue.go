package scheduler

import (
	"slices"
	"sort"
	"time"
)

// short reports whether some first attempt found no room at the last tick, or since.
func (s *Scheduler) short() bool { return !s.noRoomAt.IsZero() && !s.noRoomAt.Before(s.pumpedAt) }

// full reports whether the fleet has lately been too small for its load. Lag is then no worker's fault, and a hedge only adds to it.
func (s *Scheduler) full() bool { return s.short() || s.now.Before(s.fullUntil) }

func (s *Scheduler) enqueue(seg *Segment) {
	if !seg.queued {
		seg.queued = true
		i := sort.Search(len(s.waiting), func(i int) bool { return s.waiting[i].began.After(seg.began) })
		s.waiting = slices.Insert(s.waiting, i, seg)
	}
}

// pump offers room to the segments that wait for it. Those that have started go first, so that overload never costs a check.
func (s *Scheduler) pump() {
	s.pumpedAt = s.now
	for _, started := range []bool{true, false} {
		s.waiting = slices.DeleteFunc(s.waiting, func(seg *Segment) bool {
			if started != slices.ContainsFunc(seg.allJobs, func(j *job) bool { return len(j.tasks) > 0 }) {
				return false
			}
			s.dropStaleEvidence(seg)
			seg.queued = !s.fill(seg)
			return !seg.queued
		})
	}
}

// lastStart is when an attempt must begin, to end before the segment becomes a gap.
func (seg *Segment) lastStart(now time.Time) time.Time {
	return now.Add(gapAfter - seg.age(now) - min(seg.pace.of(seg.input.Ms), gapAfter/2))
}

func (seg *Segment) tooLate(now time.Time) bool { return now.After(seg.lastStart(now)) }

func (seg *Segment) mayBuy(why purpose) bool {
	return why > purposeHedge || seg.MayBuy == nil || seg.MayBuy()
}

// shed gives up on jobs that could not be listed in time, and reports whether it did.
func (s *Scheduler) shed(jobs []*job) bool {
	if seg := jobs[0].seg; !seg.unwanted {
		if !seg.tooLate(s.now) {
			return false
		}
		s.Counts.Shed += uint64(len(jobs))
	}
	for _, j := range jobs {
		j.hopeless = true
	}
	return true
}
