package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunningTasksOfAnAccusedWorkerAreCheckedAlongside(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	w.run(500 * time.Millisecond)
	w.checker.accuse(&task{attempt: o.jobs[0].tasks[0].attempt})
	w.run(segmentTime)
	requireComplete(t, o)
	require.Less(t, o.wait, 100*time.Millisecond)
	require.True(t, o.jobs[0].check)
}
