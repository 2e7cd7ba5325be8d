package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func TestJobThatNobodyCouldCheckIsNotBought(t *testing.T) {
	for name, test := range map[string]struct {
		segment func(*outcome)
		fleet   []Member
	}{
		"its channel checks all":          {func(o *outcome) { o.CheckPercent = 100 }, []Member{{Operator: "a"}, {Operator: "a"}}},
		"it was sent again":               {func(o *outcome) { o.Resent = true }, []Member{{Operator: "a"}}},
		"its worker is on probation":      {func(*outcome) {}, []Member{{Operator: "a", Probation: 20}}},
		"the other operator is expensive": {func(o *outcome) { o.Resent = true }, []Member{{Operator: "a"}, {Operator: "b", Rate: ticket.DefaultRateCap + 1}}},
		"the other has another build":     {func(o *outcome) { o.Resent = true }, []Member{{Operator: "a"}, {Operator: "b", Engine: "other"}}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(0, 0)
			for _, m := range test.fleet {
				w.join(m, false)
			}
			o := w.stream(0, test.segment)
			w.until(t, func() bool { return o.done })
			require.Empty(t, w.tickets)
			require.True(t, o.NoChecker)

			o = w.stream(0, test.segment)
			w.run(segmentTime + time.Second)
			w.join(Member{}, true)
			w.until(t, func() bool { return o.done })
			requireComplete(t, o)
			require.False(t, o.NoChecker)
		})
	}
}

// The honest worker has one core, so it is soon full.
func TestAWorkerThatIsAloneOnAnEngineWithNoRefereeGetsNoFirstAttempt(t *testing.T) {
	w := warm(t, 1)
	w.fleet[0].capacity /= 16
	cheat := w.join(Member{Operator: "cheat", Engine: "other"}, false)
	cheat.answer = lie
	w.run(time.Second)
	_, wrong := count(w.load(8, 30*time.Second))
	require.Zero(t, wrong)
	require.Zero(t, len(cheat.history)) //nolint:testifylint // Empty would print every task.

	w.join(Member{Engine: "other"}, true)
	w.load(8, time.Minute)
	require.True(t, cheat.Banned)
}

func TestASoleOperatorWorksOnWhileTheOnlyRefereeIsAway(t *testing.T) {
	w, tracker := warm(t, 1), new(countingTracker)
	w.Disconnect(w.fleet[1].Worker)
	all := w.offer(2, time.Minute, func(channel int, _ ...func(*outcome)) *outcome {
		return w.stream(channel, func(o *outcome) { o.DisputeTracker = tracker })
	})
	w.run(10 * time.Second)
	listed := 0
	for _, o := range all {
		listed += len(o.Outputs)
	}
	require.Greater(t, listed, 3*len(all))
	require.Positive(t, tracker.doubted)
	require.Equal(t, 4*len(all)-listed, tracker.doubted, "each output that was drawn awaits the referee")
}

func TestAnOutputThatIsSetAsideIsFiledAsADoubt(t *testing.T) {
	w, tracker := newWorld(0, 0), new(countingTracker)
	w.join(Member{Operator: "lone", Engine: "old", Probation: 20}, false)
	leaves := w.join(Member{Engine: "old"}, true)
	w.run(TickEvery)
	o := w.whole(0, func(o *outcome) { o.DisputeTracker = tracker })
	w.Disconnect(leaves.Worker)
	w.join(Member{Operator: "other", Engine: "new"}, false)
	w.join(Member{Engine: "new"}, true)
	w.run(3 * time.Second)
	requireComplete(t, o)
	require.Equal(t, countingTracker{doubted: 4}, *tracker)
}

func TestColludersOnAnEngineWithNoRefereeLeaveDoubtsForOne(t *testing.T) {
	w, tracker := fleetOn("other", "other"), new(countingTracker)
	w.everyWorker(func(colluder *fakeWorker) { colluder.answer = lie })
	w.join(Member{}, true)
	w.run(time.Second)
	all := w.offer(2, 2*time.Minute, func(channel int, _ ...func(*outcome)) *outcome {
		return w.stream(channel, func(o *outcome) { o.DisputeTracker, o.CheckPercent = tracker, 100 })
	})
	w.run(10 * time.Second)
	require.InDelta(t, 2*(spotRate+pairSpotRate), float64(tracker.doubted)/float64(4*len(all)), 0.06, "both copies of each job that a referee was to run")
	for _, o := range all {
		require.Len(t, o.Outputs, 4)
	}
}
