package scheduler

import (
	"math/bits"
	"slices"
	"time"
)

// Whole segments show nothing of the sample, and so need no reruns. A channel falls back to them while its own checks are late,
// and all do while referees are behind. Late checks alone never touch another channel, since the look back covers them.

const (
	// A channel that has not lately fallen back tries parts again after firstFallBack, since its trouble may have passed.
	firstFallBack, fallBackFor = 10 * time.Second, time.Minute
	// A channel falls back at a late check, if mostLate of its last eight were. One pause or one dead worker makes fewer.
	mostLate = 4
	// Referees are behind when a rerun has waited this long.
	longestRerun = 15 * time.Second
)

// lateChecks has a bit for each of a channel's last checked segments, which is set if a checker was late.
type lateChecks struct {
	history    uint8
	wholeUntil time.Time
}

func (l *lateChecks) count(now time.Time, late bool) {
	l.history <<= 1
	if !late {
		return
	}
	l.history |= 1
	if bits.OnesCount8(l.history) < mostLate || now.Before(l.wholeUntil) {
		return
	}
	if now.Sub(l.wholeUntil) < fallBackFor {
		l.wholeUntil = now.Add(fallBackFor)
	} else {
		l.wholeUntil = now.Add(firstFallBack)
	}
}

// A PartFallback says which channels should have no parts for now. It is never changed.
type PartFallback struct {
	refereesBehind bool
	// lateChannels is sorted.
	lateChannels []string
}

// PartsObstacle says why a channel's next segment should have no parts, or is empty.
func (f PartFallback) PartsObstacle(channel string) string {
	switch _, late := slices.BinarySearch(f.lateChannels, channel); {
	case late:
		return "workers are too busy or too far away to check its parts in time"
	case f.refereesBehind:
		return "referees are absent or behind, and parts need their reruns"
	}
	return ""
}

// updateFallback is called every second.
func (s *Scheduler) updateFallback() {
	ledgerIsOut := s.now.After(s.freshUntil) // No task is sent then.
	f := PartFallback{refereesBehind: s.checker.reruns.behind(s.now, ledgerIsOut)}
	for name, ch := range s.channels {
		if s.now.Before(ch.lateChecks.wholeUntil) {
			f.lateChannels = append(f.lateChannels, name)
		}
	}
	slices.Sort(f.lateChannels)
	s.checker.fallback = f
}

// awaitedReruns holds those that have no ruling.
type awaitedReruns struct {
	waiting     []awaitedRerun
	behindUntil time.Time
}

type awaitedRerun struct {
	task  *task
	since time.Time
}

func (a *awaitedReruns) add(now time.Time, t *task) {
	a.waiting = append(a.waiting, awaitedRerun{t, now})
}

// behind reports whether one has waited too long within the last fallBackFor.
func (a *awaitedReruns) behind(now time.Time, ledgerIsOut bool) bool {
	a.waiting = slices.DeleteFunc(a.waiting, func(r awaitedRerun) bool { return !r.task.doubted })
	for i, r := range a.waiting {
		if ledgerIsOut || r.task.job.mayBeProposed() {
			a.waiting[i].since = now // It waits for the ledger, and not for a referee.
		} else if now.Sub(r.since) > longestRerun {
			a.behindUntil = now.Add(fallBackFor)
		}
	}
	return now.Before(a.behindUntil)
}
