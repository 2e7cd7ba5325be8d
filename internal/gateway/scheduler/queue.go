package scheduler

import (
	"slices"
	"sort"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// A lowest rendition takes about this share of the time of a whole ladder. That may be slow, and has to be listed too.
const lowestShare, wholeShare = 0.5, 1.75

// segmentWait is a segment's place among those that lack a task.
type segmentWait struct {
	// began orders them, and queued says that it is one.
	began  time.Time
	queued bool
	// No worker has had room for its first attempt from waitingSince to noRoomAt.
	waitingSince, noRoomAt time.Time
}

// placeInQueue returns when a new segment began to arrive. A newcomer's is put back.
func (seg *Segment) placeInQueue(now time.Time) (began time.Time) {
	if began = now; seg.end != nil {
		began = seg.end.Ingested.Add(-time.Duration(seg.input.Ms) * time.Millisecond)
	}
	if seg.request.Newcomer {
		began = began.Add(lateAfter)
	}
	return began
}

// short reports whether some first attempt found no room at the last tick, or since.
func (s *Scheduler) short() bool { return slices.ContainsFunc(s.parts, s.isShort) }

func (s *Scheduler) isShort(p *part) bool {
	return !p.noRoomAt.IsZero() && !p.noRoomAt.Before(s.pumpedAt)
}

// full reports whether a part is crowded, or has lately been too small for its load. Lag is then no worker's fault, and a hedge only adds to it.
func (s *Scheduler) full(p *part) bool {
	return p.crowded || s.isShort(p) || s.now.Sub(p.shortage.lastSeen) < fullFor
}

func (s *Scheduler) openSegments() []*Segment { return s.segments }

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
			s.checker.dropStaleEvidence(seg)
			seg.queued = !s.fill(seg)
			return !seg.queued
		})
	}
}

// timeLeft is how much longer an attempt can wait, and end before the segment becomes a gap. It takes a share of a whole ladder's time.
func (s *Scheduler) timeLeft(seg *Segment, share float64) time.Duration {
	return deadlines.Gap - seg.age(s.now) - min(s.paceOf(seg).of(uint32(share*float64(seg.input.Ms))), deadlines.Gap/2)
}

func (seg *Segment) mayBuy(why purpose) bool {
	return why.forReferee() || seg.request.MayBuy == nil || seg.request.MayBuy()
}

// shed gives up on jobs that could not be listed in time, and reports whether it did.
func (s *Scheduler) shed(jobs []*job) bool {
	if seg := jobs[0].seg; !seg.isUnwanted() {
		if s.timeLeft(seg, lowestShare) >= 0 {
			return false
		}
		s.Counts.Shed += uint64(len(jobs))
	}
	for _, j := range jobs {
		j.hopeless = true
	}
	return true
}
