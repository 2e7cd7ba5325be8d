package recording

import (
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// LongestWait is how long ledger nodes and gateways keep a listed segment for recorders that are away, and a recorder waits for its gateways.
	LongestWait = 5 * time.Minute
	// handOver is how long a recorder may take to hear of the channels of one that has become absent.
	handOver = 5 * time.Second
)

// Unfetched returns the age up to which some recorder may still need a listed segment.
func Unfetched(recorders []*v1.Recorder) (age time.Duration) {
	for _, r := range recorders {
		// The first call of one that is back may have been written before it paused.
		if r.PresentMs >= uint64(handOver.Milliseconds()) {
			age = max(age, time.Duration(r.UnfetchedMs+r.SilentMs)*time.Millisecond+handOver)
		}
	}
	if age == 0 {
		return LongestWait
	}
	return min(age, LongestWait)
}
