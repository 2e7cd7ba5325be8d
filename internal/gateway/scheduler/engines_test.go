package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

func fleetOn(engines ...string) *world {
	w := newWorld(0, 0)
	for i, engine := range engines {
		w.join(Member{Operator: fmt.Sprint("operator", i), Engine: engine}, false)
	}
	return w
}

func TestFleetMovesToAnotherEngineInAnyOrder(t *testing.T) {
	for refereeAt := range 5 {
		w, tracker := fleetOn("old", "old", "old", "old"), new(countingTracker)
		tracked := func(channel int, _ ...func(*outcome)) *outcome {
			return w.stream(channel, func(o *outcome) { o.DisputeTracker = tracker })
		}
		w.join(Member{Engine: "old"}, true)
		var all []*outcome
		for _, next := range slices.Insert([]int{0, 1, 2, 3}, refereeAt, 4) {
			all = append(all, w.offer(8, 30*time.Second, tracked)...)
			w.fleet[next].reconnect("new")
		}
		all = append(all, w.offer(4, 10*time.Second, tracked)...)
		w.run(segmentTime + deadlines.Gap + TickEvery)
		requireComplete(t, all...)
		require.Zero(t, tracker.accused+tracker.rejected, "outputs of two engines were compared")
	}
}

func TestJobThatCannotBeCheckedOnItsEngineStartsAgainOnAnother(t *testing.T) {
	w := newWorld(0, 0)
	lone := w.join(Member{Operator: "lone", Engine: "old", Probation: 20}, false)
	leaves := w.join(Member{Engine: "old"}, true)
	w.run(TickEvery)
	o := w.whole(0)
	w.Disconnect(leaves.Worker)
	w.join(Member{Operator: "other", Engine: "new"}, false)
	referee := w.join(Member{Engine: "new"}, true)
	w.run(2 * time.Second)
	requireComplete(t, o)
	require.Len(t, referee.history, 4, "no check is waived")
	require.Len(t, lone.history, 4)
	for _, task := range lone.history {
		require.False(t, w.void[task.Pay])
	}
}

func TestLateResultIsNotComparedWithAnotherEngines(t *testing.T) {
	w := fleetOn("old")
	w.run(TickEvery)
	o, holder, task := w.silenced()
	w.join(Member{Operator: "other", Engine: "new"}, false)
	w.join(Member{Engine: "new"}, true)
	w.until(t, func() bool { return o.jobs[0].engine == "new" })
	require.Equal(t, "old", holder.tasks[task.ID].engine)
	holder.deliver(task)
	w.run(2 * time.Second)
	requireComplete(t, o)
	require.Zero(t, w.checker.disputes)
	require.False(t, w.void[task.Pay])
}

func TestWorkGoesFirstToAnEngineWithAReferee(t *testing.T) {
	w := fleetOn("old", "old", "new", "new")
	w.join(Member{Engine: "old"}, true)
	w.run(TickEvery)
	requireComplete(t, w.load(2, time.Minute)...)
	require.Less(t, len(w.fleet[2].history), len(w.fleet[0].history)/10)
}
