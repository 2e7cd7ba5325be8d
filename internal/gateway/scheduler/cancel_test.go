package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// silenced submits a segment and silences its worker, as a full or cut link would.
func (w *world) silenced() (*outcome, *fakeWorker, *fakeTask) {
	o := w.whole(0)
	holder, task := w.holder(o)
	holder.frozen = true
	return o, holder, task
}

func TestResultThatCrossesItsCancelIsEarnedUntilItsRenditionIsListed(t *testing.T) {
	for _, wait := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		w := warm(t, 20)
		w.unlisted = true
		_, holder, task := w.silenced()
		holder.onTime = 0
		w.run(wait)
		require.NotZero(t, task.cancelled)
		holder.deliver(task)
		w.run(deadlines.Gap)
		require.False(t, w.void[task.Pay], wait)
	}
}

func TestResultsAfterListingArePaidOneForEveryTwentyOnTime(t *testing.T) {
	for onTime, paid := range map[int]bool{19: false, 20: true} {
		w := warm(t, 20)
		o, holder, task := w.silenced()
		holder.onTime = onTime
		w.run(time.Second)
		require.True(t, o.done)
		holder.deliver(task)
		require.Equal(t, paid, !w.void[task.Pay], "%d on time", onTime)
		require.Less(t, holder.onTime, 20)
		require.NotZero(t, holder.failures)
	}
}

func TestAcknowledgedCancelVoidsItsTicketAndEndsTheTask(t *testing.T) {
	w := warm(t, 20)
	_, holder, task := w.silenced()
	w.run(time.Second)
	require.False(t, w.void[task.Pay], "its result may be on the way")
	holder.frozen = false
	w.run(TickEvery)
	require.True(t, w.void[task.Pay])
	require.NotContains(t, holder.tasks, task.ID)
}

func TestUnansweredCancelAbortsTheLinkAndWhatHadComeStillCounts(t *testing.T) {
	for _, came := range []bool{false, true} {
		w := warm(t, 20)
		w.unlisted = true
		_, holder, task := w.silenced()
		w.run(cancelTimeout)
		require.False(t, holder.aborted)
		holder.lingers = true
		w.run(time.Second)
		require.True(t, holder.aborted)
		if came {
			holder.deliver(task)
		}
		holder.reconnect("")
		require.Equal(t, !came, w.void[task.Pay])
	}
}

func TestResultThatComesWhileItsListingCommitsCouldBeACopy(t *testing.T) {
	for _, gap := range []bool{false, true} {
		w := alone(t)
		w.unlisted = true
		o, holder, task := w.silenced()
		w.join(Member{Operator: "another"}, false)
		w.until(t, func() bool { return o.done })
		require.False(t, w.Review(o.Segment, Sampled))
		if holder.onTime = 0; gap {
			w.Unlisted(o.Segment)
		}
		holder.deliver(task)
		require.Equal(t, !gap, w.void[task.Pay])
	}
}

func TestGatewayThatStopsVoidsWhatIsUnanswered(t *testing.T) {
	w := warm(t, 20)
	o, _, task := w.silenced()
	w.until(t, func() bool { return o.done })
	require.True(t, w.Unsettled())
	w.VoidUnsettled()
	require.True(t, w.void[task.Pay])
	require.False(t, w.Unsettled())
	require.False(t, w.void[o.jobs[0].accepted.pay])
}

func TestWorkerThatOwesAnAnswerGetsNoMore(t *testing.T) {
	w := warm(t, 3)
	idler := w.fleet[0]
	idler.flooding, idler.deaf, idler.answer = true, true, withhold
	owed, tried := 0, 0
	for range 1800 {
		idler.failures, idler.ejectedUntil = 0, time.Time{}
		owes := len(idler.cancelled) > 0 && idler.cancelled[0].answerBy.Sub(w.clock) < cancelTimeout-time.Second
		held := len(idler.tasks)
		if w.whole(0); owes {
			tried++
			require.Len(t, idler.tasks, held, "it has owed an answer for a second")
		}
		w.run(time.Second)
		owed = max(owed, len(idler.cancelled))
	}
	require.Greater(t, tried, 10)
	require.LessOrEqual(t, owed, 8, "one may start before the last is cancelled")
}

func TestAbandonedSegmentCostsNothingMore(t *testing.T) {
	w := warm(t, 20)
	issued := len(w.tickets)
	o := w.stream(0)
	for range 2 {
		w.Abandon(o.Segment)
		w.act()
	}
	require.True(t, o.done)
	sent := len(w.tickets)
	w.run(deadlines.Gap)
	require.Len(t, w.tickets, sent)
	for _, pay := range w.tickets[issued:] {
		require.True(t, w.void[pay])
	}
}

func TestLateResultThatIsWrongIsDisputed(t *testing.T) {
	w := warm(t, 20)
	o, holder, task := w.silenced()
	w.run(time.Second)
	requireComplete(t, o)
	task.wrong = true
	holder.deliver(task)
	w.run(2 * time.Second)
	require.True(t, holder.Banned)
}

func TestLateResultTakesBackAWrongOutputThatIsNotYetListed(t *testing.T) {
	w := warm(t, 20)
	o, honest, _ := w.silenced()
	j := o.jobs[3]
	_, right := w.find(j.tasks[0])
	w.everyWorker(func(f *fakeWorker) { f.answer = func(task *fakeTask) { task.wrong = task.Profile == j.profile } })
	w.until(t, func() bool { return j.accepted != nil })
	require.False(t, o.done)
	w.everyWorker(func(f *fakeWorker) { f.answer = nil })
	honest.deliver(right)
	w.run(deadlines.Gap)
	requireComplete(t, o)
	require.NotZero(t, w.Counts.FoundWrong)
}

func TestLateResultCannotStandInForACheck(t *testing.T) {
	w := warm(t, 20)
	o, first, silent := w.silenced()
	j := o.jobs[0]
	j.requireCheck()
	w.until(t, func() bool { return !silent.cancelled.IsZero() })
	colluder, copied := w.find(j.tasks[0])
	silent.wrong, copied.wrong = true, true
	first.deliver(silent)
	colluder.deliver(copied)
	require.Nil(t, j.accepted)
	w.run(deadlines.Gap)
	requireComplete(t, o)
}

func TestLateResultDoesNotKeepItsJobFromItsOperator(t *testing.T) {
	w := newWorld(0, 1)
	for range 6 {
		w.join(Member{Operator: "only"}, false)
	}
	w.load(4, 20*time.Second)
	o, holder, task := w.silenced()
	w.until(t, func() bool { return !task.cancelled.IsZero() })
	holder.deliver(task)
	w.run(time.Second)
	requireComplete(t, o)
}

func TestLateResultWithNothingToBeComparedWithIsSampled(t *testing.T) {
	w := warm(t, 20)
	w.everyWorker(func(f *fakeWorker) { f.deaf, f.answer = true, withhold })
	tries := 0
	for ; w.Counts.FoundWrong == 0 && tries < 200; tries++ {
		w.everyWorker(func(f *fakeWorker) { f.failures, f.ejectedUntil = 0, time.Time{} })
		o := w.whole(0)
		holder, task := w.holder(o)
		w.until(t, func() bool { return o.done })
		if o.jobs[0].verdict == nil {
			task.wrong = true
			holder.deliver(task)
		}
		w.run(cancelTimeout + time.Second)
	}
	require.Less(t, tries, 200)
}

func TestWorkerThatIsStarvedForSecondsKeepsItsLinkAndThePayForWhatWasNotListed(t *testing.T) {
	w := warm(t, 20)
	w.unlisted = true
	_, holder, task := w.silenced()
	holder.lingers = true
	w.run(7 * time.Second)
	require.False(t, holder.aborted)
	require.Len(t, holder.history, 4, "it gets no more work meanwhile")
	holder.deliver(task)
	require.False(t, w.void[task.Pay])
}
