package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func requireComplete(t *testing.T, all []*outcome) {
	t.Helper()
	complete, wrong := count(all)
	require.Equal(t, len(all), complete)
	require.Zero(t, wrong)
}

func warm(t *testing.T, workers int) *world {
	t.Helper()
	return newWorld(1, workers, 1).warm(t)
}

func (w *world) warm(t *testing.T) *world {
	t.Helper()
	requireComplete(t, w.load(2*(len(w.fleet)-len(w.referees)), 30*time.Second))
	for _, f := range w.fleet {
		f.history = nil
	}
	return w
}

func (w *world) holderOfTop() *fakeWorker {
	for _, f := range w.fleet {
		for _, task := range f.tasks {
			if task.Profile.Height == 720 && task.Pay != nil && !w.rerun[task.Pay] {
				return f
			}
		}
	}
	return nil
}

func TestSegmentWithNoWorkersIsAGap(t *testing.T) {
	w := newWorld(1, 0, 1)
	o := w.submit(0, 0)
	w.run(gapAfter)
	require.True(t, o.done)
	require.Empty(t, o.outputs)
	require.False(t, w.Overloaded(w.clock))
}

func TestStalledWorkerLosesItsJobsAndGetsNoMore(t *testing.T) {
	w := warm(t, 20)
	o := w.submit(0, 0)
	stalled := w.holderOfTop()
	stalled.frozen = true
	froze := w.clock
	w.run(300 * time.Millisecond)
	require.Empty(t, stalled.tasks)
	had := len(stalled.history)
	requireComplete(t, append(w.load(40, 4*time.Second), o))
	require.Len(t, stalled.history, had)
	for _, task := range stalled.history {
		require.LessOrEqual(t, task.cancelled.Sub(froze), 300*time.Millisecond)
		require.True(t, w.void[task.Pay])
	}

	stalled.frozen = false
	w.load(40, 10*time.Second)
	require.Greater(t, len(stalled.history), had)
}

func TestJobsOfAStalledOperatorGoToAnother(t *testing.T) {
	w := warm(t, 3)
	var fleet []*fakeWorker
	for range 30 {
		fleet = append(fleet, w.join(Member{Operator: "large"}, false))
	}
	w.load(20, 10*time.Second)
	for _, f := range fleet {
		f.frozen = true
	}
	o := w.submit(0, 0)
	w.run(800 * time.Millisecond)
	requireComplete(t, []*outcome{o})
}

func TestHedgeThatIsOnTimeIsAwaitedPastFourSeconds(t *testing.T) {
	w := newWorld(1, 20, 1)
	for _, f := range w.fleet {
		f.slow = 5.2
	}
	w.load(10, time.Minute)
	o := w.submit(0, 0)
	w.holderOfTop().tasks[0].ready = w.clock.Add(time.Minute)
	w.run(gapAfter)
	requireComplete(t, []*outcome{o})
	require.Greater(t, o.wait, settleAfter)
}

func TestLostLinkMovesJobsAtOnce(t *testing.T) {
	w := warm(t, 20)
	o := w.submit(0, 0)
	w.run(50 * time.Millisecond)
	w.Disconnect(w.clock, w.holderOfTop().Worker)
	w.run(600 * time.Millisecond)
	requireComplete(t, []*outcome{o})
}

func TestStragglerIsHedgedCancelledAndUnpaid(t *testing.T) {
	w := warm(t, 20)
	o := w.submit(0, 0)
	straggler := w.holderOfTop().tasks[0]
	straggler.ready = w.clock.Add(time.Minute)
	w.run(1200 * time.Millisecond)
	requireComplete(t, []*outcome{o})
	require.False(t, straggler.cancelled.IsZero())
	w.run(TickEvery)
	require.True(t, w.void[straggler.Pay])
}

func TestOneBurstOfLateRunsSetsAWorkerAsideOnlyBriefly(t *testing.T) {
	w := warm(t, 4)
	for _, f := range w.fleet {
		f.slow = 100
	}
	for channel := range 10 {
		w.submit(channel, 0)
	}
	w.run(gapAfter + TickEvery)
	for _, f := range w.fleet {
		f.slow = 1
	}
	w.run(2 * time.Second)
	requireComplete(t, w.load(4, 4*time.Second))
}

func TestHedgesStayInBudgetWhenEverythingSlowsDown(t *testing.T) {
	w := warm(t, 100)
	before := w.Counts.Runs[purposeHedge]
	for _, f := range w.fleet {
		f.slow = 2
	}
	all := w.load(200, 20*time.Second)
	requireComplete(t, all)
	require.LessOrEqual(t, float64(w.Counts.Runs[purposeHedge]-before), hedgeBurst+hedgeShare*4*float64(len(all)))
}

func TestSlowWorkersGetTheCheapRenditions(t *testing.T) {
	w := newWorld(1, 40, 1).spread()
	for _, f := range w.fleet[:4] {
		f.slow = 2
	}
	w.load(200, 30*time.Second)
	for _, f := range w.fleet {
		f.history = nil
	}
	requireComplete(t, w.load(200, 30*time.Second))
	byHeight := map[uint16]int{}
	for _, f := range w.fleet[:4] {
		for _, task := range f.history {
			byHeight[task.Profile.Height]++
		}
	}
	require.Greater(t, byHeight[240], 100)
	require.Less(t, byHeight[720], byHeight[240]/50)
}

func TestWorkerThatTakesJobsAndDoesNothingIsSetAside(t *testing.T) {
	w := warm(t, 20)
	idler := w.fleet[0]
	idler.answer = func(task *fakeTask) { task.ready = task.ready.Add(time.Hour) }
	requireComplete(t, w.load(40, time.Minute))
	require.Less(t, len(idler.history), len(w.fleet[1].history)/8)
	for _, task := range idler.history {
		require.True(t, w.void[task.Pay])
	}
}

func TestWorkerOverTheCapGetsNothing(t *testing.T) {
	w := newWorld(1, 1, 1)
	dear := w.join(Member{Operator: "dear", Rate: ticket.DefaultRateCap + 1}, false)
	requireComplete(t, w.load(2, time.Minute))
	require.Empty(t, dear.history)
	require.Greater(t, w.Counts.Runs[purposeReferee], uint64(3), "the checks still ran")
}

func TestSourceOfAnySizeIsSentOnce(t *testing.T) {
	for _, size := range []int{8 << 10, 1500 << 10} {
		w := warm(t, 20)
		w.submit(0, size)
		require.Len(t, w.holderOfTop().tasks, 4)
	}
}

func TestOverloadDropsTheTopRenditionAndRecovers(t *testing.T) {
	w := warm(t, 20)
	all := w.load(400, 20*time.Second) // 120 slots carry about 250 channels.
	listed := map[uint16]int{}
	for _, o := range all {
		for _, out := range o.outputs {
			listed[out.Receipt.Job.Profile.Height]++
		}
	}
	require.Equal(t, len(all), listed[240])
	require.Equal(t, len(all), listed[480])
	require.Less(t, listed[720], len(all)/2)
	require.False(t, w.shedAt.IsZero())
	require.Less(t, all[len(all)-1].wait, time.Second, "no backlog had built up")
	requireComplete(t, w.load(100, 4*time.Second))
	require.False(t, w.Overloaded(w.clock))
}

func TestBurstBeyondTheFleetLosesNothing(t *testing.T) {
	w := warm(t, 20)
	var all []*outcome
	for range 10 {
		for channel := range 150 {
			all = append(all, w.submit(channel, 0))
		}
		w.run(2 * time.Second)
		require.False(t, w.Overloaded(w.clock))
	}
	w.run(time.Second)
	requireComplete(t, all)
}

func TestBacklogOfAnOutageClearsWithNothingDropped(t *testing.T) {
	w := warm(t, 20)
	var all []*outcome
	for channel := range 190 { // 2.5 s of these channels' segments
		all = append(all, w.submit(channel%150, 0))
	}
	requireComplete(t, append(all, w.load(150, 10*time.Second)...))
}

func TestOverloadInBurstsIsNotTakenForABacklogThatClears(t *testing.T) {
	w := warm(t, 20)
	for range 10 {
		for channel := range 400 {
			w.submit(channel, 0)
		}
		w.run(2 * time.Second)
	}
	require.False(t, w.shedAt.IsZero())
}

func TestStaleViewOfBansStopsDispatch(t *testing.T) {
	w := warm(t, 20)
	w.stale = true
	w.submit(0, 0)
	require.WithinRange(t, w.expiry, w.leaseUntil, w.clock.Add(9*time.Second-work.AckTimeout), "no task may be sent, or sent again, 10 s after a ban")
	w.run(5*time.Second + TickEvery)
	issued := len(w.tickets)
	o := w.submit(0, 0)
	w.run(time.Second)
	require.Len(t, w.tickets, issued)
	w.stale = false
	w.run(time.Second)
	requireComplete(t, []*outcome{o})
}
