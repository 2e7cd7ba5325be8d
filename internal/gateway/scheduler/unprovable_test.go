package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// A worker can tell from its own decode that honest runs may differ, and that no referee will convict it.
func TestChannelOnWhichCheatsRiskNothingIsCheckedInFullForAWhile(t *testing.T) {
	for _, stamped := range []bool{false, true} {
		w := warm(t, 5)
		cheat := w.fleet[0]
		for _, f := range w.fleet {
			f.answer = func(task *fakeTask) {
				if task.job.Channel == "channel0" {
					task.unprovable, task.stamped, task.wrong = true, stamped && f != cheat, f == cheat
				}
			}
		}
		w.until(t, func() bool {
			w.offer(2, segmentTime, w.stream)
			return w.channelOf("channel0").checkUntil.After(w.clock)
		})
		w.run(deadlines.Gap)
		requireComplete(t, w.load(2, 3*time.Minute)...)
		require.False(t, cheat.Banned)
		require.Zero(t, cheat.failures)
		require.Zero(t, w.Counts.FoundWrong)
		for _, task := range cheat.history {
			require.False(t, task.signed && w.void[task.Pay])
		}

		for _, f := range w.fleet {
			f.answer = nil
		}
		w.load(2, checkFullyFor)
		checks := w.Counts.Tasks[purposeCheck]
		all := w.load(2, time.Minute)
		require.Less(t, int(w.Counts.Tasks[purposeCheck]-checks), len(all)/2)
	}
}

func TestWorkersWordAloneDoesNotPutAChannelUnderFullChecks(t *testing.T) {
	w := warm(t, 5)
	forger := w.fleet[0]
	forger.answer = func(task *fakeTask) { task.stamped, task.wrong = true, true }
	w.load(2, time.Minute)
	require.True(t, forger.Banned)
	require.Zero(t, w.channelOf("channel0").checkUntil)
	require.Zero(t, w.channelOf("channel1").checkUntil)
}

func TestOutputsThatOweACheckAreJudgedWithoutDoublingASlowFleetsWork(t *testing.T) {
	w := warm(t, 5)
	for range 300 {
		w.whole(1)
		w.run(700 * time.Millisecond)
		w.everyWorker(func(f *fakeWorker) { f.slow = 1 + 3*w.noise.Float64() })
		w.aged(1, 5150*time.Millisecond)
		w.everyWorker(func(f *fakeWorker) { f.slow = 1 })
		w.run(1300 * time.Millisecond)
	}
	require.Positive(t, w.Counts.Tasks[purposeDispute])
	require.Less(t, float64(w.Counts.Tasks[purposeCheck]), 0.07*float64(w.Counts.Tasks[purposeFirst]))
}
