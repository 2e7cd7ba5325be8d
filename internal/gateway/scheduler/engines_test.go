package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In these tests an output follows from its job's ID, so two engines never agree.

func (f *fakeWorker) upgrade(engine string) {
	f.world.Disconnect(f.world.clock, f.Worker)
	f.tasks, f.declines, f.seen, f.pinged, f.aborted = nil, nil, 0, true, false
	m := f.Member
	m.Engine = engine
	f.world.Connect(f.world.clock, m, f.referee, f.slots, f)
}

func fleetOn(engines ...string) *world {
	w := newWorld(1, 0, 0)
	for i, engine := range engines {
		w.join(Member{Operator: fmt.Sprint("operator", i), Engine: engine}, false)
	}
	return w
}

func TestFleetMovesToAnotherEngineInAnyOrder(t *testing.T) {
	for refereeAt := range 5 {
		w := fleetOn("old", "old", "old", "old")
		w.join(Member{Engine: "old"}, true)
		order := []int{0, 1, 2, 3}
		order = append(order[:refereeAt:refereeAt], append([]int{4}, order[refereeAt:]...)...)
		var all []*outcome
		for _, next := range order {
			for range 100 {
				all = append(all, w.submit(0, 0))
				w.run(300 * time.Millisecond)
			}
			w.fleet[next].upgrade("new")
		}
		requireComplete(t, append(all, w.load(4, 10*time.Second)...))
		require.Zero(t, w.Counts.Runs[purposeDispute], "outputs of two engines were compared")
		for _, o := range all {
			for i, out := range o.outputs {
				require.Equal(t, o.segment.Jobs[i], out.Receipt.Job)
			}
		}
	}
}

func TestJobThatCannotBeCheckedOnItsEngineStartsAgainOnAnother(t *testing.T) {
	w := newWorld(1, 0, 0)
	lone := w.join(Member{Operator: "lone", Engine: "old", Probation: 20}, false)
	w.run(TickEvery)
	o := w.submit(0, 0)
	w.join(Member{Operator: "other", Engine: "new"}, false)
	referee := w.join(Member{Engine: "new"}, true)
	w.run(2 * time.Second)
	requireComplete(t, []*outcome{o})
	require.Len(t, referee.history, 4, "no check is waived")
	for _, task := range lone.history {
		require.False(t, w.void[task.Pay])
	}
}

func TestLateResultIsNotComparedWithAnotherEngines(t *testing.T) {
	w := fleetOn("old")
	w.run(TickEvery)
	o, r, holder := w.holdTop()
	pay := r.pay
	w.join(Member{Operator: "other", Engine: "new"}, false)
	w.join(Member{Engine: "new"}, true)
	for len(r.job.runs) == 0 || r.job.Engine != "new" {
		w.run(TickEvery)
	}
	task, _ := holder.Assignment(r.id)
	require.Equal(t, "old", task.Job.Engine)
	w.give(r, false)
	w.run(2 * time.Second)
	requireComplete(t, []*outcome{o})
	require.Zero(t, w.disputes)
	require.False(t, w.void[pay])
}

func TestWorkGoesFirstToAnEngineWithAReferee(t *testing.T) {
	w := fleetOn("old", "old", "new", "new")
	w.join(Member{Engine: "old"}, true)
	w.run(TickEvery)
	requireComplete(t, w.load(2, time.Minute))
	require.Less(t, len(w.fleet[2].history), len(w.fleet[0].history)/10)
}
