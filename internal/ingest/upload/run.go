package upload

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file says where a file belongs among those of a broadcast, and how many are missing before it. It does no I/O and reads no clock.
//
// Timestamps that run on give the order and the gaps. If they are reset, numbers do, for as long as they rise.
// If they are reset and the numbers wrap too, files are listed as they come, with no gaps.

// A run is the files of one broadcast that are remembered, oldest first. Its methods need at least one.
type run []*entry

func (r run) last() *entry { return r[len(r)-1] }

// beforeLast returns the last if there is no other.
func (r run) beforeLast() *entry { return r[max(len(r)-2, 0)] }

// place returns next, later, unordered or skipped for a file that fits the run, and otherwise stranger.
func (r run) place(f *playlist.UploadFile, now time.Time) verdict {
	last := &r.last().File
	switch {
	case !sameSeries(last, f):
		return stranger
	case r.resetsClocks(f):
		return r.placeByNumber(f, now)
	case adjoins(last, f):
		return next
	case r.hasHoleFor(f):
		return skipped
	case resetsClock(last, f) || !mayFollow(last, f, r.elapsed(now)):
		return stranger
	case r.missingByTime(f, now) > 0:
		return later
	}
	return next
}

// resetsClocks reports whether a file begins at the same timestamp as those before it.
func (r run) resetsClocks(f *playlist.UploadFile) bool {
	return resetsClock(&r.last().File, f) && resetsClock(&r.beforeLast().File, &r.last().File)
}

func (r run) placeByNumber(f *playlist.UploadFile, now time.Time) verdict {
	last := &r.last().File
	switch {
	case f.Number == last.Number && !sameStem(last, f):
		return stranger
	case r.hasWrapped():
		return unordered
	case f.Number > last.Number && r.missingByName(f) == 0:
		return next
	case mayFollow(last, f, r.elapsed(now)):
		return later
	case r.hasSkippedNumber(f):
		return skipped
	case f.Number > last.Number, sameStem(last, f) && (len(r) == 1 || r[0].First && f.Number > 1 && f.Number < r[0].File.Number):
		return stranger // It may be from before the broadcast's first.
	}
	return unordered
}

// hasWrapped reports whether the numbers have ever failed to rise.
func (r run) hasWrapped() bool {
	return r.anyStep(func(before run, e *entry) bool { return e.File.Number <= before.last().File.Number })
}

// anyStep reports whether a test holds for any entry, and the run as it was before that.
func (r run) anyStep(test func(before run, e *entry) bool) bool {
	for i := 1; i < len(r); i++ {
		if test(r[:i], r[i]) {
			return true
		}
	}
	return false
}

// hasHoleFor reports whether a file's timestamps are those of some that were missing. A leap of theirs leaves no hole.
func (r run) hasHoleFor(f *playlist.UploadFile) bool {
	return r.anyStep(func(before run, e *entry) bool {
		last := &before.last().File
		fits := hole(last, f) >= -tolerance(last) && hole(f, &e.File) >= -tolerance(f)
		return fits && before.missingByTime(&e.File, e.arrived.Add(patience)) > 0 // It may have waited so long for its turn.
	})
}

func (r run) hasSkippedNumber(f *playlist.UploadFile) bool {
	return r.anyStep(func(before run, e *entry) bool {
		last := &before.last().File
		return last.Number < f.Number && f.Number < e.File.Number && (sameStem(last, f) || !sameStem(last, &e.File))
	})
}

// hasNextNumber reports whether a file's number is one more than the last, or the lowest after the highest.
func (r run) hasNextNumber(f *playlist.UploadFile) bool {
	last := r.last().File.Number
	isOutside := func(e *entry) bool { return e.File.Number < f.Number || e.File.Number > last }
	return f.Number == last+1 || r.hasWrapped() && !slices.ContainsFunc(r, isOutside)
}

// elapsed returns how long the sender can have been making video since the last file, which may have come late.
func (r run) elapsed(now time.Time) (elapsed time.Duration) {
	var media time.Duration
	for _, e := range slices.Backward(r) {
		elapsed = max(elapsed, now.Sub(e.arrived)-media)
		media += length(&e.File)
	}
	return elapsed
}

// missing returns how many files lie between the run's last and one that has waited for them in vain.
func (r run) missing(f *playlist.UploadFile, arrived, now time.Time) int {
	if !r.resetsClocks(f) {
		return r.missingByTime(f, now)
	}
	if r.hasWrapped() {
		return 0
	}
	last := r.last()
	each := usualLength(&last.File, f)
	if !r.countsFiles() { // A clock's seconds are too coarse to show a missing file by themselves.
		return min(r.missingByName(f), filesIn(arrived.Sub(last.arrived)-length(f), each))
	}
	return min(r.missingByName(f), filesIn(r.elapsed(now), each)+playlist.RememberedUploads)
}

// missingByTime counts the files that would fill the hole in the timestamps. It is 0 if those have leapt.
func (r run) missingByTime(f *playlist.UploadFile, now time.Time) int {
	before := r.last()
	last := &before.File
	empty := hole(last, f)
	if before.brokeOff() { // Its positions may reach past what the record has of it.
		empty = min(empty, f.Begin.Sub(last.Begin)-before.placed())
	}
	if empty <= tolerance(last) || !mayFollow(last, f, r.elapsed(now)) {
		return 0
	}
	byTime := max(filesIn(empty, usualLength(last, f)), 1)
	byNumber, rose := numbersBetween(last, f)
	// Numbers are exact where files differ in length. But a wrap may lie between two, if there was time for all the lower ones.
	switch mayHideWrap := byTime > byNumber && uint64(byTime-byNumber) >= f.Number && empty <= r.elapsed(now)+dueSlack; {
	case !rose || mayHideWrap:
		return byTime
	case !r.countsFiles():
		return min(byNumber, byTime)
	}
	return min(byNumber, int(empty/shortestFile))
}

// missingByName returns the most files that can lie between the last and one with a higher number.
func (r run) missingByName(f *playlist.UploadFile) int {
	last := &r.last().File
	count, _ := numbersBetween(last, f)
	if !r.countsFiles() {
		longest := namedSeconds(last, f) + time.Second - time.Millisecond // Each name may be up to a second early.
		return min(count, max(int(longest/usualLength(last, f))-1, 0))
	}
	return count
}

func (r run) countsFiles() bool {
	return r.beginsACount() || r.countsPastSixty() || !r.mayBeNamedByClock()
}

// countsPastSixty reports whether a step of one has led to a number that is no date, and ends as no time of day does.
// A count shows that within the files that are remembered, once its first is forgotten.
func (r run) countsPastSixty() bool {
	return r.anyStep(func(before run, e *entry) bool {
		n := e.File.Number
		return n == before.last().File.Number+1 && n%100 >= 60 && n < largestCount
	})
}

// mayBeNamedByClock reports whether the numbers have kept up with the seconds of their media.
func (r run) mayBeNamedByClock() bool {
	if len(r) == 1 {
		return !r.beginsACount()
	}
	var media, named time.Duration
	for i, e := range r[1:] {
		if before := &r[i].File; e.File.Number > before.Number {
			media, named = media+length(before), named+namedSeconds(before, &e.File)
		}
	}
	return named > media-time.Second
}

// beginsACount reports whether the broadcast's first file is named as a clock's seldom is, or goes on with an earlier count.
func (r run) beginsACount() bool {
	return r[0].resumesCount || r[0].First && r[0].File.Number <= 1 && r[0].File.Stem == r[0].File.Pattern
}

func usualLength(a, b *playlist.UploadFile) time.Duration {
	return max(length(a), length(b), shortestFile)
}

// filesIn rounds to the nearest.
func filesIn(d, each time.Duration) int { return int(max(d+each/2, 0) / each) }

// missingAtEnd returns how many files follow the run, up to the last that a closing playlist names.
func (r run) missingAtEnd(named []playlist.UploadFile) int {
	cursor := &r.last().File
	for i, f := range slices.Backward(named) {
		if sameStem(cursor, &f) && f.Number == cursor.Number {
			return len(named) - 1 - i
		}
	}
	if len(named) == 0 || !sameStem(cursor, &named[len(named)-1]) {
		return 0
	}
	// The playlist no longer names the cursor.
	switch between, rose := numbersBetween(cursor, &named[len(named)-1]); {
	case rose && r.countsFiles():
		return min(between+1, playlist.RememberedUploads)
	case rose || r.hasWrapped():
		return len(named)
	}
	return 0
}
