package upload

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file is for a sender whose numbers wrap, and whose files all have the same timestamps. Only when its files come shows
// what is missing at a wrap. Nothing tells a wrap from a restart either, and nothing is lost by going on.

// judgeAtWrap reports false unless a file is that sender's first after a wrap, or was passed over at the last.
func (h *history) judgeAtWrap(f *playlist.UploadFile, arrived time.Time) (_ verdict, atWrap bool) {
	run := h.run()
	if len(run) < 2 || !h.sending(arrived) {
		return 0, false
	}
	before, cursor := run[len(run)-2], run[len(run)-1]
	if !signsOf(&cursor.File, f).has(sameAddress) || !resetsClock(&before.File, &cursor.File) || !resetsClock(&cursor.File, f) {
		return 0, false
	}
	switch missing := h.missingAtWrap(cursor, f, arrived); {
	case h.wasSkippedAtWrap(f, arrived):
		return skipped, true
	case missing > 0 && missing+h.lowestNumber() >= f.Number:
		return later, true
	}
	return next, f.Number <= h.lowestNumber()
}

// filesBetween returns how many files a sender had the time to make between two. punctual says that they just fill that time.
func filesBetween(before *entry, f *playlist.UploadFile, arrived time.Time) (files uint64, punctual bool) {
	each, hole := max(length(&before.File), length(f), shortestFile), arrived.Sub(before.arrived)-length(f)
	filled := max(hole.Round(each), 0)
	return uint64(filled / each), (hole - filled).Abs() <= tolerance(f)
}

// missingAtWrap returns how many files lie between two, if the second's number is no higher.
func (h *history) missingAtWrap(before *entry, f *playlist.UploadFile, arrived time.Time) uint64 {
	if f.Number > before.File.Number || !h.countsFiles() {
		return 0
	}
	highest := max(before.File.Number, h.highestNumber())
	byNumber := highest - before.File.Number + f.Number - min(f.Number, h.lowestNumber())
	byTime, punctual := filesBetween(before, f, arrived)
	if punctual && !h.hasWrappedFrom(highest) && byTime <= byNumber+maxOvertaken {
		return byTime
	}
	return min(byNumber, byTime)
}

func (h *history) highestNumber() (highest uint64) {
	for _, e := range h.run() {
		highest = max(highest, e.File.Number)
	}
	return highest
}

func compareNumbers(a, b *entry) int { return cmp.Compare(a.File.Number, b.File.Number) }

// lowestNumber is 0 or 1.
func (h *history) lowestNumber() uint64 {
	if slices.MinFunc(h.run(), compareNumbers).File.Number == 1 {
		return 1
	}
	return 0
}

// lap returns how many numbers have been seen to be in use.
func (h *history) lap() uint64 { return h.highestNumber() + 1 - h.lowestNumber() }

func (h *history) hasWrapped() bool { return !slices.IsSortedFunc(h.run(), compareNumbers) }

// withWholeLaps returns how many files are missing if time shows more than their numbers do, by whole laps.
func (h *history) withWholeLaps(byNumber, byTime uint64) uint64 {
	if h.hasWrapped() && h.countsFiles() && byTime > byNumber && (byTime-byNumber)%h.lap() == 0 {
		return byTime
	}
	return byNumber
}

// hasWrappedFrom reports whether a lap's first file has come right after this number, so that no higher one is ever used.
func (h *history) hasWrappedFrom(number uint64) bool {
	run := h.run()
	for i := 1; i < len(run); i++ {
		before, after := run[i-1], run[i]
		if files, _ := filesBetween(before, &after.File, after.arrived); files == 0 && before.File.Number == number && after.File.Number == h.lowestNumber() {
			return true
		}
	}
	return false
}

// wasSkippedAtWrap reports whether a file's number was missing at the last wrap, and is not yet due again.
func (h *history) wasSkippedAtWrap(f *playlist.UploadFile, arrived time.Time) bool {
	run, cursor := h.run(), h.cursor()
	for i := len(run) - 1; i > 0; i-- {
		before, after := run[i-1], run[i]
		if after.File.Number > before.File.Number {
			continue
		}
		missing := h.missingAtWrap(before, &after.File, after.arrived)
		numbers := max(before.File.Number+1+missing-after.File.Number, h.lap())
		between := func(e *entry) uint64 { return (f.Number + numbers - 1 - e.File.Number%numbers) % numbers }
		made, _ := filesBetween(cursor, f, arrived)
		return f.Number < h.lowestNumber()+numbers && between(before) < missing && made < between(cursor)
	}
	return false
}
