// Package pace spaces out the turns of loops that end with a context.
package pace

import (
	"context"
	"time"
)

// Sleep reports whether d passed before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Repeat sleeps for gap and then calls do, until ctx ends. Unlike a ticker, it never brings two
// calls closer than gap, so a pause of the process counts as one turn.
func Repeat(ctx context.Context, gap time.Duration, do func()) {
	for Sleep(ctx, gap) {
		do()
	}
}
