package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

func TestSegmentWithNoWorkersIsAGap(t *testing.T) {
	w := newWorld(0, 1)
	o := w.whole(0)
	w.run(deadlines.Gap)
	require.True(t, o.done)
	require.Empty(t, o.Outputs)
	require.Zero(t, w.Fleet())
}

func TestSourceIsSentAboutOnceAtAnyLoad(t *testing.T) {
	for _, channels := range []int{20, 220, 500} { // The fleet has room for about 225.
		w := newWorld(20, 1)
		all, sends := w.load(channels, 20*time.Second), 0
		for _, f := range w.fleet {
			sends += f.assigns
		}
		require.Less(t, float64(sends)/float64(len(all)), 1.3, channels)
	}
}

func TestWorkIsSharedByCapacity(t *testing.T) {
	w := newWorld(20, 1)
	w.fleet[0].capacity /= 2
	w.fleet[0].Cores /= 2
	w.run(2 * time.Second)
	requireComplete(t, w.load(150, time.Minute)...)
	require.InEpsilon(t, 0.5, float64(len(w.fleet[0].history))/float64(len(w.fleet[1].history)), 0.25)
}

func TestLadderIsSplitOnlyIfNoWorkerCanCarryIt(t *testing.T) {
	w := newWorld(0, 1)
	for i := range 4 {
		w.join(Member{Operator: fmt.Sprint("small", i)}, false).capacity = 900
	}
	w.run(TickEvery)
	hd := func(o *outcome) { o.Width, o.Height, o.Header.FrameRate = 1920, 1080, 60_000 }
	o := w.stream(0, hd)
	require.Len(t, o.jobs[0].tasks[0].tasks, 1)
	require.Len(t, o.jobs[1].tasks[0].tasks, 3)
	w.run(3 * time.Second)
	requireComplete(t, o)

	w.join(Member{Operator: "large"}, false)
	w.run(TickEvery)
	require.Len(t, w.stream(0, hd).jobs[0].tasks[0].tasks, 4)
}

func TestWorkerOverTheCapGetsNothing(t *testing.T) {
	w := newWorld(1, 1)
	expensive := w.join(Member{Operator: "dear", Rate: ticket.DefaultRateCap + 1}, false)
	requireComplete(t, w.load(2, time.Minute)...)
	require.Empty(t, expensive.history)
	require.Greater(t, w.Counts.Tasks[purposeReferee], uint64(3), "the checks still ran")
}

func TestAccountThatCanAffordNoWorkerHoldsUpNoOther(t *testing.T) {
	w := warm(t, 20)
	w.whole(1, func(o *outcome) { o.RateCap = 1 })
	w.run(time.Second)
	require.NotEmpty(t, w.whole(0).attempts, "it starts at once")
}

func TestOverloadShowsAsAQueueThatEnds(t *testing.T) {
	w := warm(t, 20)
	w.offer(2400, 6*time.Second, w.stream) // Not even their lowest renditions fit.
	fleet := w.Fleet()
	require.Greater(t, fleet.Waiting, 100)
	require.Len(t, fleet.Cuts, 2400)
	require.Less(t, fleet.Free, fleet.Capacity/10)
	w.run(segmentTime + deadlines.Gap)
	requireComplete(t, w.load(100, 4*time.Second)...)
	require.Zero(t, w.Fleet().Waiting)
}

func TestCostIsTheCreditThatASegmentHolds(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0, func(o *outcome) { o.CheckPercent = 100 })
	fleet := w.Fleet()
	require.InEpsilon(t, fleet.Capacity-fleet.Free, o.Cost(o.Ladder), 0.05)
	require.Less(t, o.Cost(o.Ladder[1:]), o.Cost(o.Ladder)*2/3)
}

func TestChannelsThatAllEndAtOnceLoseNothing(t *testing.T) {
	w := warm(t, 20)
	var all []*outcome
	for range 10 {
		for channel := range 200 {
			all = append(all, w.stream(channel))
		}
		w.run(segmentTime)
		require.Zero(t, w.Fleet().Waiting)
	}
	w.run(100 * time.Millisecond)
	requireComplete(t, all...)
}

func TestBacklogOfAnOutageClearsWithNothingDropped(t *testing.T) {
	w := warm(t, 20)
	var all []*outcome
	for channel := range 400 {
		all = append(all, w.whole(channel%150))
	}
	requireComplete(t, append(all, w.load(150, 10*time.Second)...)...)
}

func TestStaleViewOfBansStopsDispatch(t *testing.T) {
	w := warm(t, 20)
	w.stale = true
	w.whole(0)
	require.WithinRange(t, w.expiry, w.freshUntil, w.clock.Add(9*time.Second-work.AckTimeout), "no task may be sent, or sent again, 10 s after a ban")
	w.run(5*time.Second + TickEvery)
	issued := len(w.tickets)
	o := w.whole(0)
	w.run(time.Second)
	require.Len(t, w.tickets, issued)
	w.stale = false
	w.run(time.Second)
	requireComplete(t, o)
}

// A worker's capacity is measured by its own tasks, so one that is never chosen would stay the smallest for good.
func TestEveryIdleWorkerGetsWork(t *testing.T) {
	w := newWorld(4, 1)
	smallest := w.join(Member{Operator: "smallest"}, false)
	smallest.capacity -= 100
	w.run(TickEvery)
	requireComplete(t, w.load(1, 5*time.Minute)...)
	require.Greater(t, smallest.assigns, 15, "a fifth of 150 segments is 30")
}

func TestHalfSpeedWorkerGetsSegmentsOnlyWhileOthersLackRoom(t *testing.T) {
	for _, c := range []struct {
		slow     float64
		channels int
		gets     bool
	}{{1, 40, false}, {4.5, 40, false}, {1, 200, true}} {
		w := newWorld(20, 1)
		w.everyWorker(func(f *fakeWorker) { f.slow = c.slow })
		half := w.fleet[0]
		half.slow, half.Cores = 2*c.slow, 2*half.Cores
		w.load(40, 10*time.Second)
		half.assigns = 0
		requireComplete(t, w.load(c.channels, 30*time.Second)...)
		require.Equal(t, c.gets, half.assigns > 0, c)
	}
}

func TestAttemptThatMustCatchUpGoesToANearWorker(t *testing.T) {
	w := warm(t, 12)
	for range 10 {
		for _, f := range w.fleet[2:12] {
			f.roundTrip = 300 * time.Millisecond
		}
		o := w.whole(0)
		holder, _ := w.holder(o)
		require.Contains(t, w.fleet[:2], holder)
		w.run(time.Second)
	}
}

func TestWorkerIsOverbookedOnlyWhileTheFleetHasRoom(t *testing.T) {
	w := newWorld(0, 1)
	w.dice = rand.New(highRolls{})
	ladder := work.CPU(w.newSegment(0, nil).Cost(proof.DefaultLadder()) * float64(work.Core))
	for i := range 8 {
		w.join(Member{Operator: fmt.Sprint(i)}, false).capacity = ladder * 18 / 10
	}
	w.run(TickEvery)
	var whole, waiting int
	for channel := range 16 {
		switch o := w.stream(channel); len(o.attempts) {
		case 0:
			waiting++
		case 1:
			whole++
		}
	}
	require.Equal(t, []int{14, 2}, []int{whole, waiting})
}

func TestSegmentsThatMustCatchUpDoNotAllGoToTheIdlestWorker(t *testing.T) {
	w := warm(t, 8)
	w.dice = rand.New(highRolls{})
	for channel := range 16 {
		w.stream(channel)
	}
	idle := w.join(Member{Operator: "idle"}, false)
	idle.unmeasured, idle.idleAt, idle.capacity = 0, w.clock, 10*idle.capacity
	w.run(100 * time.Millisecond)
	w.dice = rand.New(rand.NewPCG(1, 2))
	for channel := range 3 {
		w.whole(channel)
	}
	require.Equal(t, 1, idle.assigns)
}

func TestWorkerThatSeemsTooSlowIsStillMeasured(t *testing.T) {
	w := warm(t, 8)
	newcomer := w.join(Member{Operator: "new"}, false)
	newcomer.Cores *= 32
	w.load(8, 30*time.Second)
	require.Equal(t, measuredAfter, newcomer.assigns)
	w.load(8, measureEvery)
	require.Equal(t, measuredAfter+1, newcomer.assigns)
}

func TestNewcomerThatIsALittleFartherGetsWholeSegmentsToo(t *testing.T) {
	w := warm(t, 2)
	newcomer := w.join(Member{Operator: "new", Probation: 100}, false)
	w.run(TickEvery)
	for range 60 {
		w.fleet[0].roundTrip, w.fleet[1].roundTrip, newcomer.roundTrip = 0, 0, 5*time.Millisecond
		w.whole(0)
		w.run(segmentTime)
	}
	require.Greater(t, newcomer.assigns, 10)
}

func TestLateRerunIsSplitWhileThereIsRoom(t *testing.T) {
	for _, c := range []struct {
		lostAt     time.Duration
		affordable float64
		attempts   int
	}{{time.Second, 1, 1}, {1800 * time.Millisecond, 1, 2}, {1800 * time.Millisecond, 0.999, 1}} {
		w := warm(t, 20)
		o := w.stream(0)
		w.run(c.lostAt)
		holder, _ := w.holder(o)
		w.Afford(c.affordable)
		holder.reconnect("")
		require.Len(t, slices.DeleteFunc(slices.Clone(o.attempts), func(a *attempt) bool { return a.purpose != purposeFirst }), c.attempts, c)
	}
}

func TestWorkGoesWhereTheLineCanCarryIt(t *testing.T) {
	w := warm(t, 8)
	narrow, cable, fibre := w.fleet[:2], w.fleet[2:6], w.fleet[6:8]
	for kbps, fleet := range map[uint32][]*fakeWorker{4000: narrow, 15_000: cable, 100_000: fibre} {
		for _, f := range fleet {
			f.kbps = kbps
		}
	}
	for range 20 {
		holder, _ := w.holder(w.whole(0))
		require.Contains(t, fibre, holder, "it must catch up")
		w.run(time.Second)
	}
	for channel := range 24 {
		holder, _ := w.holder(w.stream(channel))
		require.NotContains(t, narrow, holder)
	}
	for _, f := range cable {
		require.LessOrEqual(t, len(slices.DeleteFunc(slices.Clone(f.running), func(t *fakeTask) bool { return t.Profile.Height < 720 })), 2)
	}
}

func TestLineThatOnceSeemedSlowIsTimedAgain(t *testing.T) {
	w := warm(t, 8)
	unlucky := w.fleet[0]
	unlucky.kbps, unlucky.assigns = 100, 0
	w.load(8, 30*time.Second)
	require.Zero(t, unlucky.assigns)
	w.load(8, measureEvery)
	require.Positive(t, unlucky.assigns)
}
