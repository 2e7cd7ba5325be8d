// Package turns lets a worker's urgent segments go first, by pausing the others for a moment.
//
// The kernel shares cores evenly among threads, so on a full worker a segment's last frames would wait for those of one that has just begun.
// A process without privileges cannot give weight back once it has taken it away. It can stop its children, and start them again.
package turns

import (
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/media/validate"
)

const (
	// A gateway buys a segment again if it lags in its second half. So a job that is due later than slack is paused
	// for at most patience in all, until it has caught up. A worker that is behind pauses nothing.
	slack, patience = 1250 * time.Millisecond, 100 * time.Millisecond
	// One that is due later than briefSlack is paused for at most briefPatience. A job in parts is always due sooner.
	briefSlack, briefPatience = 350 * time.Millisecond, 30 * time.Millisecond
	// A job is urgent once it has its whole source, or is due within urgentWithin.
	urgentWithin = 150 * time.Millisecond
	// A job is starved if it has not caught up for starvedAfter.
	starvedAfter = 750 * time.Millisecond
	// A rerun is due after this share of its length. If it were due at once, it would stop segments that are about to end.
	rerunPace = 0.45
	// Reruns that shared the cores evenly would all end as late as the last. So one waits, for up to rerunPatience, while
	// earlier ones want rerunCrowd times the cores. A referee gets such a burst when a gateway fails.
	rerunCrowd, rerunPatience = 1.25, 2 * time.Second
	// Fewer than make up smallestBurst cores are no burst. A small worker has that many in the usual course.
	smallestBurst = 8
)

// A Job is one source and the renditions that are made from it.
type Job struct {
	// Cores is about how many it keeps busy. Too high a guess leaves cores idle.
	Cores float64
	// Pause stops it or lets it go on. crowded says that some job is stopped, so the end of this one's work should be noticed soon. It must not call the Queue.
	Pause func(paused, crowded bool)
	// Yield, if set, lowers its share of a busy core for good. PixelRate is its source's, in pixels a second.
	Yield     func()
	PixelRate int

	due, busySince time.Time
	// rerun says that it had most of its work left when it got the end of its source.
	whole, rerun, yielded bool
	// It has been paused for waited, and since pausedAt unless that is zero.
	waited   time.Duration
	pausedAt time.Time
}

// patience is how long in all the job may be paused.
func (j *Job) patience(now time.Time) time.Duration {
	switch dueIn := j.due.Sub(now); {
	case dueIn > slack:
		return patience
	case dueIn > briefSlack && !j.whole:
		return briefPatience
	}
	return 0
}

// Threaded returns the Cores of a job that has a thread for its decoder and for each rendition. The top one is half of a ladder's work.
func Threaded(renditions int) float64 { return min(1+float64(renditions)/4, 2) }

// A Queue runs the jobs that are due first, as many as leave a core free, and pauses the others while any is urgent.
type Queue struct {
	cores float64

	mu      sync.Mutex
	working []*Job
	timer   *time.Timer
}

// New returns a queue for that many cores.
func New(cores float64) *Queue {
	q := &Queue{cores: cores}
	q.timer = time.AfterFunc(time.Hour, func() { q.change(func(time.Time) {}) })
	q.timer.Stop()
	return q
}

// LeftMs returns how much of a source is still to come before output is waited for: that of its end or,
// if it is made in parts, that of its oldest unfinished part.
func LeftMs(nominalMs, givenMs, finishedMs uint32, inParts bool) uint32 {
	dueMs := nominalMs
	if inParts {
		dueMs = min(dueMs, validate.PartEndMs(validate.PartAt(finishedMs)))
	}
	return dueMs - min(givenMs, dueMs)
}

// Chunk says that a job has been given more, and what its LeftMs is now.
func (q *Queue) Chunk(j *Job, leftMs uint32) {
	q.add(j, time.Duration(leftMs)*time.Millisecond, false)
}

// Whole says that a job has been given the end of its source, and has unfinishedMs to do.
func (q *Queue) Whole(j *Job, unfinishedMs uint32) {
	q.add(j, time.Duration(rerunPace*float64(unfinishedMs)*float64(time.Millisecond)), true)
}

func (q *Queue) add(j *Job, dueIn time.Duration, whole bool) {
	q.change(func(now time.Time) {
		if j.due, j.whole, j.rerun = now.Add(dueIn), whole, whole && dueIn > briefSlack; !slices.Contains(q.working, j) {
			q.working, j.busySince = append(q.working, j), now
		}
		slices.SortStableFunc(q.working, func(a, b *Job) int { return a.due.Compare(b.due) })
	})
}

// Idle says that a job has finished all that it was given, or is no longer wanted.
func (q *Queue) Idle(j *Job) {
	q.change(func(time.Time) {
		if at := slices.Index(q.working, j); at >= 0 {
			q.working, j.waited, j.pausedAt = slices.Delete(q.working, at, at+1), 0, time.Time{}
			j.Pause(false, false)
		}
	})
}

// relieveStarved has jobs yield to a starved one that has twice their pixels or more. Each of its threads needs more of a core than theirs.
// With equal shares it alone would bear a full worker's delay, until it lost renditions.
func (q *Queue) relieveStarved(now time.Time) {
	heaviest := 0
	for _, j := range q.working {
		if now.Sub(j.busySince) > starvedAfter {
			heaviest = max(heaviest, j.PixelRate)
		}
	}
	for _, j := range q.working {
		if j.Yield != nil && !j.yielded && 2*j.PixelRate <= heaviest {
			j.yielded = true
			j.Yield()
		}
	}
}

func (q *Queue) change(apply func(now time.Time)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	apply(now)
	q.relieveStarved(now)
	left, urgent, crowded, soonest := q.cores, false, false, patience
	var rerunCores float64
	for _, j := range q.working {
		if !j.pausedAt.IsZero() {
			j.waited, j.pausedAt = j.waited+now.Sub(j.pausedAt), time.Time{}
		}
		canWait := j.patience(now) - j.waited
		if j.rerun {
			if rerunCores >= max(rerunCrowd*q.cores, smallestBurst) {
				canWait = rerunPatience - j.waited
			}
			rerunCores += j.Cores
		}
		if urgent && left <= j.Cores && canWait > 0 {
			j.pausedAt, crowded, soonest = now, true, min(soonest, canWait)
		}
		left, urgent = left-j.Cores, urgent || j.whole || j.due.Sub(now) <= urgentWithin
	}
	for _, j := range q.working {
		j.Pause(!j.pausedAt.IsZero(), crowded)
	}
	if q.timer.Stop(); crowded {
		q.timer.Reset(soonest)
	}
}
