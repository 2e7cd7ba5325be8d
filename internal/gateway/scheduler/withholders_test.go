package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// See journal/bugs/scheduling/two-withholders-strand-a-job.md.
func TestAJobThatTwoWorkersWithholdGoesToAThirdThoughHedgesAreSpent(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	o := w.stream(0)
	first, task := w.holder(o)
	task.withheld = true
	var second *fakeWorker
	w.everyWorker(func(f *fakeWorker) {
		f.answer = func(task *fakeTask) {
			if second == nil && f != first {
				second = f
			}
			task.withheld = f == first || f == second
		}
	})
	w.everyTick = func() { w.hedges = min(w.hedges, 0) }
	w.run(segmentTime + deadlines.Gap)
	require.NotNil(t, second)
	require.Len(t, o.Outputs, len(o.Ladder))
}
