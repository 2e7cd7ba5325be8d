package upload

import (
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file compares two files by their names and timestamps.

const (
	// near is how far a file's timestamps may be from adjoining the last one's.
	near = 500 * time.Millisecond
	// A file that is missing may have been as long as keyframes may be apart.
	shortestFile, longestFile = 100 * time.Millisecond, 10 * time.Second
	// Timestamps that run on advance by at most clockSlack more than the time that has passed.
	clockSlack = deadlines.Gap
	// A hole in them is at most longestHole. Any longer, and an unrelated encoder's would often fit by chance.
	longestHole = 10 * time.Minute
	// unrelated is the distance of two files that nothing puts in order.
	unrelated = 24 * time.Hour
)

func hasID(f *playlist.UploadFile) bool { return f.Host == 0 }

func length(f *playlist.UploadFile) time.Duration { return max(f.End.Sub(f.Begin), 0) }

// tolerance is near, or less after a file so short that another like it would fit.
func tolerance(f *playlist.UploadFile) time.Duration { return min(near, length(f)/2) }

// sameSeries reports whether two files have one key and id, and names that differ only in their digits.
func sameSeries(a, b *playlist.UploadFile) bool {
	return a.Sender == b.Sender && a.Pattern == b.Pattern
}

// sameStem reports whether two files have one key and id, and names that differ only in their numbers.
func sameStem(a, b *playlist.UploadFile) bool { return a.Sender == b.Sender && a.Stem == b.Stem }

// sameFile reports whether two uploads have the same name and bytes, as far as those are known.
func sameFile(a, b *playlist.UploadFile) bool {
	named := sameStem(a, b) || a.Sender == 0 // A record from before an upgrade has no name.
	return named && a.Number == b.Number && a.Opening == b.Opening && (a.Hash == b.Hash || a.Hash == 0 || b.Hash == 0)
}

// resetsClock reports whether two files begin at one timestamp, as all do under ffmpeg's -reset_timestamps.
func resetsClock(a, b *playlist.UploadFile) bool { return b.Begin.Sub(a.Begin).Abs() <= tolerance(a) }

// hole returns how long after one file's end another begins, by their timestamps.
func hole(last, f *playlist.UploadFile) time.Duration { return f.Begin.Sub(last.End) }

func adjoins(last, f *playlist.UploadFile) bool { return hole(last, f).Abs() <= tolerance(last) }

// numbersBetween returns how many lie between two files' numbers. It reports false unless the second is higher.
func numbersBetween(last, f *playlist.UploadFile) (count int, rose bool) {
	const plenty = 1 << 20 // So many files' time cannot overflow.
	if f.Number <= last.Number {
		return 0, false
	}
	return int(min(f.Number-last.Number-1, plenty)), true
}

// distance returns how far a file is from being the next after another: by timestamps, or by numbers if those are reset.
func distance(last, f *playlist.UploadFile) time.Duration {
	if !resetsClock(last, f) {
		return hole(last, f).Abs()
	}
	if between, rose := numbersBetween(last, f); rose {
		return time.Duration(between) * length(last)
	}
	return unrelated
}

// mayFollow reports whether the sender of one file can have made another within so long, with any files between them lost.
func mayFollow(last, f *playlist.UploadFile, elapsed time.Duration) bool {
	between, rose := numbersBetween(last, f)
	if resetsClock(last, f) {
		return rose && min(between, int(namedSeconds(last, f)/time.Second)) <= playlist.RememberedUploads+int(elapsed/shortestFile)
	}
	longest := min(elapsed+clockSlack, longestHole)
	if rose && between <= playlist.RememberedUploads && f.Number < largestCount { // A count may be of a film that is sent faster than real time.
		longest = max(longest, time.Duration(between)*max(longestFile, length(last)))
	}
	if last.Hash == 0 {
		longest += longestFile // Its end is not known.
	}
	return hole(last, f) >= -tolerance(last) && hole(last, f) <= longest
}

// madeAfter returns how long after an earlier file one of the same sender ends, in real time.
func madeAfter(earlier, f *playlist.UploadFile) time.Duration {
	if !resetsClock(earlier, f) {
		return f.End.Sub(earlier.End)
	}
	between, _ := numbersBetween(earlier, f)
	return time.Duration(min(between+1, playlist.RememberedUploads)) * length(f)
}

// namedSeconds returns the least time that can lie between two files that are named by a clock. That may be written as HHMMSS.
func namedSeconds(last, f *playlist.UploadFile) time.Duration {
	const day = 24 * 60 * 60
	passed := f.Number - last.Number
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
