package fleet

import (
	"slices"
	"sync"
	"time"
)

// A rhythm is when an attempt's chunks came. A gateway that feeds a second copy could be later with the first, or less even.
type rhythm struct {
	assigned time.Time
	// firstAfter is from the assignment to the first chunk. lags are from there to each chunk, less the media that it reaches.
	firstAfter time.Duration
	lags       []time.Duration
}

func (r *rhythm) note(now time.Time, ms uint32) {
	if len(r.lags) == 0 {
		r.firstAfter = now.Sub(r.assigned)
	}
	r.lags = append(r.lags, now.Sub(r.assigned)-time.Duration(ms)*time.Millisecond)
}

// jitter is how much later than the promptest chunk the average one was.
func (r *rhythm) jitter() (total time.Duration) {
	for _, lag := range r.lags {
		total += lag
	}
	return total/time.Duration(len(r.lags)) - slices.Min(r.lags)
}

// habitWindow is how many of a worker's latest attempts a new one is compared with.
const habitWindow = 32

// A habit is the rhythm that a worker is used to.
type habit struct {
	mu                              sync.Mutex
	firstAfter, jitter, slowestPart []time.Duration
}

// judge reports whether a source began sooner and came more evenly than the median one, and remembers it.
func (h *habit) judge(r *rhythm) bool {
	if len(r.lags) < 2 {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	prompt, even := belowMedian(&h.firstAfter, r.firstAfter), belowMedian(&h.jitter, r.jitter())
	return prompt && even
}

// belowMedian adds x to the latest values.
func belowMedian(latest *[]time.Duration, x time.Duration) bool {
	*latest = append((*latest)[max(len(*latest)+1-habitWindow, 0):], x)
	return x < slices.Sorted(slices.Values(*latest))[len(*latest)/2]
}
