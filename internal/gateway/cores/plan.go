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
	// On a busy machine a thread waits for a core too, so they never look full. After two samples in a row in which a message
	// waited for longer than behind, there are as many as leave each this crowded. More would starve each other, and the
	// programs beside them. One such sample is the collector's doing, and threads for that cost a fifth more CPU.
	behind, crowded = 10 * time.Millisecond, 0.28
	// On two cores, each hand-over between goroutines wakes a thread. One saves 8 to 13%, and segments wait no longer. See journal/decisions/gateways/gateway-wakings.md.
	fewest = 1
	// After settleFor with no doubling, the cores become as few as leave each of them this busy.
	comfortable, settleFor = 0.6, 3 * time.Second
)

// A plan decides from samples alone.
type plan struct {
	cores, most int
	lag         time.Duration // of the last sample

	span, cpu time.Duration // since the cores were last decided
}

// observe takes the CPU that the process used in a span, and its lag at the end.
func (p *plan) observe(span, cpu, lag time.Duration) {
	p.span, p.cpu = p.span+span, p.cpu+cpu
	switch used := cpu.Seconds() / span.Seconds(); {
	case used > full*float64(p.cores):
		p.decide(2 * p.cores)
	case min(lag, p.lag) > behind:
		p.decide(max(int(math.Round(used/crowded)), p.cores-1, fewest+1))
	case p.span >= settleFor:
		p.decide(int(math.Ceil(p.cpu.Seconds() / p.span.Seconds() / comfortable)))
	}
	p.lag = lag
}

func (p *plan) decide(cores int) {
	p.cores, p.span, p.cpu = min(max(cores, fewest), p.most), 0, 0
}
