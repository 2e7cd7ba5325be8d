package scheduler

import (
	"cmp"
	"time"

	"github.com/tombola-live/tombola/proof"
)

// A Trace tells staff what became of one attempt.
type Trace struct {
	Worker   proof.Key
	Operator string
	// Purpose is one of Purposes, or "retry".
	Purpose string
	// Outcome is "delivered", "failed", "declined", "stalled", "link lost", "convicted", "cancelled" or "pending".
	Outcome        string
	Started, Ended time.Time
}

var outcomes = map[taskState]string{delivered: "delivered", cancelled: "cancelled", flawed: "failed"}

func (a *attempt) beginTrace(now time.Time, retry bool) {
	a.trace = Trace{Worker: a.worker.Key, Operator: a.worker.Operator, Purpose: Purposes[a.purpose], Started: now}
	if retry && a.purpose == purposeFirst {
		a.trace.Purpose = "retry"
	}
}

// note keeps the first outcome that it is given.
func (a *attempt) note(outcome string) { a.trace.Outcome = cmp.Or(a.trace.Outcome, outcome) }

func (seg *Segment) traces() []Trace {
	traces := make([]Trace, len(seg.history))
	for i, a := range seg.history {
		traces[i] = a.trace
		traces[i].Outcome = cmp.Or(a.trace.Outcome, "pending")
	}
	return traces
}
