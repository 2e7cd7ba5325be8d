// Package cores fits the number of cores that a process runs on to its load, and tells when it has too few.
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
	// On a single core, every message would wait for the collector.
	fewest = 2
	// After settleFor with no doubling, the cores become as few as leave each of them this busy.
	comfortable, settleFor = 0.6, 3 * time.Second

	// A process is behind while its samples are late, or all of its cores are full.
	// It is short once it has been behind for shortAfter more than it has not, and until that is worked off.
	late, shortAfter = 10 * time.Millisecond, 5 * time.Second
	// A longer sample is a pause of the whole process, and says little about its load.
	longestSample = 500 * time.Millisecond
)

// A sample is what the process did over a span of time.
type sample struct {
	span, cpu time.Duration
	// lag is how long a message waited to be read, at the end of the span.
	lag time.Duration
}

// A plan decides from samples alone.
type plan struct {
	cores, most int
	short       bool

	span, cpu time.Duration // since the cores were last decided
	behind    time.Duration
}

func (p *plan) observe(s sample) {
	used := s.cpu.Seconds() / s.span.Seconds()
	p.span, p.cpu = p.span+s.span, p.cpu+s.cpu
	switch {
	case used > full*float64(p.cores):
		p.decide(2 * p.cores)
	case p.span >= settleFor:
		p.decide(int(math.Ceil(p.cpu.Seconds() / p.span.Seconds() / comfortable)))
	}

	step := min(s.span, longestSample)
	if s.lag <= late && used < full*float64(p.most) {
		step = -step
	}
	p.behind = min(max(p.behind+step, 0), shortAfter)
	p.short = p.behind == shortAfter || p.short && p.behind > 0
}

func (p *plan) decide(cores int) {
	p.cores, p.span, p.cpu = min(max(cores, fewest), p.most), 0, 0
}
