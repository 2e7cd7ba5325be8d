// Package cores fits the number of cores that a process runs on to its load, and measures how well they keep up.
//
// The Go runtime wakes an idle core for nearly every message, and waking one costs more than most
// messages do. So a process that needs half a core is a quarter cheaper on two than on thirty-two.
package cores

import (
	"math"
	"time"
)

const (
	// A sample that is this full doubles the cores.
	full = 0.9
	// On a busy machine a thread waits for a core too, so they never look full. In a burst, a sample in which a message
	// waited this long makes them four times as many, unless they were mostly idle. At other times that wait must reach
	// admission: more threads would only move it to the machine's other programs. See journal/takeovers.md.
	behind = 10 * time.Millisecond
	// On a single core, every message would wait for the collector.
	fewest = 2
	// After settleFor with no doubling, the cores become as few as leave each of them this busy.
	comfortable, settleFor = 0.6, 3 * time.Second
)

// A sample is what the process did over a span of time.
type sample struct {
	span, cpu time.Duration
	// lag is how long a message waited to be read, at the end of the span.
	lag   time.Duration
	burst bool
}

// A plan decides from samples alone.
type plan struct {
	cores, most int

	span, cpu time.Duration // since the cores were last decided
}

func (p *plan) observe(s sample) {
	used := s.cpu.Seconds() / s.span.Seconds()
	p.span, p.cpu = p.span+s.span, p.cpu+s.cpu
	switch {
	case s.burst && s.lag > behind && used > 0.4*float64(p.cores):
		p.decide(4 * p.cores)
	case used > full*float64(p.cores):
		p.decide(2 * p.cores)
	case p.span >= settleFor:
		p.decide(int(math.Ceil(p.cpu.Seconds() / p.span.Seconds() / comfortable)))
	}
}

func (p *plan) decide(cores int) {
	p.cores, p.span, p.cpu = min(max(cores, fewest), p.most), 0, 0
}
