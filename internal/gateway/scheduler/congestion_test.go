package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChecksThatNoWorkerCanTakeShareOneAttemptOnAReferee(t *testing.T) {
	w := warm(t, 1)
	o := w.stream(0, func(o *outcome) { o.Resent = true })
	require.Len(t, o.attempts, 2)
	w.run(segmentTime + time.Second)
	requireComplete(t, o)
}

func TestLaggingBehindOnlyARefereeIsNoFailure(t *testing.T) {
	w := warm(t, 1)
	slow := w.fleet[0]
	slow.slow = 20
	o := w.stream(0, func(o *outcome) { o.Resent = true })
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	require.Zero(t, slow.failures)
}

func TestAFewLaggingWorkersCannotKeepAStalledOneInItsJobs(t *testing.T) {
	w := warm(t, 6)
	for _, f := range w.fleet[1:4] {
		f.slow = 20
	}
	w.offer(24, 2*segmentTime, w.stream)
	require.NotEmpty(t, w.fleet[0].attempts)
	w.fleet[0].frozen = true
	w.run(300 * time.Millisecond)
	require.Empty(t, w.fleet[0].attempts)
}

func TestARefereesOutputWaitsALittleLongerOnlyForALossyLink(t *testing.T) {
	for extra, waits := range map[time.Duration]bool{0: false, 2 * time.Second: true} {
		w := warm(t, 1)
		f := w.fleet[0]
		f.longestGap += extra
		o := w.stream(0, func(o *outcome) { o.Resent = true })
		w.run(segmentTime - TickEvery)
		f.frozen = true
		w.run(600 * time.Millisecond)
		require.Equal(t, waits, !o.done)
		w.run(stuckAfter)
		requireComplete(t, o)
	}
}
