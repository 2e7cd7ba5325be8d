package repair

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
)

// This file is rule 1. It restamps frames that leave their track's pace and soon come back. Only the frames after them can tell.

// Bunched is the interval under which frames have no rate: they were stamped as they left a backlog.
const Bunched = 4 * ms

// mend restamps the first held frames if a later one has come at least half of the way back from their step.
// A rate that merely changes has no frames that overlap, and is left alone.
func (t *track) mend() bool {
	pace, due := t.pace(), t.due()
	overlaps, astray := t.step() < 0, apart(t.step(), 0)
	for n := 1; n < len(t.held); n++ {
		at := t.at(n)
		due += t.lasts(n-1, pace)
		overlaps = overlaps || at-t.at(n-1) < Bunched
		if at == t.last { // Timestamps that stand still stray further with each frame.
			astray = max(astray, due-at)
		}
		if t.held[n].Untimed || !overlaps || apart(at, due) > astray/2 {
			continue
		}
		if !t.isAudio && at > t.last {
			pace = min(pace, (at-t.last)/ticks(n+1))
		}
		t.restamp(n, t.last+pace, pace)
		return true
	}
	return false
}

// mendAfterHole takes a message of sound that steps forward. If the next goes back to nearer the length of its pause,
// the hole is shorter than it seemed, and the message is put just before that one.
func (t *track) mendAfterHole() {
	n := t.nextMessage(0)
	if !t.isAudio || n == len(t.held) {
		return
	}
	back := t.at(n-1) + t.held[n-1].Length - t.at(n)
	if back > Wobble && back < t.step() && t.step()-t.lapse() > back/2 {
		t.restamp(n, t.at(0)-back, t.pace())
	}
}

// lasted returns for how long the held frames have gone on from their step, by their own timestamps.
func (t *track) lasted() (total ticks) {
	for from, to := 0, t.nextMessage(0); to < len(t.held); from, to = to, t.nextMessage(to) {
		if interval := t.at(to) - t.at(from); interval >= Bunched {
			total += interval
		}
	}
	return total
}

// mendFirst restamps a track's first message if the next two go on from another time. It reports whether enough has come to tell.
func (t *track) mendFirst() bool {
	paceBetween := func(from, to int) (pace ticks, usual bool) {
		span := ticks(t.held[to].DTS.Sub(t.held[from].DTS))
		return span / ticks(to-from), span >= 0 && span < slowest || t.held[to].shuffle > 0
	}
	next := t.nextMessage(0)
	if next == len(t.held) {
		return false
	}
	if _, usual := paceBetween(0, next); usual {
		return true
	}
	third := t.nextMessage(next)
	if third == len(t.held) {
		return false
	}
	if pace, usual := paceBetween(next, third); usual {
		from := t.at(next) - ticks(next)*pace
		t.hole = hole{end: from, length: from - t.at(0)} // It may have been a break, which the other track will show.
		t.restamp(next, from, pace)
	}
	return true
}

// restamp spaces the first held frames evenly, from a time on.
func (t *track) restamp(frames int, from, pace ticks) {
	for i := range frames {
		f, by := &t.held[i], from-t.at(i)
		from += t.lasts(i, pace)
		was := f.delay()
		f.DTS, f.Shaken = f.DTS.Add(int64(by)), true
		// The display time has strayed too, unless only the true decoding time is near it.
		if apart(was, 0) <= max(apart(f.delay(), 0), MaxDelay*pace) {
			f.PTS = f.PTS.Add(int64(by))
		}
	}
}

// mendDisplay mends the first held picture if its display time alone is too late: a picture that should follow it is then shown first.
// It may also be the first after a pause, so it reports whether it has waited enough.
func (t *track) mendDisplay(h haste) bool {
	const usualReorder = 4
	first := &t.held[0]
	p := first.Picture
	usual := first.delay() <= t.display.most+max(Jitter, usualReorder*t.pace())
	if usual || len(t.intervals) == 0 || !p.Ordered && p.Coding.Reorder > 0 {
		return true
	}
	i := slices.IndexFunc(t.held[1:], func(f heldFrame) bool { return !p.Ordered || f.Picture.Order > p.Order })
	if i < 0 {
		// Slides come at any time, so only motion is doubted.
		if h == fileEnd && t.pace() <= Jitter && t.passesOther(first.delay()) {
			t.showNext()
		}
		return h != patient
	}
	// A later picture whose decoding time has gone back as well is on another clock.
	if later := &t.held[1+i]; later.PTS.Sub(first.PTS) < 0 && later.DTS.Sub(first.DTS) > 0 {
		frames := int64(1)
		if p.Ordered && !later.Picture.IDR {
			frames = min((later.Picture.Order-p.Order)/h26x.Codec(first.Codec).OrderStep(), maxPending)
		}
		first.PTS, first.Shaken = later.PTS.Add(-frames*int64(t.pace())), true
	}
	return true
}

// showNext has the first held picture shown after all that have come. Its order count puts it right if it is a B-frame.
func (t *track) showNext() {
	first := &t.held[0]
	latest := first.DTS.Add(int64(t.lastShown() - t.at(0)))
	for _, f := range t.held[1:] {
		if f.PTS.Sub(latest) > 0 {
			latest = f.PTS
		}
	}
	first.PTS, first.Shaken = latest.Add(int64(t.pace())), true
}
