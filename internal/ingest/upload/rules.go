package upload

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file decides what an upload is, by the cursor: the last file that was taken. It does no I/O and reads no clock.

const (
	// A broadcast's first file is no retry once it is retryWithin old, or replayFiles have followed that last replayLength. Its film is being sent again.
	retryWithin, replayFiles, replayLength = 30 * time.Second, 8, 16 * time.Second
	// The cursor's next file is overdue when it is dueSlack late, or half its length. It is never awaited for more than maxDue.
	dueSlack, maxDue = time.Second, 15 * time.Second
	// A stream that is on air ends a segment every streamPace.
	streamPace = 2400 * time.Millisecond
	// One file overtakes at most maxOvertaken others.
	maxOvertaken = 4
	// A number that was skipped stays too late for good, unless more than maxLost were skipped together. Those were probably two senders' numbers.
	maxLost = 16
)

// A verdict says what a file is. The first that fits decides.
type verdict uint8

const (
	// next follows the cursor, and is listed.
	next verdict = iota
	// repeat was taken before, and gets that answer.
	repeat
	// skipped was passed by the cursor, and gets 410.
	skipped
	// later is the cursor's sender's, after some that are missing. It is listed once those are overdue.
	later
	// ousted is from an outsider: a sender that was replaced, refused or ended by order. It gets 409.
	ousted
	// start has the number 0 or a new id, and takes the channel.
	start
	// stranger is any other. It takes the channel once the cursor's next file is overdue, and gets 409 if that comes.
	stranger
)

// judge also returns the entry that a repeat repeats.
func (h *history) judge(f *playlist.UploadFile, arrived, now time.Time) (verdict, *entry) {
	cursor, earlier, outsider := h.cursor(), h.find(f), h.outsiderOf(f, now)
	if steps, known := h.placeInLaps(f, arrived); known && earlier == nil && outsider == nil {
		return verdictAt(steps), nil
	}
	if cursor != nil && h.follows(f, earlier != nil || outsider != nil || h.isSuspect(f, arrived, now)) {
		if earlier != nil {
			return h.judgeKnownBytes(earlier, arrived)
		}
		return next, nil
	}
	if v, atWrap := h.judgeAtWrap(f, arrived); atWrap && earlier == nil {
		return v, nil
	} else if atWrap && v == next && h.hasWrappedFrom(cursor.File.Number) {
		return h.judgeKnownBytes(earlier, arrived)
	}
	switch {
	case earlier != nil && !h.isReplay(earlier, arrived, now):
		return repeat, earlier
	case outsider != nil && h.keepsOut(outsider, arrived, now) && !h.mayBeOwn(f, outsider, arrived):
		return ousted, nil
	case earlier == nil && (h.hasSkipped(f, arrived, now) || h.endedWithout(f)):
		return skipped, nil
	case cursor != nil && h.mayFollowLater(f, arrived):
		return later, nil
	case h.mayBeLateFirst(f, arrived):
		return stranger, nil // Only whether the cursor moves on tells it from a restart.
	case f.Number == 0 && !h.isVariant(f, arrived), !h.knows(f.Sender):
		return start, nil
	}
	return stranger, nil
}

// isSuspect reports whether there is cause to think that a file is not from the sender on air.
func (h *history) isSuspect(f *playlist.UploadFile, arrived, now time.Time) bool {
	mayBeRestart := f.Number <= 1 && len(h.run()) > 1
	hasRival := now.Sub(h.contested) < playview.OffAir
	cursor := &h.cursor().File
	wentBack := f.Begin.Sub(cursor.Begin) < -tolerance(cursor) // Once numbers have wrapped, a file that was passed over has the next one again.
	return mayBeRestart || hasRival || h.overdue(arrived) || wentBack && h.hasSkipped(f, arrived, now)
}

func (h *history) keepsOut(o *outsider, arrived, now time.Time) bool {
	return o.ordered || o.replaced && h.sending(now) || !h.overdue(arrived)
}

// mayBeOwn reports whether a file that fits an outsider may be from the sender on air even so, as when that is the same encoder after a restart.
func (h *history) mayBeOwn(f *playlist.UploadFile, o *outsider, arrived time.Time) bool {
	cursor := h.cursor()
	if cursor == nil {
		return false
	}
	fitsOutsiderBetter := o.distance(f) < f.Begin.Sub(cursor.File.End).Abs()
	if fitsOutsiderBetter && o.stillSends(arrived) {
		return false
	}
	if h.mayFollowLater(f, arrived) {
		inRealTime := f.End.Sub(cursor.File.End) <= arrived.Sub(h.heard)+dueSlack
		return inRealTime || h.isClose(f)
	}
	return h.hasSkipped(f, arrived, arrived) && comesAfter(f, &cursor.File)
}

// stillSends reports whether an outsider has sent a file since it lost the channel, or has one due.
func (o *outsider) stillSends(now time.Time) bool {
	return o.last != o.from || now.Sub(o.heard) < length(&o.last)+dueSlack
}

// habit returns the signs by which the cursor's sender's files follow each other, as the last pair showed that had none missing between them.
func (h *history) habit() signs {
	run := h.run()
	for i := len(run) - 1; i > 0; i-- {
		if found := signsOf(&run[i-1].File, &run[i].File); found.hasOrder() {
			return found | samePattern
		}
	}
	return sameAddress | nextNumber | adjoiningClock
}

// follows reports whether a file is the cursor's next. A suspect one must have every sign that its sender's files have had.
func (h *history) follows(f *playlist.UploadFile, suspect bool) bool {
	cursor := &h.cursor().File
	if f.Number == cursor.Number && f.Stem == cursor.Stem {
		return false
	}
	found := signsOf(cursor, f)
	asUsual := found.has(h.habit()) && found.hasOrder()
	plausible := found.has(sameAddress|nextNumber) || found.has(samePattern|nextNumber|adjoiningClock)
	return asUsual || plausible && !suspect
}

// mayFollowLater reports whether a file would follow the cursor, but for some that are missing.
func (h *history) mayFollowLater(f *playlist.UploadFile, arrived time.Time) bool {
	cursor := &h.cursor().File
	found, address := signsOf(cursor, f), h.habit()&sameAddress
	if len(h.run()) == 1 {
		address &^= sameStem // One file does not show whether its sender's names have dates.
	}
	return found.has(address) && (found.has(nextNumber) && h.sending(arrived) || comesAfter(cursor, f))
}

// isClose reports whether a later file may just have overtaken a few.
func (h *history) isClose(f *playlist.UploadFile) bool {
	return f.Number <= h.cursor().File.Number+1+maxOvertaken
}

// isVariant reports whether a first file came together with the broadcast's own, under another name.
func (h *history) isVariant(f *playlist.UploadFile, arrived time.Time) bool {
	run := h.run()
	return h.onAir && len(run) > 0 && run[0].File.Number == 0 && run[0].File.Stem != f.Stem && arrived.Sub(run[0].arrived) < dueSlack
}

// isReplay reports whether a file that was taken before now begins its film again.
func (h *history) isReplay(e *entry, arrived, now time.Time) bool {
	if !e.wasListed() && e.File.Number > 1 && h.sending(now) {
		return false // A sender that came in mid-stream may well retry a first file that failed.
	}
	if !e.First && e.File.Number != 0 {
		return false
	}
	followers, followed := 0, time.Duration(0)
	for _, other := range h.entries[slices.Index(h.entries, e)+1:] {
		if !other.arrived.After(arrived) {
			followers, followed = followers+1, followed+length(&other.File)
		}
	}
	return !h.onAir || followers >= replayFiles && followed >= replayLength || arrived.Sub(e.arrived) >= retryWithin
}

// hasSkipped reports whether the newest broadcast has gone on without a file of its own sender.
func (h *history) hasSkipped(f *playlist.UploadFile, arrived, now time.Time) bool {
	run := h.run()
	for i := len(run) - 1; i > 0; i-- {
		before, after := &run[i-1].File, &run[i].File
		if liesBetween(before, f, after) {
			return after.Number <= before.Number+maxLost || h.sending(now)
		}
		if after.Number < before.Number && resetsClock(before, after) {
			return false // Nothing tells the numbers before this wrap from those after it.
		}
	}
	if !h.sending(now) || !h.precedesRun(f) {
		return false
	}
	if f.Number > 1 {
		return true
	}
	// An encoder that restarts counts from 0 or 1. But it does not do so a moment after its only file, and its old numbers do not go on.
	justOvertaken := len(run) == 1 && arrived.Sub(run[0].arrived) < dueSlack
	return h.mayBeLateFirst(f, arrived) && (hasID(f) || justOvertaken || h.moved.After(arrived))
}

// endedWithout reports whether a file is one of those that its closing playlist has made gaps of.
func (h *history) endedWithout(f *playlist.UploadFile) bool {
	if h.unsent == 0 {
		return false
	}
	last := &h.entries[len(h.entries)-1].File
	byNumber := f.Number > last.Number && f.Number-last.Number <= h.unsent
	byTime := !resetsClock(last, f) && f.Begin.Sub(last.End) <= time.Duration(h.unsent-1)*length(last)+near
	return (byNumber || byTime) && comesAfter(last, f)
}

// precedesRun reports whether a file looks like one that the sender on air made before the oldest that is remembered.
func (h *history) precedesRun(f *playlist.UploadFile) bool {
	run := h.run()
	if len(run) == 0 {
		return false
	}
	oldest, cursor := &run[0].File, &run[len(run)-1].File
	if resetsClock(f, oldest) && !comesAfter(f, oldest) {
		return false // Only its number speaks, and that is far lower, as a clock's is at midnight.
	}
	return f.Number < oldest.Number && signsOf(oldest, f).has(samePattern|sameHost) && !comesAfter(cursor, f)
}

// mayBeLateFirst reports whether a file 0 or 1 would fit before a broadcast that has just begun without it.
func (h *history) mayBeLateFirst(f *playlist.UploadFile, arrived time.Time) bool {
	run := h.run()
	if f.Number > 1 || !h.onAir || len(run) == 0 || arrived.Sub(run[0].arrived) >= retryWithin {
		return false
	}
	first := &run[0].File
	return f.Number < first.Number && first.Number <= maxLost && comesAfter(f, first) && !resetsClock(f, first)
}

// overdue reports whether the sender on air, if any, is late with its next file or segment.
func (h *history) overdue(now time.Time) bool {
	pace := h.pace()
	return !h.onAir || now.Sub(h.heard) >= min(pace+max(pace/2, dueSlack), maxDue)
}

// outrun reports whether the sender on air has gone on without a file that waits, which shows that to be another's.
func (h *history) outrun(f *playlist.UploadFile, v verdict, arrived, now time.Time) bool {
	if v == later && (h.isClose(f) || h.isSurelyOwn(f, arrived)) && h.outsiderOf(f, now) == nil {
		return false
	}
	if cursor := h.cursor(); cursor != nil && cursor.inherited {
		return false // The group's clock stands still in an outage, so that file may be much older than it seems.
	}
	return h.onAir && h.heard.Sub(arrived) > dueSlack
}

// wasListed is true too of a file that is on its way.
func (e *entry) wasListed() bool { return e.Listed > 0 || e.answer != nil && !e.answer.failed() }
