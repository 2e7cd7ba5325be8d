package upload

import (
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file compares two files. A sender has no connection, so without an id this is all that tells it from another.

const (
	// near is how far a file's timestamps may be from adjoining the last one's.
	near = 500 * time.Millisecond
	// A file that is missing may have been as long as keyframes may be apart.
	shortestFile, longestFile = 100 * time.Millisecond, 10 * time.Second
	// After numbers have wrapped, they do not show how many files are missing. Up to longestWrapSkip of media may be.
	longestWrapSkip = 30 * time.Second
)

// signs are the ways in which a file follows another.
type signs uint8

const (
	sameStem signs = 1 << iota
	samePattern
	sameHost
	// nextNumber is one more, or the 0 or 1 of a wrap.
	nextNumber
	adjoiningClock
	adjoiningCounters

	sameAddress = sameStem | samePattern | sameHost
)

func (s signs) has(all signs) bool { return s&all == all }

// hasOrder reports whether a number or a timestamp puts the second file right after the first.
func (s signs) hasOrder() bool { return s&(nextNumber|adjoiningClock) != 0 }

// signsOf returns none for the files of two stream keys or ids.
func signsOf(last, f *playlist.UploadFile) (found signs) {
	if f.Sender != last.Sender {
		return 0
	}
	adjoins := f.Begin.Sub(last.End).Abs() <= tolerance(last)
	for sign, holds := range map[signs]bool{
		sameStem:          f.Stem == last.Stem || beginsNextMinute(last, f),
		samePattern:       f.Pattern == last.Pattern,
		sameHost:          f.Host == last.Host,
		nextNumber:        f.Number == last.Number+1 || adjoins && f.Number <= 1 && f.Number < last.Number,
		adjoiningClock:    adjoins,
		adjoiningCounters: f.Counters == last.NextCounters,
	} {
		if holds {
			found |= sign
		}
	}
	return found
}

// beginsNextMinute reports whether two names end in the seconds of a clock, whose minute has changed between them.
func beginsNextMinute(last, f *playlist.UploadFile) bool {
	if !sameSeries(last, f) || f.Stem == last.Stem || f.Number >= last.Number || last.Number >= 60 {
		return false
	}
	passed := time.Duration(60+f.Number-last.Number) * time.Second
	fits := func(media time.Duration) bool { return (passed - media).Abs() <= time.Second+near }
	if !resetsClock(last, f) {
		return fits(f.Begin.Sub(last.Begin))
	}
	return fits(length(last)) || hasID(f) && f.Number > 1 && passed <= longestWrapSkip
}

// numberAfter returns a file's number as it would be if the last one's minute had gone on.
func numberAfter(last, f *playlist.UploadFile) uint64 {
	if beginsNextMinute(last, f) {
		return 60 + f.Number
	}
	return f.Number
}

func hasID(f *playlist.UploadFile) bool { return f.Host == 0 }

func length(f *playlist.UploadFile) time.Duration { return max(f.End.Sub(f.Begin), 0) }

// tolerance is near, or less after a file so short that another like it would fit.
func tolerance(f *playlist.UploadFile) time.Duration { return min(near, length(f)/2) }

// sameSeries reports whether two files have one sender's id, and names that differ only in their digits.
func sameSeries(a, b *playlist.UploadFile) bool {
	return a.Sender == b.Sender && a.Pattern == b.Pattern
}

// sameFile reports whether two uploads have the same name and bytes, as far as those are known.
func sameFile(a, b *playlist.UploadFile) bool {
	named := a.Sender == b.Sender && a.Stem == b.Stem || a.Sender == 0 // A record from before an upgrade has no name.
	return named && a.Number == b.Number && a.Opening == b.Opening && (a.Hash == b.Hash || a.Hash == 0 || b.Hash == 0)
}

// resetsClock reports whether two files begin at one timestamp, as all do under ffmpeg's -reset_timestamps.
func resetsClock(a, b *playlist.UploadFile) bool { return b.Begin.Sub(a.Begin).Abs() <= tolerance(a) }

// comesAfter reports whether the sender of one file may have made another later, with any number of files between them.
func comesAfter(last, f *playlist.UploadFile) bool {
	if found := signsOf(last, f); !found.has(samePattern|sameHost) && !found.has(samePattern|adjoiningClock) {
		return false
	}
	gap, number := f.Begin.Sub(last.End), numberAfter(last, f)
	if number <= last.Number {
		return gap >= -tolerance(last) && gap <= longestWrapSkip
	}
	missing := time.Duration(min(number-last.Number-1, 1<<20))
	least, most := max(missing-maxLost, 0)*shortestFile-tolerance(last), near+missing*max(longestFile, length(last))
	if last.Hash == 0 {
		most += longestFile // Its end is not known.
	}
	fewMissing := missing <= playlist.RememberedUploads || namedSeconds(last, f) <= longestWrapSkip
	return resetsClock(last, f) && fewMissing || gap.Abs() <= tolerance(last) || least <= gap && gap <= most
}

// liesBetween reports whether a file fits the hole between two that were listed one after the other.
func liesBetween(a, f, b *playlist.UploadFile) bool {
	if !signsOf(a, f).has(samePattern|sameHost) || a.Stem == b.Stem && f.Stem != a.Stem {
		return false
	}
	if a.Number < b.Number {
		return a.Number < f.Number && f.Number < b.Number && (!comesAfter(a, b) || comesAfter(a, f) && comesAfter(f, b))
	}
	return isTimedBetween(a, f, b) // The numbers have wrapped.
}

func isTimedBetween(a, f, b *playlist.UploadFile) bool {
	return f.Begin.Sub(a.End) >= -tolerance(a) && b.Begin.Sub(f.End) >= -tolerance(f)
}
