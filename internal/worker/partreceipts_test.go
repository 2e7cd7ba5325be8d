package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// A manualEngine leaves it to the test to release and end each output.
type manualEngine struct {
	engine.Engine
	runs chan manualRun
}

type manualRun struct {
	renditions []engine.Rendition
	progress   engine.Progress
	closed     chan struct{}
}

func (e manualEngine) Start(_ *proof.Header, renditions []engine.Rendition, progress engine.Progress) engine.Transcoder {
	run := manualRun{renditions, progress, make(chan struct{})}
	e.runs <- run
	return enginetest.AtClose(func(*validate.Expectation) { close(run.closed) })
}

// A gateway takes each receipt for the task's next part, so one that is missing makes the rest look forged.
func TestNoPartReceiptIsLostWhenAnotherTasksResultIsReadyWithIt(t *testing.T) {
	const parts = 6
	w, link := newWorker(t), &fullLink{opened: true}
	manual := manualEngine{w.honest, make(chan manualRun, 1)}
	w.cfg.Engine = manual
	w.cfg.WrapLink = func(_ string, conn *transport.Conn) Link { link.Conn = conn; return link }
	s := w.link()
	o := s.beginInParts(2)
	var outputs [2][]byte
	for i, task := range o.Tasks {
		var err error
		outputs[i], err = engine.Run(t.Context(), s.honest, s.expectation(o), task.Profile)
		require.NoError(t, err)
	}

	// The low rendition's bytes leave before any of its parts is asked for.
	s.mark(o, prefixOf(s.expectation(o), 1000), 0)
	run := receive(t, manual.runs)
	run.progress(1, [][]byte{nil, outputs[1]})
	for sent := 0; sent < len(outputs[1]); {
		sent += len(s.expect(work.KindProgress, new(work.Progress)))
	}
	link.mu.Lock()
	link.opened = false
	link.mu.Unlock()
	o.trailer.Parts = parts
	s.end(o)
	receive(t, run.closed)
	run.progress(2, [][]byte{nil, outputs[1]})
	run.renditions[0].Done(outputs[0], nil)
	link.open()

	receipts := map[work.TaskID]int{}
	for results := 0; results < 2; {
		var progress work.Progress
		var result work.Result
		switch m := receive(t, s.frames); m.Kind {
		case work.KindProgress:
			require.NoError(t, m.Decode(&progress))
		case work.KindResult:
			require.NoError(t, m.Decode(&result))
			if results++; results == 1 {
				run.renditions[1].Done(outputs[1], nil)
			}
		}
		for _, receipt := range append(progress.Parts, result.Parts...) {
			receipts[receipt.Task]++
		}
	}
	require.Equal(t, map[work.TaskID]int{o.Tasks[0].ID: parts, o.Tasks[1].ID: parts}, receipts)
}
