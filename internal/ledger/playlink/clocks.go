package playlink

import (
	"maps"
	"math"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

const (
	// driftDivisor allows two monotonic clocks to differ in rate by one part in this many.
	driftDivisor = 200
	// clockMemory is how long a silent gateway's clock is kept. Its segments are overdue long before.
	clockMemory = time.Minute
)

// clocks bounds, from above, what each gateway's monotonic clock reads. A delay or a pause
// on either side can only raise a bound, so it never makes a segment look young.
// Times are on this node's monotonic clock.
type clocks struct {
	mu    sync.Mutex
	known map[uint64]timedEcho // the one that gives the lowest bound
	// learned counts the clocks ever added, so that a leader can tell when it knows more.
	learned uint64
}

// A timedEcho also bounds the clock from below: it had read leastMs by leastAt. That may be from another echo, which came back sooner.
type timedEcho struct {
	echo
	leastMs int64
	leastAt time.Duration
}

func (e *timedEcho) least(now time.Duration) int64 {
	since := now - e.leastAt
	return e.leastMs + (since - since.Abs()/driftDivisor).Milliseconds()
}

// bound returns the most that the gateway's clock can read at now.
func (e *echo) bound(now time.Duration) int64 {
	since := now - e.Sent
	const rounding = 2 // Both terms were cut to whole milliseconds.
	return e.Received.Ms + (since + since/driftDivisor).Milliseconds() + rounding
}

// observe takes in an echo. It reports false if the table is full.
func (c *clocks) observe(now time.Duration, e echo) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	best, ok := c.known[e.Received.Clock]
	if !ok {
		maps.DeleteFunc(c.known, func(_ uint64, old timedEcho) bool { return now-old.Sent > clockMemory })
		if len(c.known) >= playlist.MaxReadings {
			return false
		}
		c.learned++
	}
	// An echo that is past the bound means that this node's clock stood still.
	if !ok || e.bound(now) <= best.bound(now) || e.Received.Ms > best.bound(now) || now-best.Sent > clockMemory/2 {
		best.echo = e
	}
	// A lower bound that is past the upper means that the gateway's did.
	if least := best.least(now); !ok || e.Received.Ms >= least || least > e.bound(now) {
		best.leastMs, best.leastAt = e.Received.Ms, now
	}
	c.known[e.Received.Clock] = best
	return true
}

// read returns the least and the most that a gateway's clock can read at some time, or zeros if it is not known.
func (c *clocks) read(clock uint64, at time.Duration) (leastMs, mostMs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.known[clock]
	if !ok {
		return 0, 0
	}
	return e.least(at), e.bound(at)
}

func (c *clocks) knows(clock uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.known[clock]
	return ok
}

func (c *clocks) count() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.learned
}

// stamp fills in a batch's ages, which listings are stale, and its readings if it begins an epoch.
func (c *clocks) stamp(now time.Duration, b *pb.Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.Begins {
		for id, e := range c.known {
			b.Readings = append(b.Readings, &pb.Reading{Clock: id, Ms: e.bound(now)})
		}
	}
	for _, cmd := range b.Commands {
		e, known := c.known[cmd.Clock]
		if cmd.AgeMs = math.MaxUint32; known {
			cmd.AgeMs = uint32(min(max(e.bound(now)-cmd.ClockMs, 0), math.MaxUint32))
		}
		if decide := cmd.GetDecide(); decide != nil {
			decide.Stale = known && decide.Expires != 0 && e.least(now) > decide.Expires
		} else if add := cmd.GetAddPart(); add != nil {
			add.Stale = known && e.least(now) > add.Expires
		}
	}
}
