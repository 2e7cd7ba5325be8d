package pace

import (
	"context"
	"time"
)

const (
	// For each slowAnswer by which answers are late, a caller waits for one usual gap, up to mostGaps.
	slowAnswer = 25 * time.Millisecond
	mostGaps   = 4
)

// A Backoff spaces out calls that can wait while their server is slow, which leaves its CPU to those that cannot.
// Distance does not count, nor does one slow answer alone. Its zero value is ready. See journal/decisions/ledger/polls-back-off.md.
type Backoff struct{ quickest, last time.Duration }

// Gap takes how long a call took, to its answer or its failure, and returns the wait before the next.
func (b *Backoff) Gap(usual, took time.Duration) time.Duration {
	if b.quickest == 0 || took < b.quickest {
		b.quickest = max(took, 1)
	}
	late := min(took, b.last) - b.quickest
	b.last = took
	return time.Duration(float64(usual) * min(max(float64(late)/float64(slowAnswer), 1), mostGaps))
}

// RepeatCall is Repeat with a Backoff. call returns how long it took, or false if it had nothing to send.
func RepeatCall(ctx context.Context, usual time.Duration, call func() (took time.Duration, made bool)) {
	var backoff Backoff
	for gap := usual; Sleep(ctx, After(max(gap-Beat/2, 0), Beat)); {
		gap = usual
		if took, made := call(); made {
			gap = backoff.Gap(usual, took)
		}
	}
}
