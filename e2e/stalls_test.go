package e2e

import (
	"sync/atomic"
	"time"
)

// This file tells a host that has stalled from a network that is stuck. A node that was frozen, even for a moment, keeps
// channels away for up to 37 s, and their senders ask again only every 45 s. So a wait's limit counts from the last stall.

const (
	// shortestStall is just under what a gateway takes for a freeze.
	watchEvery, shortestStall = 10 * time.Millisecond, 70 * time.Millisecond
	// longestWait ends a wait on a machine that stalls all the time.
	longestWait = 4 * testTimeout
)

var lastStall atomic.Pointer[time.Time]

// watchForStalls runs until the process ends.
func watchForStalls() {
	for last := time.Now(); ; {
		time.Sleep(watchEvery)
		now := time.Now()
		if now.Sub(last) >= watchEvery+shortestStall {
			lastStall.Store(&now)
		}
		last = now
	}
}

// waitIsOver reports whether a wait has had testTimeout without a stall.
func waitIsOver(began time.Time) bool {
	calm := time.Since(began)
	if stall := lastStall.Load(); stall != nil && calm < longestWait {
		calm = min(calm, time.Since(*stall))
	}
	return calm >= testTimeout
}
