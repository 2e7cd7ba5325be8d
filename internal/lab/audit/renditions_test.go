package audit

import (
	"testing"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

func TestRenditionsWithoutJobsOfTheirOwn(t *testing.T) {
	// list adds a rendition to the ladder, and a read of it.
	list := func(w *world, rendition proof.Profile, hash proof.Hash) *record.Entry {
		w.run.Ladder = append(w.run.Ladder, rendition)
		read := w.read(1, 0, 500*ms, record.Entry{Hash: hash})
		read.Rendition = 1
		return &read.Changes[0]
	}
	judge(t, []line{
		{"other bytes are listed as the source", []rule{signedOutput}, func(w *world) mend {
			e := list(w, proof.Profile{Name: proof.SourceRendition}, w.right)
			return func() { e.Hash = w.segment.Source.Hash }
		}},
		{"other bytes are listed as the audio", []rule{signedOutput}, func(w *world) mend {
			add(w, &record.Examination{Source: w.segment.Source.Hash, IngestedBy: w.task.At, Outputs: []record.Output{{Hash: w.right}}, Audio: proof.Hash{5}})
			e := list(w, proof.Profile{Name: proof.AudioRendition}, proof.Hash{6})
			return func() { e.Hash = proof.Hash{5} }
		}},
		{"a rung has a substitute, though the source is large enough for both", []rule{signedOutput}, func(w *world) mend {
			list(w, proof.DefaultLadder()[1], w.right)
			return func() { w.run.Channels[0].MadeAs = []int{0, 0} }
		}},
		{"a small source is made twice", []rule{boughtOnce}, func(w *world) mend {
			w.run.Ladder, w.run.Channels[0].MadeAs = proof.DefaultLadder()[:2], []int{0, 0}
			task, _ := w.work(other, 10*ms, proof.Hash{3})
			task.Rendition = 1
			return func() { w.run.Channels[0].MadeAs = nil }
		}},
		{"one operator's output is listed, though every job is checked", []rule{checkAwaited}, func(w *world) mend {
			w.run.CheckPercent = 100
			return func() { w.hedge() }
		}},
		{"two gateways give a segment different dates", []rule{oneHistory}, func(w *world) mend {
			second := w.read(1, 0, 500*ms, record.Entry{Hash: w.right, Date: 1})
			return func() { second.Changes[0].Date = 0 }
		}},
	})
}
