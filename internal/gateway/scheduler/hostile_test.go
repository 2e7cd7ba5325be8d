package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// holdProgress keeps a worker alive and quiet about an attempt until it is behind, and then lets it catch up.
func (w *world) holdProgress(t *testing.T, o *outcome) {
	first := o.jobs[0].tasks[0]
	holder, _ := w.find(first)
	holder.frozen = true
	w.until(t, func() bool { holder.say(func(time.Time) {}); return first.lag > keepingUp })
	holder.frozen = false
}

// A rerun attempt of a whole ladder, in mid-segment, is a hedge. It tells a colluder that the first copy is unsampled.
func TestCheatThatDrawsAHedgeAndCatchesUpIsStillSampled(t *testing.T) {
	w, tries, checked := warm(t, 20), 0, 0
	for range 600 {
		w.hedges = hedgeBurst
		o := w.stream(0)
		first := o.jobs[0].tasks[0]
		holder, task := w.find(first)
		w.holdProgress(t, o)
		if hedge := o.jobs[0].tasks[len(o.jobs[0].tasks)-1]; hedge.purpose == purposeHedge && len(hedge.tasks) == 4 {
			w.until(t, func() bool { return task.ended })
			holder.deliver(task)
			if tries++; o.jobs[0].accepted != first {
				checked++
			}
		}
		w.run(2 * time.Second)
	}
	require.Greater(t, float64(checked)/float64(tries), checkRate/2, "%d of %d", checked, tries)
}

func TestWorkerThatAlwaysDrawsAHedgeAndCatchesUpIsBlamed(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	holder, _ := w.holder(o)
	before := w.Counts.Tasks[purposeHedge]
	holder.failures = 1
	w.holdProgress(t, o)
	w.run(2 * time.Second)
	requireComplete(t, o)
	require.Greater(t, w.Counts.Tasks[purposeHedge], before)
	require.GreaterOrEqual(t, holder.failures, 1.0, "it cost four hedges, and was scored a success")
}

// It was never sent the end of the source, so it can only have had the output from another.
func TestTaskCancelledBeforeItsTrailerIsNeverPaid(t *testing.T) {
	w := warm(t, 20)
	w.unlisted = true
	o := w.stream(0, func(o *outcome) { o.lastMs = 700 })
	holder, task := w.holder(o)
	holder.frozen = true
	w.until(t, func() bool { return o.done })
	require.False(t, task.ended)
	holder.deliver(task)
	require.True(t, w.void[task.Pay], "paid %d for a job whose price is %d", task.Pay.Ticket.Size, work.Reference.Lasting(700).Price(ticket.DefaultRate, task.Profile))
}

func TestFullAtTheEndOfASegmentIsAWholeFailure(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	holder, task := w.holder(o)
	w.until(t, func() bool { return task.ended })
	for _, task := range holder.running {
		task.decline = work.Full
	}
	w.run(time.Second)
	require.GreaterOrEqual(t, holder.failures, 1.0, "the segment waited %v", o.wait)
}

func TestOneWorkersRoundTripCannotCollapseAPace(t *testing.T) {
	w := warm(t, 20)
	before := w.channelOf("channel0").pace.ratio
	o := w.stream(0)
	holder, _ := w.holder(o)
	holder.roundTrip = maxRoundTrip // Its first heartbeat was late.
	w.run(3 * time.Second)
	require.GreaterOrEqual(t, w.channelOf("channel0").pace.ratio, 0.75*before)
}

func TestSourceThatIsSlowEverywhereButFinishesBlamesNobody(t *testing.T) {
	w := warm(t, 20)
	for _, f := range w.fleet {
		f.slow = 6
	}
	o := w.whole(0)
	w.run(deadlines.Gap)
	requireComplete(t, o)
	w.everyWorker(func(f *fakeWorker) { require.Zero(t, f.failures) })
}

func TestOneBroadcastersHardSourcesEjectNobody(t *testing.T) {
	w := warm(t, 20)
	for _, f := range w.fleet {
		f.slow = 100
	}
	for channel := range 100 {
		w.whole(channel)
	}
	w.run(deadlines.Gap + TickEvery)
	ejected := 0
	w.everyWorker(func(f *fakeWorker) {
		if f.ejectedUntil.After(w.clock) {
			ejected++
		}
	})
	require.Zero(t, ejected)
}

func TestOneSegmentThatNoWorkerHasRoomForIsNotOverload(t *testing.T) {
	w := warm(t, 20)
	w.offer(80, 4*time.Second, w.stream) // A third of the fleet.
	for range 3 {
		w.stream(999, func(o *outcome) { o.Width, o.Height, o.Header.FrameRate = 3840, 2160, 240_000 })
		w.offer(80, segmentTime, w.stream)
	}
	require.False(t, w.short(), "no segment can be hedged")
	require.Zero(t, w.Fleet().Waiting)
}

func TestWorkerThatWithholdsLosesItsJobThoughHedgesAreSpent(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	_, task := w.holder(o)
	task.withheld, w.hedges = true, 0
	w.run(segmentTime + deadlines.Gap)
	requireComplete(t, o)
}

func TestGatewaysOwnPausePastTheDeadlineEjectsNobody(t *testing.T) {
	w := warm(t, 4)
	w.everyWorker(func(f *fakeWorker) { f.slow = 100 })
	for channel := range 5 {
		w.whole(channel)
	}
	w.run(time.Second)
	w.clock = w.clock.Add(deadlines.Gap)
	w.run(TickEvery)
	w.everyWorker(func(f *fakeWorker) { require.False(t, f.ejectedUntil.After(w.clock)) })
}

func TestGatewayThatOftenStallsPaysNothingForUndoneWork(t *testing.T) {
	w := warm(t, 10)
	idler := w.fleet[0]
	idler.answer = withhold
	for range 200 {
		w.whole(0)
		w.run(TickEvery)
		w.clock = w.clock.Add(100 * time.Millisecond)
		w.run(1500 * time.Millisecond)
	}
	for _, task := range idler.history {
		require.True(t, w.void[task.Pay])
	}
}

func TestOverloadInBurstsIsOverload(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	w.everyWorker(func(f *fakeWorker) { f.slow = 4 })
	for range 10 {
		for channel := range 400 {
			w.whole(channel)
		}
		w.run(segmentTime)
	}
	require.NotEmpty(t, w.Fleet().Cuts)
}

func TestShortSegmentIsNotPaidItsNominalPriceWhenBooksAreSpent(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0, func(o *outcome) { o.lastMs, o.Resent = 300, true })
	_, check := w.find(o.jobs[0].tasks[1])
	w.noReruns = true
	w.run(2 * time.Second)
	requireComplete(t, o)
	require.False(t, w.void[check.Pay])
	require.Equal(t, work.Reference.Lasting(300).Price(ticket.DefaultRate, check.Profile), w.trimmed[check.Pay])
}

func TestLongSegmentIsMadeAgainWhenItsExtraFramesCouldNotBePaidAtFirst(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0, func(o *outcome) { o.lastMs = 2400 })
	_, first := w.find(o.jobs[0].tasks[0])
	w.noBooks = true
	w.run(2500 * time.Millisecond)
	require.True(t, w.void[first.Pay], "a ticket for too little stands")
	w.noBooks = false
	w.run(3 * time.Second)
	requireComplete(t, o)
}
