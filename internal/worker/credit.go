package worker

import (
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// overbooking is how far past its capacity a worker goes when gateways spend the same credit at once.
	overbooking = 1.25
	// A task holds at least leastCost, and at most mostExpensiveCost, whatever its gateway says.
	leastCost, mostExpensiveCost = work.Core / 100, 400 * work.Core
	// bytesPerCore bounds the sources in hand, and with them the outputs.
	bytesPerCore = 4 * proof.MaxSourceBytes
)

// All of these need the worker's lock.

func (l *link) load() work.Load {
	w := l.w
	if l.draining {
		return work.Load{Capacity: w.capacity}
	}
	return l.window.narrow(work.Load{Capacity: w.capacity, Credit: w.capacity - min(w.heldByOthers(l), w.capacity)}, l.held-l.ending)
}

// noteEnding frees the credit of an attempt that has all but ended, as its gateway does.
func (a *attempt) noteEnding() {
	if a.ending || a.statement == nil || !work.IsEnding(a.madeMs, a.statement.DurationMs) {
		return
	}
	a.ending = true
	for _, t := range a.streamed {
		if !t.answered {
			t.ending, a.link.ending = true, a.link.ending+t.cost
		}
	}
	a.link.w.offerCredit()
}

// hasRoom reports whether an attempt fits. Any fits an idle worker, or a small machine could never be measured again.
func (l *link) hasRoom(cost work.CPU) bool {
	held := l.w.heldByOthers(l) + l.held - l.ending
	return !l.draining && (held == 0 || float64(held)+float64(cost) <= overbooking*float64(l.w.capacity))
}

// takesDispute reports whether a dispute may go ahead of a referee's other work. Its cost then takes the credit for that away.
func (l *link) takesDispute() bool { return !l.draining && l.w.settling < l.w.capacity }

func (w *worker) heldByOthers(l *link) (held work.CPU) {
	for other := range w.links {
		if other != l {
			held += other.held - other.ending - other.unfed()
		}
	}
	return held
}

// unfed is the cost of the tasks that wait for a gateway that has fallen silent. They have no input, and so use no CPU.
func (l *link) unfed() (cost work.CPU) {
	if !l.silent {
		return 0
	}
	for _, t := range l.tasks {
		if t.attempt.statement == nil {
			cost += t.cost
		}
	}
	return cost
}

func (l *link) setSilent(silent bool) {
	if l.silent != silent {
		l.silent = silent
		l.w.offerCredit()
	}
}

func (l *link) hold(cost work.CPU) {
	l.held, l.w.held = l.held+cost, l.w.held+cost
	tasksInHand.Inc()
	heldCores.Add(float64(cost) / float64(work.Core))
}

func (l *link) release(cost work.CPU) {
	l.held, l.w.held = l.held-cost, l.w.held-cost
	tasksInHand.Dec()
	heldCores.Sub(float64(cost) / float64(work.Core))
}

func (w *worker) setCapacity() {
	w.capacity = work.CPU(float64(w.meter.capacity()) * w.supply.share())
	capacityCores.Set(float64(w.capacity) / float64(work.Core))
}

// offerCredit corrects the idle links whose credit is far out, or has become the whole capacity, which
// the largest attempts wait for. A busy link hears with its next message.
func (w *worker) offerCredit() {
	for l := range w.links {
		if len(l.tasks) > 0 {
			continue
		}
		load := l.load()
		moved := max(load.Credit, l.told.Credit) - min(load.Credit, l.told.Credit)
		if moved > 0 && moved >= load.Capacity/4 || load.Credit == load.Capacity && l.told.Credit < l.told.Capacity {
			l.sendLoad()
		}
	}
}
