package upload

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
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
)

// A verdict says what a file is.
type verdict uint8

const (
	// next follows the cursor, and is listed.
	next verdict = iota
	// unordered is listed as it comes, because its sender wraps its numbers and resets its timestamps.
	unordered
	// later comes after some that are missing, or may not be the true next. It is listed once the cursor's next is overdue.
	later
	// repeat was taken before, and gets that answer.
	repeat
	// skipped was passed by the cursor, and gets 410.
	skipped
	// ousted is from an outsider, and gets 409.
	ousted
	// start has the number 0 or a new id, and takes the channel.
	start
	// stranger is any other. It takes the channel once the cursor's next file is overdue, and gets 409 if that comes.
	stranger
)

// joins reports whether a file goes on with the broadcast that is on air.
func (v verdict) joins() bool { return v == next || v == unordered || v == later }

// judge also returns the entry that a repeat repeats.
func (h *history) judge(f *playlist.UploadFile, arrived, now time.Time) (verdict, *entry) {
	v, o := h.place(f, now), h.outsiderOf(f, arrived, now)
	earlier := h.find(f)
	if earlier != nil {
		if v, isNew := h.judgeKnownBytes(f, v, earlier, arrived); isNew {
			return v, nil
		} else if !h.isReplay(earlier, arrived, now) {
			return repeat, earlier
		}
		v = stranger
	}
	if o != nil && h.keepsOut(o, f, arrived, now) && h.isLikelierFrom(o, f, v, arrived) {
		return ousted, nil
	}
	if v == stranger && earlier == nil {
		v = h.placeLoosely(f, arrived, now)
	}
	switch {
	case v == next && h.needsProof(f, o, now):
		return later, nil
	case v != stranger, h.mayBeLateFirst(f, arrived): // Only whether the cursor moves on tells a late first file from a restart.
		return v, nil
	case f.Number == 0 && !h.isVariant(f, arrived), !h.knows(f.Sender):
		return start, nil
	}
	return stranger, nil
}

// place says how a file fits the newest broadcast. It is a stranger if it does not.
func (h *history) place(f *playlist.UploadFile, now time.Time) verdict {
	run := h.run()
	if len(run) == 0 {
		return stranger
	}
	switch v := run.place(f, now); {
	case !h.onAir && h.endedWithout(f):
		return skipped
	case !h.onAir && v != skipped:
		return stranger
	case v == unordered && !run.hasWrapped() && !h.sending(now), v == unordered && f.Host != run.last().File.Host && (f.Number == 0 || !run.hasWrapped()):
		return stranger // It may be another encoder's. A new broadcast keeps the two apart, and loses nothing if it is not.
	default:
		return v
	}
}

// placeLoosely is for a file that fits neither the broadcast nor an outsider. Its sender's timestamps may have leapt, or it may be older than all that were taken.
func (h *history) placeLoosely(f *playlist.UploadFile, arrived, now time.Time) verdict {
	cursor := h.cursor()
	if cursor == nil || !h.sending(now) || !sameSeries(&cursor.File, f) {
		return stranger
	}
	run := h.run()
	if f.Number > 1 && f.Number == cursor.File.Number && resetsClock(&cursor.File, f) {
		return ousted // A second encoder is in step with the first. It has not restarted, or its number would be lower.
	}
	if f.Number > 1 && h.precedesRun(f) {
		return skipped
	}
	// An encoder that restarts counts from 0 or 1. But it does not do so a moment after its only file, and its old numbers do not go on.
	justOvertaken := len(run) == 1 && arrived.Sub(cursor.arrived) < dueSlack
	if h.mayBeLateFirst(f, arrived) && (hasID(f) || justOvertaken || h.moved.After(arrived)) {
		return skipped
	}
	if f.Number == cursor.File.Number+1 {
		return next
	}
	return stranger
}

// precedesRun reports whether the sender on air may have made a file before the oldest that is remembered.
func (h *history) precedesRun(f *playlist.UploadFile) bool {
	oldest := &h.run()[0].File
	if resetsClock(f, oldest) && !sameStem(f, oldest) {
		return false
	}
	return sameSeries(f, oldest) && (f.Number < oldest.Number || h.run().hasWrapped()) && mayFollow(f, oldest, patience)
}

// mayBeLateFirst reports whether a file 0 or 1 would fit before a broadcast that has just begun without it.
func (h *history) mayBeLateFirst(f *playlist.UploadFile, arrived time.Time) bool {
	if f.Number > 1 || h.cursor() == nil {
		return false
	}
	first := h.run()[0]
	return arrived.Sub(first.arrived) < retryWithin && f.Number < first.File.Number && !resetsClock(f, &first.File) && h.precedesRun(f) &&
		hole(f, &first.File) < retryWithin
}

// isLikelierFrom reports whether a file that may be an outsider's should be taken for that one's, given how it fits the broadcast.
// An encoder that has restarted soon passes through its old numbers and timestamps.
func (h *history) isLikelierFrom(o *outsider, f *playlist.UploadFile, fit verdict, arrived time.Time) bool {
	if fit == stranger || !h.onAir {
		return true
	}
	cursor := &h.cursor().File
	switch {
	case sameStem(&o.from, f) && !sameStem(cursor, f) && sameStem(&h.run().beforeLast().File, cursor):
		return true // It is a second variant.
	case fit == next:
		return false
	case o.distance(f) < distance(cursor, f) && o.stillSends(arrived):
		return true
	}
	inRealTime := madeAfter(cursor, f) <= arrived.Sub(h.heard)+dueSlack
	return fit == later && !inRealTime && !h.isClose(f)
}

// needsProof reports whether a file that looks like the next is listed only if no other takes its turn.
// That is so while a second sender is about, if the file goes on less smoothly than the last did.
func (h *history) needsProof(f *playlist.UploadFile, o *outsider, now time.Time) bool {
	if o == nil && now.Sub(h.contested) >= playview.OffAir {
		return false
	}
	run := h.run()
	before, cursor := &run.beforeLast().File, &run.last().File
	return slices.ContainsFunc([]func(a, b *playlist.UploadFile) bool{
		sameStem,
		func(a, b *playlist.UploadFile) bool { return a == b || adjoins(a, b) || resetsClock(a, b) },
		func(a, b *playlist.UploadFile) bool { return a.Host == b.Host },
		func(a, b *playlist.UploadFile) bool { return a != b && a.NextCounters == b.Counters },
	}, func(smooth func(a, b *playlist.UploadFile) bool) bool {
		return smooth(before, cursor) && !smooth(cursor, f)
	})
}

// judgeKnownBytes reports true if a file is new, though its name and bytes were taken before: a picture may stand still, and a film may loop or start again.
func (h *history) judgeKnownBytes(f *playlist.UploadFile, fit verdict, earlier *entry, arrived time.Time) (_ verdict, isNew bool) {
	cursor := h.cursor()
	if earlier == cursor || fit != next && (fit != unordered || !h.run().hasNextNumber(f)) {
		return 0, false
	}
	if earlier.Broadcast != cursor.Broadcast {
		return later, true // It may be that broadcast's retry, so the sender on air gets its time first.
	}
	before := h.entries[max(slices.Index(h.entries, earlier)-1, 0)]
	if hash := cursor.File.Hash; hash != 0 && (hash == earlier.File.Hash || hash == before.File.Hash) {
		return next, true
	}
	punctual := earlier.arrived.Before(cursor.arrived) && (arrived.Sub(cursor.arrived)-length(&earlier.File)).Abs() <= tolerance(&earlier.File)
	return later, punctual && earlier.wasListed() // If it is a retry, the true next file comes meanwhile.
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
	index := slices.Index(h.entries, e)
	if before := h.entries[max(index-1, 0)]; !e.First && (e.File.Number != 0 || before.Broadcast == e.Broadcast && !resetsClock(&before.File, &e.File)) {
		return false // Timestamps that ran on show a 0 to be a wrap.
	}
	followers, followed := 0, time.Duration(0)
	for _, other := range h.entries[index+1:] {
		if !other.arrived.After(arrived) {
			followers, followed = followers+1, followed+length(&other.File)
		}
	}
	return !h.onAir || followers >= replayFiles && followed >= replayLength || arrived.Sub(e.arrived) >= retryWithin
}

// overdue reports whether the sender on air, if any, is late with its next file or segment.
func (h *history) overdue(now time.Time) bool {
	pace := h.pace()
	return !h.onAir || now.Sub(h.heard) >= min(pace+max(pace/2, dueSlack), maxDue)
}

// outrun reports whether the sender on air has gone on without a file that has waited since a time, which shows that to be another's.
func (h *history) outrun(f *playlist.UploadFile, v verdict, arrived, since time.Time) bool {
	if v == later && (h.isClose(f) || h.isSurelyOwn(f, arrived)) && h.outsiderOf(f, arrived, since) == nil {
		return false
	}
	if cursor := h.cursor(); cursor != nil && cursor.inherited {
		return false // The group's clock stands still in an outage, so that file may be much older than it seems.
	}
	return h.onAir && h.heard.Sub(since) > dueSlack
}

// isClose reports whether a later file may just have overtaken a few.
func (h *history) isClose(f *playlist.UploadFile) bool {
	return f.Number <= h.cursor().File.Number+1+maxOvertaken
}

// isSurelyOwn reports whether a later file is from the sender on air, however far the cursor is behind it.
// It is if it has that sender's id, or comes just when that sender would make it.
func (h *history) isSurelyOwn(f *playlist.UploadFile, arrived time.Time) bool {
	return hasID(f) || slices.ContainsFunc(h.run(), func(e *entry) bool {
		return (arrived.Sub(e.arrived) - madeAfter(&e.File, f)).Abs() < tolerance(f)
	})
}

// hasWaitedEnough reports whether a later file must pass the missing ones, though the cursor's next is not overdue.
// Late retries keep the cursor moving, and would keep each punctual file waiting until that is a gap too.
func (h *history) hasWaitedEnough(f *playlist.UploadFile, arrived, now time.Time) bool {
	if now.Sub(arrived) < deadlines.Gap/2 {
		return false
	}
	if h.cursor().inherited && h.isClose(f) {
		return true // The group's clock stands still in an outage, so the cursor may be much older than it seems.
	}
	isDue := slices.ContainsFunc(h.run(), func(e *entry) bool { return now.Sub(e.arrived) >= madeAfter(&e.File, f) })
	return isDue && h.isSurelyOwn(f, arrived)
}

// likelyArrival settles the doubt about a later file's date. One that came in real time was not there before it was due.
func (h *history) likelyArrival(f *file) time.Time {
	cursor := h.cursor()
	late := f.arrival.at.Sub(cursor.arrived) - madeAfter(&cursor.File, &f.described)
	return f.arrival.at.Add(-min(f.arrival.doubt, max(late, 0)))
}
