package upload

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file says how far a later file is from the cursor, in files and in time. It does no I/O and reads no clock.

// countsFiles reports whether the sender on air mostly numbers its files one by one, as one that names them by a clock does not.
func (h *history) countsFiles() bool { return h.votesForCounting() > 0 }

// votesForCounting returns how many more of the broadcast's steps fit a count of files than do not. A wrap has no vote.
func (h *history) votesForCounting() (votes int) {
	run := h.run()
	for i := 1; i < len(run); i++ {
		before, e := run[i-1], run[i]
		if fitsACount(before, &e.File, e.arrived) {
			votes++
		} else if e.File.Number > before.File.Number {
			votes--
		}
	}
	return votes
}

// fitsACount reports whether a file has the next number, or came just when it would have if each number between were a file.
func fitsACount(before *entry, f *playlist.UploadFile, arrived time.Time) bool {
	last := &before.File
	if f.Number <= last.Number+1 {
		return f.Number > last.Number
	}
	late := arrived.Sub(before.arrived) - time.Duration(min(f.Number-last.Number, 1<<20))*length(f)
	return late >= -tolerance(f) && (late <= tolerance(f) || before.beginsACount())
}

// beginsACount reports whether a file is a broadcast's first, and named as a clock's first seldom is.
func (e *entry) beginsACount() bool {
	return e.First && e.File.Number <= 1 && e.File.Stem == e.File.Pattern
}

// mayBeAClock reports whether the numbers, up to a later file's, have kept up with the seconds of their media.
func (h *history) mayBeAClock(f *playlist.UploadFile) bool {
	run := h.run()
	cursor, media := &run[len(run)-1].File, time.Duration(0)
	for _, e := range run[:len(run)-1] {
		media += length(&e.File)
	}
	return namedSeconds(&run[0].File, cursor) > media-time.Second && namedSeconds(cursor, f) < length(cursor)+time.Second+near
}

// missing returns how many files lie between the cursor and a later one, and need a gap.
func (h *history) missing(f *playlist.UploadFile, arrived time.Time) int {
	count := h.missingAfter(h.cursor(), f, arrived)
	if steps, _ := h.placeInLaps(f, arrived); steps > 0 {
		count = steps - 1
	}
	if h.waived != nil {
		return min(count, h.missingAfter(h.waived, f, arrived))
	}
	if count == 0 && h.cursor().needsGapBefore(f, arrived) {
		return 1
	}
	return count
}

// brokeOff reports whether only the start of a file has positions.
func (e *entry) brokeOff() bool { return e.isUnfinished() || e.File.Hash == 0 }

// lacksGap reports whether a file broke off, and no position of its will show that.
func (e *entry) lacksGap() bool { return e.brokeOff() && !e.Pending && !e.Gap }

// needsGapBefore reports whether the rest of a file is missing when the next comes, and has no position.
func (e *entry) needsGapBefore(next *playlist.UploadFile, arrived time.Time) bool {
	switch {
	case !e.brokeOff():
		return false
	case e.lacksGap():
		return true
	case resetsClock(&e.File, next):
		unheard := arrived.Sub(e.arrived) - length(next)
		if length(next)-time.Duration(e.Placed.Ms)*time.Millisecond <= shortestFile {
			unheard -= deadlines.SegmentLength // Its positions hold a whole file, and the last was taken at its first frame.
		}
		return unheard > near
	}
	return next.Begin.Sub(e.File.Begin)-time.Duration(e.Placed.Ms)*time.Millisecond > shortestFile
}

// missingAfter returns how many files lie between two: as many as their numbers show, if time shows a hole too.
func (h *history) missingAfter(before *entry, f *playlist.UploadFile, arrived time.Time) int {
	last, silence := &before.File, max(arrived.Sub(before.arrived), 0)
	each, hole, resets := max(length(last), length(f), shortestFile), f.Begin.Sub(last.End), resetsClock(last, f)
	if resets {
		hole = silence - length(f)
	} else if before.brokeOff() { // Its positions may reach past what the record has of it.
		hole = min(hole, f.Begin.Sub(last.Begin)-time.Duration(before.Placed.Ms)*time.Millisecond)
	}
	byTime, number := uint64(max(hole+each/2, 0)/each), numberAfter(last, f)
	count := min(number-last.Number-1, byTime)
	fits := fitsACount(before, f, arrived)
	counted := fits && h.votesForCounting() >= 0 || h.countsFiles() && (!resets || !h.mayBeAClock(f))
	switch {
	case !resets && hole <= tolerance(last):
		return 0
	case resets && number <= last.Number:
		count = h.missingAtWrap(before, f, arrived)
	case number <= last.Number:
		count = byTime
	case counted && (!resets || number-last.Number-1 <= uint64(h.lateness(arrived)/each)+maxOvertaken):
		count = number - last.Number - 1
	case resets: // Its numbers may be a clock's seconds, and the file only late.
		count = min(count, uint64(max(namedSeconds(last, f)-each/2, 0)/each))
	}
	if (hole-hole.Round(each)).Abs() <= tolerance(f) && tookTime(hole, silence) {
		count = h.withWholeLaps(count, byTime)
	}
	// A sender whose numbers and timestamps have both jumped cannot have lost more than it had the time to send.
	return int(min(count, uint64(silence/each)+playlist.RememberedUploads))
}

// namedSeconds returns the least time that can lie between two files that are named by a clock. That may be written as HHMMSS.
func namedSeconds(last, f *playlist.UploadFile) time.Duration {
	const day = 24 * 60 * 60
	passed := numberAfter(last, f) - last.Number
	from, isTime := secondOfDay(last.Number)
	if to, isTimeToo := secondOfDay(f.Number); isTime && isTimeToo {
		passed = min(passed, (to+day-from)%day)
	}
	return time.Duration(min(passed, day)) * time.Second
}

func secondOfDay(hhmmss uint64) (second uint64, isTime bool) {
	hours, minutes, seconds := hhmmss/10_000%100, hhmmss/100%100, hhmmss%100
	return (hours*60+minutes)*60 + seconds, hours < 24 && minutes < 60 && seconds < 60
}

// lateness returns how much of the time up to an arrival the broadcast's files do not fill.
func (h *history) lateness(arrived time.Time) (late time.Duration) {
	var media time.Duration
	for _, e := range slices.Backward(h.run()) {
		media += length(&e.File)
		late = max(late, arrived.Sub(e.arrived)-media)
	}
	return late
}

// gapsAtEnd returns how many a broadcast needs, whose closing playlist names these last files.
func (h *history) gapsAtEnd(named []playlist.UploadFile) int {
	if cursor := h.cursor(); cursor != nil && cursor.lacksGap() {
		return max(h.missingAtEnd(named), 1)
	}
	return h.missingAtEnd(named)
}

// missingAtEnd returns how many files follow the cursor, up to the last that a closing playlist names. That may no longer name the cursor.
func (h *history) missingAtEnd(named []playlist.UploadFile) int {
	cursor := h.cursor()
	if cursor == nil || len(named) == 0 {
		return 0
	}
	for i, f := range slices.Backward(named) {
		if signsOf(&cursor.File, &f).has(sameAddress) && f.Number == cursor.File.Number {
			return len(named) - 1 - i
		}
	}
	last := &named[len(named)-1]
	if !h.countsFiles() && !cursor.beginsACount() || !signsOf(&cursor.File, last).has(sameAddress) {
		return 0
	}
	count := last.Number - cursor.File.Number
	if last.Number < cursor.File.Number {
		count += h.highestNumber() + 1
	}
	return int(min(count, playlist.RememberedUploads))
}

// madeAfter returns how long after an earlier file one of the same sender ends, in real time.
func madeAfter(earlier, f *playlist.UploadFile) time.Duration {
	if !resetsClock(earlier, f) {
		return f.End.Sub(earlier.End)
	}
	files := max(numberAfter(earlier, f), earlier.Number+1) - earlier.Number
	return time.Duration(min(files, playlist.RememberedUploads)) * length(f)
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
