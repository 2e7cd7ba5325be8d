package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAttemptThatIsSlowAtEveryChunkIsHedgedInTime(t *testing.T) {
	w := warm(t, 8)
	w.dice = highDice()
	o := w.stream(0)
	_, task := w.holder(o)
	task.slow = 4 // Each chunk is still within its grace.
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	require.Equal(t, purposeHedge, o.jobs[0].accepted.purpose)
	require.Less(t, o.wait, 50*time.Millisecond)
}

func TestASlowStartIsNoCrawl(t *testing.T) {
	w := warm(t, 8)
	w.dice = highDice()
	o := w.stream(0)
	_, task := w.holder(o)
	task.ready = task.ready.Add(750 * time.Millisecond)
	task.marks[0].at = task.ready
	w.until(t, func() bool { return o.done })
	require.Len(t, o.Attempts, 1)
}
