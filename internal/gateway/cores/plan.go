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
	// A sample that is this full doubles the cores. On a busy machine a thread waits for a core too, so they never look full.
	// So does a sample in which a message waited for longer than behind, unless they were mostly idle, or the machine has
	// less than leastFree of a core to give. More threads would then starve each other, and the programs beside them.
	full, mostlyIdle, behind, leastFree = 0.9, 0.4, 10 * time.Millisecond, 0.6
	// On a single core, every message would wait for the collector.
	fewest = 2
	// After settleFor with no doubling, the cores become as few as leave each of them this busy.
	comfortable, settleFor = 0.6, 3 * time.Second
)

// A plan decides from samples alone.
type plan struct {
	cores, most int

	span, cpu time.Duration // since the cores were last decided
}

// observe takes the CPU that the process used in a span, and its lag and the free cores at the end.
func (p *plan) observe(span, cpu, lag time.Duration, free float64) {
	p.span, p.cpu = p.span+span, p.cpu+cpu
	switch busy := cpu.Seconds() / span.Seconds() / float64(p.cores); {
	case busy > full || busy > mostlyIdle && lag > behind && free > leastFree:
		p.decide(2 * p.cores)
	case p.span >= settleFor:
		p.decide(int(math.Ceil(p.cpu.Seconds() / p.span.Seconds() / comfortable)))
	}
}

func (p *plan) decide(cores int) {
	p.cores, p.span, p.cpu = min(max(cores, fewest), p.most), 0, 0
}
