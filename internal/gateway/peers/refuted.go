package peers

import (
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/witness"
)

// This file adds withdrawals to a witness's answer. A gateway that cannot read the ledger serves only on such answers,
// so it refuses every output that any of its witnesses knows to be wrong.

const (
	// A refuted output may be listed for a minute, and then be served by a lapsed copy for as long as witnesses count.
	refutedFor = witness.OutageLimit + time.Minute
	// maxRefuted keeps an answer small. A cheat has a few verdicts before its ban, so it is for dozens of bonds.
	maxRefuted = 256
)

// A refutedLog has the outputs that this gateway has lately learnt are wrong, oldest first.
type refutedLog struct {
	mu      sync.Mutex
	outputs []vitals.RefutedOutput
	times   []time.Time
}

func (l *refutedLog) add(now time.Time, output vitals.RefutedOutput) {
	l.mu.Lock()
	defer l.mu.Unlock()
	extra := max(len(l.outputs)+1-maxRefuted, 0)
	l.outputs, l.times = append(l.outputs[extra:], output), append(l.times[extra:], now)
}

func (l *refutedLog) recent(now time.Time) []vitals.RefutedOutput {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, _ := slices.BinarySearchFunc(l.times, now.Add(-refutedFor), time.Time.Compare)
	return slices.Clone(l.outputs[first:])
}

// NoteRefuted takes an output that this gateway has just learnt is wrong.
func (w *Watch) NoteRefuted(output vitals.RefutedOutput) { w.refuted.add(time.Now(), output) }

// Testify answers a gateway that cannot read the ledger. It returns nil if that one's copy is of another life of the ledger.
func (w *Watch) Testify(q vitals.Question) *vitals.Testimony {
	t := w.Registry.Testify(q)
	if t != nil {
		t.Refuted = w.refuted.recent(time.Now())
	}
	return t
}
