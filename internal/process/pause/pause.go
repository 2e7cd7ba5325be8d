// Package pause tells a loop for how long it has not run, so that it blames nobody else for the silence.
//
// Each loop has a clock of its own, since one can be held up while the rest of its process runs.
package pause

import "time"

// A Span is a stretch of time, split into what its clock was awake for and what it slept through.
type Span struct{ Awake, Slept time.Duration }

// Paused reports whether there was a pause in it.
func (s Span) Paused() bool { return s.Slept > 0 }

// Total is its real length.
func (s Span) Total() time.Duration { return s.Awake + s.Slept }

// A Clock stands still while its owner does. It reads no time itself, and is not safe for concurrent use.
type Clock struct {
	longestGap       time.Duration
	tickedAt, wokeAt time.Time
	elapsed          Span
}

// NewClock returns a clock that runs for longestGap after each tick, and then sleeps until the next.
func NewClock(longestGap time.Duration) Clock { return Clock{longestGap: longestGap} }

// Tick says that the owner is running, and returns the time since the last tick. The first returns none.
func (c *Clock) Tick(now time.Time) Span {
	step := c.sinceTick(now)
	if step.Paused() || c.tickedAt.IsZero() {
		c.wokeAt = now
	}
	c.elapsed, c.tickedAt = c.elapsed.plus(step), now
	return step
}

// Elapsed returns the time since the first tick. It shows a pause before the next tick does.
func (c *Clock) Elapsed(now time.Time) Span { return c.elapsed.plus(c.sinceTick(now)) }

// Watched returns how long the owner had run without a pause at its last tick, counting from no earlier than since.
func (c *Clock) Watched(since time.Time) time.Duration {
	return min(c.tickedAt.Sub(since), c.tickedAt.Sub(c.wokeAt))
}

// Interrupt has Watched count from the last tick, as if that had ended a pause.
func (c *Clock) Interrupt() { c.wokeAt = c.tickedAt }

func (c *Clock) sinceTick(now time.Time) Span {
	if c.tickedAt.IsZero() {
		return Span{}
	}
	gap := now.Sub(c.tickedAt)
	return Span{Awake: min(gap, c.longestGap), Slept: max(gap-c.longestGap, 0)}
}

func (s Span) plus(o Span) Span { return Span{s.Awake + o.Awake, s.Slept + o.Slept} }
