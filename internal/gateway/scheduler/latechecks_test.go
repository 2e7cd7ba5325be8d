package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func checkEveryJob(o *outcome) { o.Resent = true }

// All that a cheat and its rivals have in hand is checked at once, and would fill the referees' links.
func TestACheckThatStartsLateStaysWithWorkers(t *testing.T) {
	w := warm(t, 8)
	w.dice = highDice()
	o := w.stream(0, checkEveryJob)
	w.run(1800 * time.Millisecond)
	w.Disconnect(o.jobs[0].tasks[1].worker)
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	require.Empty(t, w.fleet[8].history)
	for _, j := range o.jobs {
		require.True(t, j.confirms(j.tasks[0]))
	}
}

func TestChecksOfASegmentThatCameWholeStayWithWorkers(t *testing.T) {
	w := warm(t, 8)
	w.dice = highDice()
	o := w.whole(0, func(o *outcome) { o.CheckPercent = 100 })
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	require.Empty(t, w.fleet[8].history)
}
