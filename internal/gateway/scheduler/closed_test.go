package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// No second worker is given a segment that its sender has left, so the first one's word goes to a referee.
func TestSenderThatDamagesItsLastFrameAndLeavesPays(t *testing.T) {
	for _, damaged := range []bool{true, false} {
		w := warm(t, 20)
		o := w.stream(0)
		holder, _ := w.holder(o)
		w.run(time.Second)
		o.lastMs = o.input.Ms
		w.Close(o.Segment, w.ending(o, o.input))
		w.act()
		for _, f := range w.fleet {
			if f == holder || damaged {
				f.answer = func(task *fakeTask) { task.decline = work.BadSource }
				for _, task := range f.running {
					f.answer(task)
				}
			}
		}
		w.run(deadlines.Gap)
		require.True(t, o.done)
		for _, task := range holder.history {
			require.Equal(t, damaged, !w.void[task.Pay])
		}
	}
}
