package fleet

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/worker/turns"
)

// A cpu is a machine's simulated cores. Busy threads share them equally, and none gets more than one.
// It has one timer, set for the next burst that someone waits for, and so costs nothing while idle.
type cpu struct {
	cores int
	turns *turns.Queue

	mu   sync.Mutex
	busy []*thread
	// The threads' progress is up to date as of at.
	at    time.Time
	timer *time.Timer
	// ended has the callbacks that are due, in order. While calling is set, a goroutine is running them.
	ended   []func()
	calling bool
}

// A burst is a piece of work for one thread.
type burst struct {
	cpu time.Duration
	// slowdown, if above 1, stands for other programs that leave the thread only that fraction of its share.
	slowdown float64
	// done is optional. A cpu makes these calls one at a time, so they must not block. They may submit and cancel.
	done func()
}

// A thread runs its bursts one after another.
type thread struct {
	cpu    *cpu
	queue  []burst
	worked time.Duration
	paused bool
}

// alone is the wall time that it takes on a core of its own.
func (b *burst) alone() time.Duration {
	return time.Duration(math.Ceil(float64(b.cpu) * max(1, b.slowdown)))
}

func newCPU(cores int) *cpu {
	c := &cpu{cores: cores, turns: turns.New(float64(cores))}
	c.timer = time.AfterFunc(math.MaxInt64, func() { c.update(func() {}) })
	return c
}

func (c *cpu) newThread() *thread { return &thread{cpu: c} }

// submit queues a burst behind the thread's others.
func (t *thread) submit(b burst) {
	t.cpu.update(func() {
		if t.queue = append(t.queue, b); len(t.queue) == 1 && !t.paused {
			t.cpu.busy = append(t.cpu.busy, t)
		}
	})
}

// cancel drops the bursts that have not ended.
func (t *thread) cancel() {
	t.cpu.update(func() {
		t.queue = nil
		t.cpu.dropIdle()
	})
}

// pause stops some threads, or lets them go on.
func (c *cpu) pause(threads []*thread, paused bool) {
	c.update(func() {
		for _, t := range threads {
			if t.paused && !paused && len(t.queue) > 0 {
				c.busy = append(c.busy, t)
			}
			t.paused = paused
		}
		c.dropIdle()
	})
}

// used returns the CPU time that the thread has had.
func (t *thread) used() (worked time.Duration) {
	t.cpu.update(func() { worked = t.worked })
	return worked
}

// update brings all threads up to the present, makes a change, and sets the timer.
func (c *cpu) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance(time.Now())
	change()
	if wait, awaited := c.untilNextCall(); awaited {
		c.timer.Reset(wait)
	} else {
		c.timer.Stop()
	}
	if len(c.ended) > 0 && !c.calling {
		c.calling = true
		go c.callBack()
	}
}

// advance steps from one burst's end to the next, so that a late timer does not delay the work behind it.
func (c *cpu) advance(now time.Time) {
	for len(c.busy) > 0 {
		next, elapsed := c.untilNextEnd(), now.Sub(c.at)
		step := min(next, elapsed)
		for _, t := range c.busy {
			b := &t.queue[0]
			progress := min(b.cpu, time.Duration(math.Round(float64(step)/c.stretch(b))))
			t.worked += progress
			if b.cpu -= progress; b.cpu == 0 {
				if b.done != nil {
					c.ended = append(c.ended, b.done)
				}
				t.queue = t.queue[1:]
			}
		}
		c.dropIdle()
		if c.at = c.at.Add(step); next > elapsed {
			break
		}
	}
	c.at = now
}

// stretch is the wall time that a running burst now takes for each unit of its CPU time.
func (c *cpu) stretch(b *burst) float64 {
	return max(1, float64(len(c.busy))/float64(c.cores)) * max(1, b.slowdown)
}

func (c *cpu) untilNextEnd() time.Duration {
	next := time.Duration(math.MaxInt64)
	for _, t := range c.busy {
		b := &t.queue[0]
		next = min(next, time.Duration(math.Ceil(float64(b.cpu)*c.stretch(b))))
	}
	return next
}

// untilNextCall is never past the end of a burst that has a callback. Others need no timer, and each wake of a process costs real CPU.
func (c *cpu) untilNextCall() (time.Duration, bool) {
	soonest, awaited := time.Duration(math.MaxInt64), false
	for _, t := range c.busy {
		if slices.ContainsFunc(t.queue, func(b burst) bool { return b.done != nil }) {
			soonest, awaited = min(soonest, t.queue[0].alone()), true
		}
	}
	return max(soonest, c.untilNextEnd()), awaited
}

func (c *cpu) dropIdle() {
	c.busy = slices.DeleteFunc(c.busy, func(t *thread) bool { return len(t.queue) == 0 || t.paused })
}

func (c *cpu) callBack() {
	for {
		c.mu.Lock()
		due := c.ended
		c.ended, c.calling = nil, len(due) > 0
		c.mu.Unlock()
		if len(due) == 0 {
			return
		}
		for _, done := range due {
			done()
		}
	}
}
