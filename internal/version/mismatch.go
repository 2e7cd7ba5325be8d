package version

import (
	"sync/atomic"
	"time"
)

// A link that finds no common version tries again sooner than this.
const mismatchLasts = 15 * time.Second

type mismatch struct {
	cause error
	at    time.Time
}

var lastMismatch atomic.Pointer[mismatch]

// NoteMismatch says that this process has dialled a node with which it has no version in common.
func NoteMismatch(cause error) { lastMismatch.Store(&mismatch{cause, time.Now()}) }

// Mismatch returns the cause that was last noted, or nil if none was lately.
func Mismatch() error {
	if last := lastMismatch.Load(); last != nil && time.Since(last.at) < mismatchLasts {
		return last.cause
	}
	return nil
}
