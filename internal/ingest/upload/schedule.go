package upload

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file says how far a later file is from the cursor, in files and in time. It does no I/O and reads no clock.

// countsFiles reports whether the sender on air mostly numbers its files one by one, as one that names them by a clock does not.
func (h *history) countsFiles() bool {
	run, steps := h.run(), 0
	for i := 1; i < len(run); i++ {
		if run[i].File.Number == run[i-1].File.Number+1 {
			steps++
		}
	}
	return 2*steps >= len(run)
}

// missing returns how many files lie between the cursor and a later one: as many as its number shows, if time shows a hole too.
func (h *history) missing(f *playlist.UploadFile, arrived time.Time) int {
	cursor := h.cursor()
	last, silence := &cursor.File, max(arrived.Sub(cursor.arrived), 0)
	each, hole, resets := max(length(last), length(f), shortestFile), f.Begin.Sub(last.End), resetsClock(last, f)
	if resets {
		hole = silence - length(f)
	}
	byTime, number := uint64(max(hole+each/2, 0)/each), numberAfter(last, f)
	count := min(number-last.Number-1, byTime)
	switch {
	case !resets && hole <= tolerance(last), resets && number <= last.Number:
		return 0
	case number <= last.Number:
		count = byTime
	case h.countsFiles():
		count = number - last.Number - 1
	}
	// A sender whose numbers and timestamps have both jumped cannot have lost more than it had the time to send.
	return int(min(count, uint64(silence/each)+playlist.RememberedUploads))
}

// madeAfter returns how long after an earlier file one of the same sender ends, in real time.
func madeAfter(earlier, f *playlist.UploadFile) time.Duration {
	if !resetsClock(earlier, f) {
		return f.End.Sub(earlier.End)
	}
	return time.Duration(min(numberAfter(earlier, f)-earlier.Number, playlist.RememberedUploads)) * length(f)
}

// isSurelyOwn reports whether a later file is from the sender on air, however far the cursor is behind it.
// It is if it has that sender's id, or comes just when that sender would make it.
func (h *history) isSurelyOwn(f *playlist.UploadFile, arrived time.Time) bool {
	return hasID(f) || slices.ContainsFunc(h.run(), func(e *entry) bool {
		return (arrived.Sub(e.arrived) - madeAfter(&e.File, f)).Abs() < tolerance(f)
	})
}

// isDue reports whether the sender on air would have made a file by then, in real time.
func (h *history) isDue(f *playlist.UploadFile, then time.Time) bool {
	return slices.ContainsFunc(h.run(), func(e *entry) bool { return then.Sub(e.arrived) >= madeAfter(&e.File, f) })
}
