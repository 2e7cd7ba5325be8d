package scheduler

import (
	"slices"
	"time"
)

const (
	// A gateway shows whole segments for fallBackFor, once more than one in mostLate of its checked segments in a
	// countFor had a late check, and at least fewestLate did. One pause or one dead worker makes fewer than that.
	fallBackFor, countFor = time.Minute, 30 * time.Second
	mostLate, fewestLate  = 10, 10
	// It does so too when a rerun has waited this long for a referee.
	longestRerun = 15 * time.Second
)

// A partFallback turns parts off while referees would be asked for too many reruns, or do not get through them.
// Whole segments need none, since they show nothing of the sample.
type partFallback struct {
	cause string
	until time.Time

	countedSince  time.Time
	checked, late int
	// reruns holds those that have no ruling.
	reruns []awaitedRerun
}

type awaitedRerun struct {
	task  *task
	since time.Time
}

func (f *partFallback) countCheck(late bool) {
	f.checked++
	if late {
		f.late++
	}
}

func (f *partFallback) awaitRerun(now time.Time, t *task) {
	f.reruns = append(f.reruns, awaitedRerun{t, now})
}

// update is called every second.
func (f *partFallback) update(now time.Time) {
	if now.After(f.until) {
		f.cause = ""
	}
	if now.Sub(f.countedSince) >= countFor {
		if f.late >= fewestLate && f.late*mostLate > f.checked {
			f.cause, f.until = "workers are too busy or too far away to check its parts in time", now.Add(fallBackFor)
		}
		f.countedSince, f.checked, f.late = now, 0, 0
	}
	f.reruns = slices.DeleteFunc(f.reruns, func(r awaitedRerun) bool { return !r.task.doubted })
	for i, r := range f.reruns {
		if r.task.job.mayBeProposed() {
			f.reruns[i].since = now // It waits for the ledger, and not for a referee.
		} else if now.Sub(r.since) > longestRerun {
			f.cause, f.until = "referees are absent or behind, and parts need their reruns", now.Add(fallBackFor)
		}
	}
}
