package scheduler

import (
	"slices"
	"sort"
	"time"
)

const (
	// A burst clears before the next segments come, so only a shortage that outlasts that is overload.
	overloadAfter = 2 * time.Second
	// A shortage is over when no first attempt has lacked room for this long.
	calmAfter = time.Second
	// In overload, a segment that still waits this long after its trailer starts without its top rendition.
	topWait = 200 * time.Millisecond
)

// A shortage is a stretch in which first attempts keep finding no room.
type shortage struct{ from, until time.Time }

func (sh *shortage) note(now time.Time) {
	if now.Sub(sh.until) > calmAfter {
		sh.from = now
	}
	sh.until = now
}

// now reports whether some were waiting at the last tick.
func (sh *shortage) now(now time.Time) bool { return now.Sub(sh.until) <= TickEvery }

// Overloaded reports whether new broadcasts should be refused.
func (s *Scheduler) Overloaded(now time.Time) bool {
	return now.Sub(s.shortage.until) <= calmAfter && s.shortage.until.Sub(s.shortage.from) > overloadAfter
}

func (s *Scheduler) enqueue(seg *Segment) {
	if !seg.queued {
		seg.queued = true
		i := sort.Search(len(s.waiting), func(i int) bool { return s.waiting[i].began.After(seg.began) })
		s.waiting = slices.Insert(s.waiting, i, seg)
	}
}

// pump offers room to the segments that wait for it. Those that have started go first, so that overload never costs a check.
func (s *Scheduler) pump() {
	for _, started := range []bool{true, false} {
		s.waiting = slices.DeleteFunc(s.waiting, func(seg *Segment) bool {
			if started != slices.ContainsFunc(seg.allJobs(), func(j *job) bool { return len(j.tasks) > 0 }) {
				return false
			}
			s.dropStaleEvidence(seg)
			seg.queued = !s.fill(seg)
			return !seg.queued
		})
	}
}

// tooLate reports whether an attempt that began now would end after the segment had become a gap.
func (seg *Segment) tooLate(now time.Time) bool {
	return seg.age(now)+min(seg.pace.of(seg.input.Ms), gapAfter/2) > gapAfter
}

// shed gives up on jobs that are not worth starting, and reports whether there were any.
func (s *Scheduler) shed(jobs []*job) bool {
	seg := jobs[0].seg
	switch age := seg.age(s.now); {
	case seg.unwanted:
	case seg.tooLate(s.now):
		s.Counts.Shed += uint64(len(jobs))
	case age > topWait && jobs[0] == seg.jobs[0] && len(jobs) > 1 && s.Overloaded(s.now):
		jobs = jobs[:1]
		s.Counts.Shed++
	default:
		return false
	}
	for _, j := range jobs {
		j.hopeless = true
	}
	return true
}
