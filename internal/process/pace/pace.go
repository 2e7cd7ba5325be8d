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

// Beat is the step of the grid on which loops take their turns. Waking a process costs more than most turns do, so they share its wakings.
const Beat = 50 * time.Millisecond

// Until returns the time from now to the grid's next multiple of step, which should divide Beat or be a multiple of it.
func Until(step time.Duration) time.Duration { return After(0, step) }

// After returns the time from now to the grid's first multiple of step that is more than least away.
func After(least, step time.Duration) time.Duration {
	return least + step - (time.Duration(time.Now().UnixNano())+least)%step
}

// Repeat sleeps for gap, to the nearest Beat that is ahead, and then calls do, until ctx ends. Unlike a ticker, it never
// hurries to catch up, so a pause of the process counts as one turn.
func Repeat(ctx context.Context, gap time.Duration, do func()) {
	for Sleep(ctx, After(max(gap-Beat/2, 0), Beat)) {
		do()
	}
}

// AfterFunc is time.AfterFunc for a wait that may be over already. On a simulated clock such a timer fires
// as it is made, and two threads that make one at once crash Go's race detector.
func AfterFunc(wait time.Duration, do func()) *time.Timer {
	return time.AfterFunc(max(wait, time.Nanosecond), do)
}
