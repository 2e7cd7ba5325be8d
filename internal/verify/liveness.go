package verify

import (
	"fmt"
	"time"
)

// liveWithin covers a segment's length, the 6 s in which it is listed, a cache, and clocks that are a few seconds apart.
const liveWithin = 30 * time.Second

// Liveness says how a channel's signed times stand to this machine's clock.
type Liveness string

// The kinds of liveness.
const (
	Live Liveness = "live"
	// Old is a replay or a delay, unless a clock is wrong.
	Old Liveness = "old"
	// Future shows that the signer's clock or this machine's is wrong.
	Future Liveness = "future"
	// Untimed is for proofs of version 1.
	Untimed Liveness = "untimed"
)

// judge takes each rendition's newest segment, and reports the one that is furthest from now. A cache could replay just one.
func (r *Report) judge() {
	var age time.Duration
	for _, rendition := range r.Renditions {
		newest := rendition.Segments[len(rendition.Segments)-1]
		if newest.Time.IsZero() {
			r.Liveness = Untimed
			return
		}
		if own := newest.checked.Sub(newest.Time); own.Abs() > age.Abs() {
			age = own
		}
	}
	switch r.Liveness, r.AgeSeconds = Live, new(age.Round(time.Millisecond).Seconds()); {
	case age > liveWithin:
		r.Liveness = Old
	case age < -liveWithin:
		r.Liveness = Future
	}
}

// Verdict says in a sentence whether the channel is live. It is for a report without an error.
func (r Report) Verdict() string {
	if r.AgeSeconds == nil {
		return "Not known to be live: its sender signs no time."
	}
	age := time.Duration(*r.AgeSeconds * float64(time.Second)).Round(100 * time.Millisecond)
	switch r.Liveness {
	case Old:
		return fmt.Sprintf("Not live: the newest segment was captured %v ago. It is a replay or is delayed, or its signer's clock or this machine's is wrong.", age)
	case Future:
		return fmt.Sprintf("Not known to be live: the newest segment is dated %v from now, so its signer's clock or this machine's is wrong.", -age)
	default:
		return fmt.Sprintf("Live: the newest segment was captured %v ago.", max(age, 0))
	}
}
