package ownlink

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file gives viewers' media the bandwidth that broadcasts leave. A broadcast that is late stalls all of its viewers,
// at every gateway, while a viewer who waits here can be served by another.

const (
	// An answer under smallAnswer is a playlist or a proof. Holding it back would save nothing.
	smallAnswer = 8 << 10
	// Once the link has room, the allowance doubles in doublesIn until it is half of what filled the link.
	// From there it rises each second by the share slowRise, or by leastRise if that is more.
	doublesIn, slowRise, leastRise = 300 * time.Millisecond, 0.2, 128 << 10
	// leastAllowance is in bytes a second.
	leastAllowance = 64 << 10
	// A viewer is refused rather than held for over longestHold. Our player and the shipped cache have gone elsewhere by then.
	longestHold = time.Second
	// burst is how much of an allowance that was not used can be used later.
	burst = 100 * time.Millisecond
)

// ErrFull refuses a viewer whose media would wait too long.
var ErrFull = errors.New("this gateway's link is full")

// An allowance paces viewers' media. Its zero value has no limit.
type allowance struct {
	mu sync.Mutex
	// limit is in bytes a second, or 0 for none. free is when all that has been let through will have used it up.
	limit float64
	free  time.Time
	// safe is half of the rate at which the link filled.
	safe float64
	// sent counts the bytes since the last adjustment, and rate is their mean over about a second.
	sent int
	rate float64
}

func (a *allowance) await(ctx context.Context, bytes int) error {
	if bytes < smallAnswer {
		return nil
	}
	wait, ok := a.reserve(time.Now(), bytes)
	if !ok || wait > 0 && !pace.Sleep(ctx, wait) {
		return ErrFull
	}
	return nil
}

// reserve lets an answer of any size go once those before it are paid for.
func (a *allowance) reserve(now time.Time, bytes int) (wait time.Duration, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.limit > 0 {
		if wait = max(a.free.Sub(now), -burst); wait > longestHold {
			return 0, false
		}
		a.free = now.Add(wait + time.Duration(float64(bytes)/a.limit*float64(time.Second)))
	}
	a.sent += bytes
	return wait, true
}

// measure ends a stretch of time, which must be under a second.
func (a *allowance) measure(elapsed time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.rate, a.sent = a.rate*(1-elapsed.Seconds())+float64(a.sent), 0
}

// cut takes how many cuts have failed to clear the link. Each is twice as deep as the last, so that a flood of any size is cut within a second.
func (a *allowance) cut(earlier int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.limit == 0 || a.limit > a.rate {
		a.limit = a.rate
	}
	if a.limit = max(math.Ldexp(a.limit, -1-earlier), leastAllowance); earlier == 0 {
		a.safe = a.limit
	}
}

// holdsBack reports whether a viewer who came now would wait.
func (a *allowance) holdsBack(now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.free.After(now)
}

// mayBeCut reports whether viewers have more than the least.
func (a *allowance) mayBeCut() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.limit > leastAllowance
}

// raise goes past what is safe only while viewers use the allowance, since nothing else shows that the link has the room.
func (a *allowance) raise(elapsed time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.limit == 0 {
		return
	}
	was, owed := a.limit, time.Until(a.free)
	if a.limit < a.safe {
		a.limit = min(a.limit*math.Exp2(float64(elapsed)/float64(doublesIn)), a.safe)
	} else if 2*a.rate > a.limit || owed > 0 {
		a.limit += max(slowRise*a.limit, leastRise) * elapsed.Seconds()
	}
	if owed > 0 { // What was let through is paid for at the new rate. At the least, one large segment would take 20 s.
		a.free = time.Now().Add(time.Duration(float64(owed) * was / a.limit))
	}
}

func (a *allowance) lift() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.limit, a.safe, a.free = 0, 0, time.Time{}
}
