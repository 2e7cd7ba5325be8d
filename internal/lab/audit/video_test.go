package audit

import (
	"testing"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

func TestRealVideo(t *testing.T) {
	examine := func(w *world) *record.Examination {
		w.segment.Seed++ // Its source can no longer be made again.
		return add(w, &record.Examination{Source: w.segment.Source.Hash, IngestedBy: w.task.At, Remade: true, Outputs: []record.Output{{Hash: w.right}}})
	}
	judge(t, []line{
		{"the gateway signs other frames than were sent", []rule{sentFrames}, func(w *world) mend {
			e := examine(w)
			e.Altered = "picture 3 has other bytes"
			return func() { e.Altered = "" }
		}},
		{"an honest worker's output is not the one made again", []rule{signedOutput, remadeOutput}, func(w *world) mend {
			e := examine(w)
			e.Outputs[0].Hash = proof.Hash{7}
			return func() { e.Outputs[0].Hash = w.right }
		}},
		{"every engine makes the same wrong picture", []rule{remadeOutput}, func(w *world) mend {
			e := examine(w)
			e.Outputs[0].Defect = "picture 0 is unlike the source's"
			return func() { e.Outputs[0].Defect = "" }
		}},
		{"work begins late, unless the gateway was paused before it cut", []rule{listedOnTime, listable}, func(w *world) mend {
			examine(w)
			w.run.Warmup, w.segment.Due, w.segment.Sent = 10*sec, -8*sec, -8*sec
			return func() { w.fault("pause", "gateway-1", -8*sec, 0) }
		}},
	})
}
