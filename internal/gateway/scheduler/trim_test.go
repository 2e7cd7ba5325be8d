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
)

func longestWait(all []*outcome) time.Duration {
	return slices.MaxFunc(all, func(a, b *outcome) int { return int(a.wait - b.wait) }).wait
}

// loseFleet freezes all but so many of 30 workers, and requires that every segment keeps its lowest rendition.
// It returns the longest wait, and the longest from 6 s after the loss.
func loseFleet(t *testing.T, left int) (worst, settled time.Duration) {
	w := warm(t, 30)
	w.everyWorker(func(f *fakeWorker) { f.finite = true })
	w.offer(220, 6*time.Second, w.stream)
	for _, f := range w.fleet[left:30] {
		f.frozen = true
	}
	all := w.offer(220, 6*time.Second, w.stream)
	later := w.offer(220, 20*time.Second, w.stream)
	require.Less(t, w.Fleet().Free, w.Fleet().Capacity/4, "more is cut than need be")
	w.everyWorker(func(f *fakeWorker) { f.frozen = false })
	all = slices.Concat(all, later, w.offer(220, 2*time.Second, w.stream))
	requireComplete(t, w.load(220, 4*time.Second)...)
	for _, o := range all {
		require.NotEmpty(t, o.Outputs)
		require.Equal(t, o.Ladder[len(o.Ladder)-1], o.Outputs[len(o.Outputs)-1].Receipt.Job.Profile)
	}
	return longestWait(all), longestWait(later)
}

func requireQuickRecovery(t *testing.T, left int) {
	worst, settled := loseFleet(t, left)
	require.Less(t, worst, 3*time.Second, "segments waited too long")
	require.Less(t, settled, 500*time.Millisecond, "segments waited too long")
}

// The lowest renditions alone take 55% of 10 workers, 61% of 9, 69% of 8 and 79% of 7.
func TestLossOfMostOfTheFleetCostsTopRenditionsAndNoSegment(t *testing.T) {
	t.Parallel()
	requireQuickRecovery(t, 10)
	requireQuickRecovery(t, 9)
	loseFleet(t, 8)
	loseFleet(t, 7)
}

// They take 92% of 6.
func TestAFleetThatBarelyFitsTheLowestRenditionsLosesNoSegmentAndCatchesUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := seeded(seed, 30, 1)
		w.everyWorker(func(f *fakeWorker) { f.finite = true })
		w.offer(220, 10*time.Second, w.stream)
		for _, f := range w.fleet[6:30] {
			f.frozen = true
		}
		all := w.offer(220, 30*time.Second, w.stream)
		later := w.offer(220, 20*time.Second, w.stream)
		w.offer(220, segmentTime+deadlines.Gap, w.stream)
		require.Less(t, longestWait(all), 3*time.Second)
		require.Less(t, longestWait(later), 500*time.Millisecond)
		for _, o := range slices.Concat(all, later) {
			require.NotEmpty(t, o.Outputs)
		}
	}
}

func TestAWithholderThatStatesATinyCapacityIsHedgedInAFullFleet(t *testing.T) {
	t.Parallel()
	w := warm(t, 6)
	w.offer(120, 10*time.Second, w.stream)
	for _, f := range w.fleet[:2] {
		f.capacity, f.answer, f.history = 2, withhold, nil
	}
	all := w.offer(120, 40*time.Second, w.stream)
	w.offer(120, segmentTime+deadlines.Gap, w.stream)
	require.NotEmpty(t, w.fleet[0].history)
	for _, o := range all {
		require.NotEmpty(t, o.Outputs)
	}
}

func TestAFleetThatBarelyFitsTheLowestRenditionsRecoversQuickly(t *testing.T) {
	t.Parallel()
	requireQuickRecovery(t, 6)
}

func TestNewcomersAreTrimmedFirstAndThenEachPriority(t *testing.T) {
	t.Parallel()
	w := warm(t, 10) // It has room for about 112.
	class := func(channel int) int { return channel % 3 }
	for channels, want := range map[int][3]string{126: {"some", "none", "none"}, 180: {"all", "some", "none"}} {
		submit := func(channel int, _ ...func(*outcome)) *outcome {
			return w.stream(channel, func(o *outcome) { o.Newcomer, o.Priority = class(channel) == 0, []int32{9, -1, 2}[class(channel)] })
		}
		w.offer(channels, 10*time.Second, submit)
		all := w.offer(channels, 10*time.Second, submit)
		w.run(deadlines.Gap)
		var cut, most [3]int
		for i, o := range all {
			cut[class(i)], most[class(i)] = cut[class(i)]+o.Cut, most[class(i)]+len(o.Ladder)-1
			require.Len(t, o.Outputs, len(o.Ladder)-o.Cut)
		}
		for i := range want {
			require.Equal(t, want[i], map[[2]bool]string{{true}: "none", {}: "some", {false, true}: "all"}[[2]bool{cut[i] == 0, cut[i] == most[i]}], "%d channels, class %d", channels, i)
		}
	}
}

func TestShortLinkTrimsTheSameChannelsEachTimeAndPaysForTheWholeDecode(t *testing.T) {
	w := warm(t, 20)
	w.Afford(0.8)
	w.offer(40, 4*time.Second, w.stream)
	cuts := w.Fleet().Cuts
	require.Len(t, cuts, 9)
	for _, o := range w.load(40, 10*time.Second) {
		require.Equal(t, cuts[o.Header.Channel], o.Cut)
		require.Len(t, o.Outputs, len(o.Ladder)-o.Cut)
		basis, lowest := work.Reference, o.jobs[3].tasks[0]
		if basis.Jobs -= o.Cut; lowest.pay != nil {
			require.Equal(t, basis.Price(ticket.DefaultRate, o.Ladder[3]), lowest.pay.Ticket.Size)
			require.Equal(t, lowest.pay.Ticket.Size, o.Outputs[len(o.Outputs)-1].Price)
		}
	}
	w.Afford(1)
	w.run(planEvery)
	requireComplete(t, w.load(40, 2*time.Second)...)
}

func TestOperatorThatWithholdsStrandsNoSegmentWhileOthersHaveRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(30, 1)
	for range 16 {
		w.join(Member{Operator: "large"}, false)
	}
	w.offer(200, 20*time.Second, w.stream)
	for _, f := range w.fleet[31:] {
		f.answer, f.history = withhold, nil
	}
	all := w.offer(200, 4*time.Second, w.stream)
	later := w.load(200, 30*time.Second)
	requireComplete(t, slices.Concat(all, later)...)
	require.Less(t, longestWait(slices.Concat(all, later)), time.Second)
	for _, o := range later {
		require.NotEqual(t, "large", o.Attempts[0].Operator, "a worker on trial gets only second copies")
	}
}

func TestWorkersWhoArePaidForBothCopiesSpendTheBudgetForHedges(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	w.listAfter(5 * time.Second)
	all := w.offer(40, 30*time.Second, func(channel int, _ ...func(*outcome)) *outcome {
		for _, f := range w.fleet[:20] {
			f.failures, f.ejectedUntil, f.crosses = 0, time.Time{}, true
		}
		o := w.stream(channel)
		holder, _ := w.holder(o)
		for _, task := range holder.running {
			task.delay = 900 * time.Millisecond
		}
		return o
	})
	require.Less(t, float64(w.Counts.Tasks[purposeHedge]), 0.15*4*float64(len(all)))
}

func TestProbationIsASmallShareOfTheWorkWhileProvenWorkersAreIdle(t *testing.T) {
	t.Parallel()
	w := warm(t, 10)
	for i := range 150 {
		w.join(Member{Operator: fmt.Sprint("new", i), Probation: 20}, false)
	}
	before := w.Counts.Tasks[purposeCheck]
	all := w.load(20, 2*time.Minute)
	requireComplete(t, all...)
	require.Less(t, float64(w.Counts.Tasks[purposeCheck]-before), 0.1*4*float64(len(all)))
}

func TestFloodOfNewcomersCostsEstablishedChannelsNothing(t *testing.T) {
	w := warm(t, 10)
	w.offer(80, 4*time.Second, w.stream)
	for channel := range 200 {
		w.stream(100+channel, func(o *outcome) { o.Newcomer = true })
	}
	all := w.load(80, 10*time.Second)
	requireComplete(t, all...)
	require.Less(t, longestWait(all), time.Second)
}

func TestBacklogOfAPauseIsNoCauseToTrim(t *testing.T) {
	w := warm(t, 20)
	w.everyWorker(func(f *fakeWorker) { f.finite = true })
	w.offer(140, 10*time.Second, w.stream)
	w.clock = w.clock.Add(3 * time.Second)
	var all []*outcome
	for i := range 210 { // Some have come over from other gateways.
		all = append(all, w.aged(i, time.Second*time.Duration(210-i)/210))
	}
	requireComplete(t, append(all, w.load(140, 10*time.Second)...)...)
}

// Hedges that catch up take the cores from others, which then lag in turn.
func TestHedgesOfAttemptsThatLagInMidSegmentStayInBudgetThoughTheyWin(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	all := w.offer(40, 30*time.Second, func(channel int, _ ...func(*outcome)) *outcome {
		w.everyWorker(func(f *fakeWorker) { f.failures, f.ejectedUntil = 0, time.Time{} })
		o := w.stream(channel)
		holder, _ := w.holder(o)
		for _, task := range holder.running[len(holder.running)-len(o.attempts[0].tasks):] {
			task.slow = 6
		}
		return o
	})
	require.Less(t, float64(w.Counts.Tasks[purposeHedge]), 0.15*4*float64(len(all)))
}

func TestAnotherGatewaysLadderIsNoCauseToTrimInASmallFleet(t *testing.T) {
	w := newWorld(1, 1)
	f := w.fleet[0]
	f.capacity = 2600 // Four ladders.
	w.offer(4, 10*time.Second, w.stream)
	var all []*outcome
	for range 5 {
		for channel := range 4 {
			f.heldByOthers = work.CPU(channel / 3 * 1300)
			f.say(func(time.Time) {})
			all = append(all, w.stream(channel))
			w.run(400 * time.Millisecond)
			f.heldByOthers = 0
			w.run(100 * time.Millisecond)
		}
	}
	w.run(deadlines.Gap)
	requireComplete(t, all...)
}

func TestFailuresOfSomeWorkersPutTheirOperatorsOthersOnTrial(t *testing.T) {
	w := warm(t, 10)
	for range 40 {
		w.join(Member{Operator: "large"}, false).answer = withhold
	}
	w.run(TickEvery)
	w.offer(30, segmentTime, w.stream)
	w.run(segmentTime + time.Second)
	for _, f := range w.fleet[11:] {
		require.True(t, f.onTrial())
	}
	require.True(t, slices.ContainsFunc(w.fleet[11:], func(f *fakeWorker) bool { return len(f.history) == 0 }))
}

// Each gateway has a backlog, and the others' has taken nearly all of the credit.
func TestBacklogOfAnOutageCostsLiveSegmentsNothingThoughOtherGatewaysHaveOneToo(t *testing.T) {
	w := warm(t, 20)
	w.everyWorker(func(f *fakeWorker) { f.finite = true })
	w.offer(50, 10*time.Second, w.stream)
	w.everyWorker(func(f *fakeWorker) { f.heldByOthers = f.capacity * 9 / 10; f.say(func(time.Time) {}) })
	for i := range 100 {
		w.aged(i%50, 2*time.Second-time.Duration(i)*20*time.Millisecond)
	}
	live := w.offer(50, 1500*time.Millisecond, w.stream)
	w.everyWorker(func(f *fakeWorker) { f.heldByOthers = 0 })
	requireComplete(t, append(live, w.load(50, 6*time.Second)...)...)
}

// During a pause of them all, publishers send their segments to every gateway, and so each counts every channel.
func TestChannelsThatEveryGatewayCountsAfterAPauseAreNoCauseToTrim(t *testing.T) {
	w := warm(t, 20)
	w.everyWorker(func(f *fakeWorker) { f.finite = true })
	w.offer(100, 10*time.Second, w.stream)
	w.clock = w.clock.Add(3 * time.Second)
	for i := range 300 {
		w.aged(i, time.Second*time.Duration(300-i)/300)
	}
	stays := func(channel int, _ ...func(*outcome)) *outcome { return w.stream(3 * channel) }
	all := w.offer(100, 10*time.Second, stays)
	w.run(deadlines.Gap)
	requireComplete(t, all...)
}

func TestLateSegmentOfAChannelThatIsNewHereGetsWhatCanStillBeListed(t *testing.T) {
	for age, outputs := range map[time.Duration]int{4500 * time.Millisecond: 4, 5500 * time.Millisecond: 1, 5900 * time.Millisecond: 0} {
		w := warm(t, 20)
		w.dice = rand.New(highRolls{})
		o := w.aged(999, age)
		w.run(2 * time.Second)
		require.Len(t, o.Outputs, outputs, age)
		require.Len(t, o.Attempts, min(outputs, 1), age)
	}
}
