package audit

import (
	"testing"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

func keptOf(segment *record.Segment) *record.KeptSource {
	return &record.KeptSource{Recording: 1, Broadcast: segment.Source.Broadcast, Position: segment.Source.Position, Hash: segment.Source.Hash}
}

// keep adds a segment that is not listed, with the offer of its source and the store's copy.
func (w *world) keep(t *testing.T) *record.KeptSource {
	t.Helper()
	segment := w.lose(t, 2*sec)
	add(w, &record.Offer{Hash: segment.Source.Hash})
	return add(w, keptOf(segment))
}

func TestTheSourceOfAGapIsKeptOnceAndAsItWasSent(t *testing.T) {
	judge(t, []line{
		{"the store lacks a source", []rule{allKept}, func(w *world) mend {
			kept := w.keep(t)
			w.drop(kept)
			return func() { add(w, kept) }
		}},
		{"it has other bytes", []rule{allKept, keptAsSent}, func(w *world) mend {
			kept := w.keep(t)
			right := kept.Hash
			kept.Hash = proof.Hash{1}
			return func() { kept.Hash = right }
		}},
		{"it has another position", []rule{keptAsSent}, func(w *world) mend {
			kept := w.keep(t)
			kept.Position++
			return func() { kept.Position-- }
		}},
		{"it does not verify", []rule{keptAsSent}, func(w *world) mend {
			kept := w.keep(t)
			kept.Flaw = "a bad signature"
			return func() { kept.Flaw = "" }
		}},
		{"two recordings have it", []rule{keptAsSent}, func(w *world) mend {
			again := *w.keep(t)
			again.Recording++
			add(w, &again)
			return func() { w.drop(&again) }
		}},
		{"a listed segment's source is kept", []rule{keptAsSent}, func(w *world) mend {
			add(w, &record.Offer{Hash: w.segment.Source.Hash})
			kept := add(w, keptOf(w.segment))
			return func() { w.drop(kept) }
		}},
	})
}
