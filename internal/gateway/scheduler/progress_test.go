package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestOnlyTheLastChunkIsWaitedFor(t *testing.T) {
	w := warm(t, 20)
	before := w.Counts.Tasks
	all := w.load(100, time.Minute)
	requireComplete(t, all...)
	require.Less(t, slices.MaxFunc(all, func(a, b *outcome) int { return int(a.wait - b.wait) }).wait, 100*time.Millisecond)
	require.Equal(t, before[purposeHedge], w.Counts.Tasks[purposeHedge])
	require.EqualValues(t, 4*len(all), w.Counts.Tasks[purposeFirst]-before[purposeFirst])
}

func TestWorkerThatFreezesEarlyCostsNoWait(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	stalled, _ := w.holder(o)
	w.run(500 * time.Millisecond)
	stalled.frozen = true
	froze := w.clock
	w.run(segmentTime)
	requireComplete(t, o)
	require.Less(t, o.wait, 100*time.Millisecond)
	for _, task := range stalled.history {
		require.WithinRange(t, task.cancelled, froze, froze.Add(300*time.Millisecond))
	}

	had := len(stalled.history)
	requireComplete(t, w.offer(40, time.Second, w.whole)[:1]...)
	require.Len(t, stalled.history, had)
	w.run(cancelTimeout)
	for _, task := range stalled.history {
		require.True(t, w.void[task.Pay])
	}
	stalled.frozen = false
	w.load(40, 10*time.Second)
	require.Greater(t, len(stalled.history), had)
}

func TestLinkThatKeepsFallingBrieflySilentLosesItsSegmentsOnce(t *testing.T) {
	w := warm(t, 4)
	lossy := w.fleet[0]
	for range 6 {
		w.offer(16, segmentTime, w.stream)
		lossy.frozen = true
		w.run(400 * time.Millisecond)
		lossy.frozen = false
	}
	require.EqualValues(t, 1, w.Counts.Stalls)

	w.offer(16, 2*time.Minute, w.stream)
	lossy.frozen = true
	w.run(300 * time.Millisecond)
	require.EqualValues(t, 2, w.Counts.Stalls, "the allowance wears off")
}

func TestWorkerThatLagsOnTwoChannelsGetsNoMoreUntilItCatchesUp(t *testing.T) {
	for channels, congested := range map[int]bool{1: false, 2: true} {
		w := alone(t)
		w.fleet[0].slow = 6
		first := w.whole(0)
		w.whole(channels - 1)
		w.run(1500 * time.Millisecond)
		w.fleet[0].slow = 1
		next := w.whole(1)
		require.Equal(t, congested, len(next.jobs[0].tasks) == 0)
		w.run(2 * time.Second)
		requireComplete(t, first, next)
	}
}

func TestSegmentsOfAStalledOperatorGoToAnother(t *testing.T) {
	w := warm(t, 3)
	var fleet []*fakeWorker
	for range 30 {
		fleet = append(fleet, w.join(Member{Operator: "large"}, false))
	}
	w.load(20, 10*time.Second)
	for _, f := range fleet {
		f.frozen = true
	}
	o := w.whole(0)
	w.run(800 * time.Millisecond)
	requireComplete(t, o)
}

func TestLostLinkMovesASegmentAtOnceAndWhole(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	w.run(time.Second)
	holder, _ := w.holder(o)
	holder.reconnect("")
	next, _ := w.holder(o)
	require.Len(t, next.running, 4)
	w.run(time.Second + 100*time.Millisecond)
	requireComplete(t, o)
}

func TestAttemptThatFallsBehindIsHedgedBeforeItsSegmentEnds(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	holder, task := w.holder(o)
	task.slow = 10
	w.run(segmentTime + 200*time.Millisecond)
	requireComplete(t, o)
	require.Less(t, o.wait, 100*time.Millisecond)
	require.True(t, w.void[task.Pay])
	require.Positive(t, holder.failures)
}

func TestWorkerThatKeepsUpAndWithholdsTheEndIsHedgedEjectedAndUnpaid(t *testing.T) {
	t.Parallel()
	w := warm(t, 50)
	cheat := w.fleet[0]
	cheat.answer = withhold
	all := w.load(200, 2*time.Minute)
	requireComplete(t, all...)
	require.Less(t, slices.MaxFunc(all, func(a, b *outcome) int { return int(a.wait - b.wait) }).wait, 900*time.Millisecond)
	require.Less(t, len(cheat.history), len(w.fleet[1].history)/8)
	for _, task := range cheat.history {
		require.True(t, w.void[task.Pay])
	}

	cheat.answer, cheat.history = nil, nil
	w.run(longestEjection)
	w.load(200, 20*time.Second)
	require.Greater(t, cheat.assigns, 20, "one success ends its trial")
	require.Less(t, cheat.failures, ejectAt)
}

func TestWholeSegmentThatStragglesIsHedged(t *testing.T) {
	w := warm(t, 20)
	o := w.whole(0)
	_, task := w.holder(o)
	task.withheld = true
	w.run(1500 * time.Millisecond)
	requireComplete(t, o)
	require.True(t, w.void[task.Pay])
}

func TestHedgeThatIsOnTimeIsAwaitedPastFourSeconds(t *testing.T) {
	w := newWorld(20, 1)
	w.everyWorker(func(f *fakeWorker) { f.slow = 4.5 })
	w.offer(10, time.Minute, w.whole)
	w.run(deadlines.Gap)
	o := w.whole(0)
	_, task := w.holder(o)
	task.withheld = true
	w.run(deadlines.Gap)
	requireComplete(t, o)
	require.Greater(t, o.wait, settleAfter)
}

func TestHedgesStayInBudgetWhenEverythingSlowsDown(t *testing.T) {
	t.Parallel()
	w := warm(t, 100)
	before := w.Counts.Tasks[purposeHedge]
	w.everyWorker(func(f *fakeWorker) { f.slow = 6 })
	all := w.load(200, 20*time.Second)
	requireComplete(t, all...)
	hedges := float64(w.Counts.Tasks[purposeHedge] - before)
	require.Positive(t, hedges)
	require.LessOrEqual(t, hedges, hedgeBurst+hedgeShare*4*float64(len(all)))
}

func TestHedgesStayInBudgetWhenEverythingIsStuck(t *testing.T) {
	for copies, resent := range map[float64]bool{1: false, 2: true} {
		w := warm(t, 8)
		for _, f := range w.fleet {
			f.slow, f.capacity = 12, 10*f.capacity
		}
		all, tasks := w.offer(16, 20*time.Second, func(channel int, _ ...func(*outcome)) *outcome {
			return w.stream(channel, func(o *outcome) { o.Resent = resent })
		}), 0
		for _, f := range w.fleet {
			tasks += len(f.history)
		}
		require.Less(t, float64(tasks)/float64(4*len(all)), copies+0.25)
	}
}

func TestPayEndsAtThePriceOfTheFramesThatWereSent(t *testing.T) {
	for _, ms := range []uint32{700, 2000, 2400} {
		w := warm(t, 20)
		issued := len(w.tickets)
		o := w.stream(0, func(o *outcome) { o.lastMs = ms })
		_, task := w.holder(o)
		require.Equal(t, work.Reference.Price(ticket.DefaultRate, task.Profile), task.Pay.Ticket.Size)
		w.run(3 * time.Second)
		requireComplete(t, o)
		var standing ticket.Amount
		for _, pay := range w.tickets[issued:] {
			if !w.rerun[pay] {
				standing += w.stands(pay)
			}
		}
		price, _ := work.Reference.Lasting(ms).Prices(ticket.DefaultRate, o.Ladder)
		require.Equal(t, price, standing)
		require.False(t, w.void[task.Pay])
	}
}

func TestSegmentThatItsSenderLeftIsPaidForAndNotBoughtAgain(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := warm(t, 20)
		o := w.stream(0)
		holder, task := w.holder(o)
		w.run(time.Second)
		o.lastMs = o.input.Ms
		w.Close(o.Segment, w.ending(o, o.input))
		w.act()
		firsts := w.Counts.Tasks[purposeFirst]
		if lost {
			holder.reconnect("")
		}
		w.run(time.Second)
		require.True(t, o.done)
		require.Equal(t, firsts, w.Counts.Tasks[purposeFirst])
		require.Equal(t, lost, w.void[task.Pay])
		require.Equal(t, work.Reference.Lasting(o.lastMs).Price(ticket.DefaultRate, task.Profile), w.trimmed[task.Pay])
	}
}

func TestGatewaysOwnPauseBlamesNobody(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 2 * deadlines.Gap} {
		w := warm(t, 20)
		before := w.Counts
		all := w.offer(40, time.Second, w.whole)
		w.clock = w.clock.Add(pause)
		w.run(time.Second)
		require.Equal(t, before.Stalls, w.Counts.Stalls)
		require.Equal(t, before.Tasks[purposeHedge], w.Counts.Tasks[purposeHedge])
		w.everyWorker(func(f *fakeWorker) { require.Zero(t, f.failures) })
		if pause < deadlines.Gap {
			requireComplete(t, all...)
			require.Empty(t, w.void)
		}
	}
}

func TestGatewayThatReadsLateVoidsNothingAndBlamesNobody(t *testing.T) {
	w := warm(t, 20)
	before := w.Counts
	for channel := range 10 {
		w.whole(channel)
	}
	w.run(TickEvery)
	for _, f := range w.fleet {
		f.unread = true
	}
	w.run(deadlines.Gap + 2*cancelTimeout)
	require.Equal(t, before.Stalls, w.Counts.Stalls)
	require.Equal(t, before.Tasks[purposeHedge], w.Counts.Tasks[purposeHedge])
	for _, f := range w.fleet {
		f.unread = false
	}
	w.run(3 * time.Second)
	require.Empty(t, w.void)
	for _, f := range w.fleet {
		require.Empty(t, f.tasks)
		require.Zero(t, f.failures)
	}
}

func TestGatewayThatLagsStillMovesAndHedgesJobs(t *testing.T) {
	for _, frozen := range []bool{true, false} {
		w := warm(t, 20)
		o := w.whole(0)
		holder, task := w.holder(o)
		holder.frozen, task.withheld, w.laggedAt = frozen, true, w.clock.Add(time.Minute)
		w.run(1500 * time.Millisecond)
		requireComplete(t, o)
	}
}

func TestGatewayThatOftenStallsStillFindsAStalledWorker(t *testing.T) {
	w := warm(t, 20)
	stalled, _ := w.holder(w.whole(0))
	stalled.frozen = true
	for range 5 {
		w.clock = w.clock.Add(100 * time.Millisecond)
		w.run(60 * time.Millisecond)
	}
	require.Empty(t, stalled.running)
}

func TestWorkerThatKeepsItsLinkBusyIsStillHedgedAndUnpaid(t *testing.T) {
	w := warm(t, 20)
	idler := w.fleet[0]
	idler.flooding, idler.deaf, idler.answer = true, true, withhold
	requireComplete(t, w.load(40, time.Minute)...)
	require.NotEmpty(t, idler.history)
	for _, task := range idler.history {
		require.True(t, w.void[task.Pay])
	}
}

func TestSegmentTellsWhatBecameOfEachAttempt(t *testing.T) {
	w := warm(t, 20)
	w.dice = rand.New(highRolls{})
	o := w.stream(0)
	holder, _ := w.holder(o)
	holder.frozen = true
	w.run(segmentTime + time.Second)
	require.Equal(t, []string{holder.Operator, "first", "stalled"}, []string{o.Attempts[0].Operator, o.Attempts[0].Purpose, o.Attempts[0].Outcome})
	require.Equal(t, []string{"retry", "delivered"}, []string{o.Attempts[1].Purpose, o.Attempts[1].Outcome})
	require.Equal(t, o.Attempts[0].Ended, o.Attempts[1].Started)
}

func TestWorkerThatPutsUrgentWorkFirstIsNotHedgedInABusyFleet(t *testing.T) {
	w := newWorld(20, 1)
	w.everyWorker(func(f *fakeWorker) { f.slow = 3 })
	w.offer(212, 20*time.Second, w.stream)
	o := w.stream(0)
	first := o.attempts[0]
	holder, _ := w.holder(o)
	w.offer(212, time.Second, w.stream)
	for _, task := range holder.running {
		if task.attempt == first.id {
			task.ready = w.clock.Add(400 * time.Millisecond) // Another segment's end has the cores until then.
		}
	}
	w.offer(212, 1500*time.Millisecond, w.stream)
	requireComplete(t, o)
	require.False(t, first.lagged)
}

func TestFreezeIsNoticedSoonerInAWorkerThatSpeaksSteadily(t *testing.T) {
	w := warm(t, 20)
	_, holder, task := w.silenced()
	froze := w.clock
	w.run(time.Second)
	require.WithinRange(t, task.cancelled, froze, froze.Add(170*time.Millisecond))
	require.Equal(t, silent, holder.state)

	// This one's machine is busy, or its heartbeats are rarer.
	w = warm(t, 1)
	for range 100 {
		w.stream(0)
		w.fleet[0].frozen = true
		w.run(160 * time.Millisecond)
		w.fleet[0].frozen = false
		w.run(500 * time.Millisecond)
	}
	require.LessOrEqual(t, w.Counts.Stalls, uint64(1))
}

func TestLongFreezeEarnsNoLongerSilence(t *testing.T) {
	w := warm(t, 20)
	_, holder, _ := w.silenced()
	w.run(3400 * time.Millisecond)
	holder.frozen = false
	w.run(TickEvery)
	require.Equal(t, serving, holder.state)
	require.False(t, holder.lossy())
}

func TestResultsOfALateAttemptAreListedTogether(t *testing.T) {
	w := warm(t, 20)
	w.dice = rand.New(highRolls{})
	w.everyWorker(func(f *fakeWorker) { f.answer = withhold })
	o := w.stream(0)
	holder, _ := w.holder(o)
	w.run(segmentTime + settleAfter + 200*time.Millisecond)
	tasks := slices.Clone(holder.running)
	require.Len(t, tasks, len(o.Ladder))
	for _, task := range tasks {
		holder.deliver(task)
		w.run(TickEvery)
	}
	requireComplete(t, o)
}
