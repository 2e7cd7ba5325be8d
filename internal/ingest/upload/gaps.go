package upload

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file says how many gaps a broadcast needs: one for each missing file, and one for the rest of a file that broke off.

// gapsBefore is for a file that is listed after the cursor.
func (h *history) gapsBefore(f *playlist.UploadFile, arrived, now time.Time) int {
	count := h.run().missing(f, arrived, now)
	if h.waived != nil {
		return min(count, append(slices.Clip(h.run()), h.waived).missing(f, arrived, now))
	}
	if count == 0 && h.cursor().needsGapBefore(f, arrived) {
		return 1
	}
	return count
}

// gapsAtEnd is for a broadcast whose closing playlist names these last files.
func (h *history) gapsAtEnd(named []playlist.UploadFile) int {
	switch cursor := h.cursor(); {
	case cursor == nil:
		return 0
	case cursor.lacksGap():
		return max(h.run().missingAtEnd(named), 1)
	}
	return h.run().missingAtEnd(named)
}

// endedWithout reports whether a file is one of those that its closing playlist has made gaps of.
func (h *history) endedWithout(f *playlist.UploadFile) bool {
	if h.unsent == 0 {
		return false
	}
	last := &h.run().last().File
	unsent := time.Duration(h.unsent) * length(last)
	byNumber := f.Number > last.Number && f.Number-last.Number <= h.unsent
	byTime := !resetsClock(last, f) && hole(last, f) <= unsent-length(last)+near
	return (byNumber || byTime) && sameSeries(last, f) && mayFollow(last, f, unsent)
}

// brokeOff reports whether only the start of a file has positions.
func (e *entry) brokeOff() bool { return e.isUnfinished() || e.File.Hash == 0 }

// placed returns how much of a file that broke off has positions.
func (e *entry) placed() time.Duration { return time.Duration(e.Placed.Ms) * time.Millisecond }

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
		if length(next)-e.placed() <= shortestFile {
			unheard -= deadlines.SegmentLength // Its positions hold a whole file, and the last was taken at its first frame.
		}
		return unheard > near
	}
	return next.Begin.Sub(e.File.Begin)-e.placed() > shortestFile
}
