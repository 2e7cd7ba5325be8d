package audit

import (
	"testing"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestOnlyALongStallOfItsSenderExplainsALostSegment(t *testing.T) {
	stall := func(w *world, sent record.Time) *record.Segment {
		w.fault("kill", "gateway-2", 3*sec, 20*sec)
		e := w.lose(t, 8*sec)
		e.Sent, e.Answered = sent, sent+sec
		return e
	}
	judge(t, []line{
		{"it was sent late for no recorded cause", []rule{deathIsCheap}, func(w *world) mend {
			e := stall(w, 13*sec)
			return func() { add(w, &record.Mishap{Kind: record.Held, Index: e.Index}) }
		}},
		{"the stall left time enough", []rule{deathIsCheap}, func(w *world) mend {
			e := stall(w, 9*sec)
			add(w, &record.Mishap{Kind: record.Held, Index: e.Index})
			return func() { e.Sent, e.Answered = 13*sec, 14*sec }
		}},
	})
}
