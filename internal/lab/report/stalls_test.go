package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestAJobThatAWorkerIsGivenOnWakingWasNotHeldByIt(t *testing.T) {
	s := newScript(t, 0)
	s.segment(0, record.Listed, 950*milli, 950*milli, 950*milli, 950*milli)
	s.Write(&record.Fault{Node: "worker-1", Do: "pause", Began: 900 * milli, Ended: time.Second + 800*milli})
	// One task lay in its socket, and went to another worker 230 ms into the pause.
	s.work(1, 0, 0, 130*milli, record.Right)
	s.Write(&record.Cancel{TaskKey: s.task(0, 0, 0, 801*milli), At: time.Second + 802*milli})
	// Another is new.
	s.work(0, 0, 1, 850*milli, record.Right)
	r := s.report(t)
	require.Equal(t, 1, r.StalledJobs)
	require.EqualValues(t, 230, r.StallHoldMs.Max)
}
