package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (w *world) lag(length time.Duration) {
	for range length / TickEvery {
		w.Lagging(w.clock, time.Second)
		w.run(TickEvery)
	}
}

func (w *world) newestJob(rung int) *job { return &w.segments.Back().Value.(*Segment).jobs[rung] }

func TestGatewaysOwnPauseBlamesNobody(t *testing.T) {
	w := warm(t, 20)
	before, voids := w.Counts, len(w.void)
	var all []*outcome
	for channel := range 10 {
		all = append(all, w.submit(channel, 0))
	}
	w.clock = w.clock.Add(2 * time.Second)
	w.run(time.Second)
	requireComplete(t, all)
	require.Equal(t, before.Stalls, w.Counts.Stalls)
	require.Equal(t, before.Runs[purposeHedge], w.Counts.Runs[purposeHedge])
	require.Len(t, w.void, voids)
}

func TestGatewaysOwnPausePastTheDeadlineSetsNobodyAside(t *testing.T) {
	w := warm(t, 4)
	for _, f := range w.fleet {
		f.slow = 100
	}
	for channel := range 5 {
		w.submit(channel, 0)
	}
	w.run(time.Second)
	w.clock = w.clock.Add(gapAfter)
	w.run(TickEvery)
	for _, worker := range w.linked {
		require.False(t, worker.benchedUntil.After(w.clock))
	}
}

func TestGatewayThatReadsLateVoidsNothingAndBlamesNobody(t *testing.T) {
	w := warm(t, 20)
	before, voids := w.Counts, len(w.void)
	for channel := range 10 {
		w.submit(channel, 0)
	}
	w.run(TickEvery)
	for _, f := range w.fleet {
		f.unread = true
	}
	w.lag(gapAfter + 2*cancelTimeout)
	require.Equal(t, before.Stalls, w.Counts.Stalls)
	require.Equal(t, before.Runs[purposeHedge], w.Counts.Runs[purposeHedge])
	for _, f := range w.fleet {
		f.unread = false
	}
	w.run(3 * time.Second)
	require.Len(t, w.void, voids)
	for _, f := range w.fleet {
		require.Empty(t, f.cancelled)
		require.Zero(t, f.strikes)
	}
}

func TestUnreadRunIsPaidOnlyIfItsResultCameAndWasRight(t *testing.T) {
	for name, c := range map[string]struct {
		answer     func(*fakeTask)
		void       bool
		foundWrong uint64
	}{
		"right": {func(*fakeTask) {}, false, 0},
		"idle":  {func(task *fakeTask) { task.ready = task.ready.Add(time.Hour) }, true, 0},
		"wrong": {func(task *fakeTask) { task.wrong = true }, true, 1},
	} {
		w := warm(t, 20)
		o := w.submit(0, 0)
		holder := w.holderOfTop()
		task := holder.tasks[0]
		c.answer(task)
		// It is hedged, and from then on its link goes unread.
		holder.frozen, holder.onTime = true, onTimePerLate
		for ; len(holder.runs) > 0 && !holder.runs[0].overdue; w.run(TickEvery) {
			holder.heard = w.clock
		}
		holder.frozen, holder.unread = false, true
		w.run(3 * time.Second)
		requireComplete(t, []*outcome{o})
		require.NotZero(t, task.cancelled, name)
		require.False(t, w.void[task.Pay], name)
		holder.unread = false
		w.run(2 * time.Second)
		require.Equal(t, c.void, w.void[task.Pay], name)
		require.Equal(t, c.foundWrong, w.Counts.FoundWrong, name)
	}
}

func TestGatewayThatLagsStillMovesAndHedgesJobs(t *testing.T) {
	for _, frozen := range []bool{true, false} {
		w := warm(t, 20)
		o := w.submit(0, 0)
		holder := w.holderOfTop()
		holder.frozen, holder.tasks[0].ready = frozen, w.clock.Add(time.Hour)
		w.lag(1200 * time.Millisecond)
		requireComplete(t, []*outcome{o})
	}
}

func TestGatewayThatOftenStallsStillFindsAStalledWorker(t *testing.T) {
	w := warm(t, 20)
	w.submit(0, 0)
	stalled := w.holderOfTop()
	stalled.frozen = true
	for range 5 {
		w.clock = w.clock.Add(100 * time.Millisecond)
		w.run(60 * time.Millisecond)
	}
	require.Empty(t, stalled.tasks)
}

func TestGatewayThatOftenStallsPaysNothingForUndoneWork(t *testing.T) {
	w := warm(t, 10)
	idler := w.fleet[0]
	idler.answer = func(task *fakeTask) { task.ready = task.sent.Add(time.Hour) }
	for range 200 {
		w.submit(0, 0)
		w.run(TickEvery)
		w.clock = w.clock.Add(100 * time.Millisecond)
		w.run(1500 * time.Millisecond)
	}
	paid := 0
	for _, task := range idler.history {
		if !w.void[task.Pay] {
			paid++
		}
	}
	require.Zero(t, paid)
}

func TestRevivedRunTakesBackAWrongOutputThatIsNotYetListed(t *testing.T) {
	w := warm(t, 20)
	for _, f := range w.fleet[:20] {
		f.answer = func(task *fakeTask) { task.ready = task.sent.Add(1500 * time.Millisecond) }
	}
	o := w.submit(0, 0)
	j := w.newestJob(3)
	for len(j.runs) < 2 {
		w.run(TickEvery)
	}
	honest, hedge := j.runs[0], j.runs[1]
	w.lag(100 * time.Millisecond)
	w.give(hedge, true)
	require.Same(t, hedge, j.accepted)
	w.give(honest, false)
	w.run(gapAfter)
	requireComplete(t, []*outcome{o})
	require.EqualValues(t, 1, w.Counts.FoundWrong)
}

func TestRevivedRunCannotStandInForACheck(t *testing.T) {
	w := warm(t, 20)
	for checked := 0; checked < 20; w.run(3 * time.Second) {
		for _, f := range w.fleet {
			f.strikes, f.benchedUntil, f.Banned = 0, time.Time{}, false
		}
		w.run(TickEvery)
		o := w.submit(0, 0)
		j, first := w.newestJob(0), w.holderOfTop()
		if j.check || j.spot {
			continue
		}
		silent := j.runs[0]
		for first.frozen = true; len(first.runs) > 0; {
			w.lag(TickEvery)
		}
		if first.frozen = false; j.check && len(j.runs) > 1 {
			checked++
			colluder := j.runs[0]
			w.run(200 * time.Millisecond)
			w.give(silent, true)
			w.give(colluder, true)
			w.run(gapAfter)
			requireComplete(t, []*outcome{o})
		}
	}
}

func TestWorkerThatKeepsItsLinkBusyIsStillHedgedAndUnpaid(t *testing.T) {
	w := warm(t, 20)
	idler := w.fleet[0]
	idler.flooding, idler.answer = true, func(task *fakeTask) { task.ready = task.sent.Add(time.Hour) }
	idler.deaf = true
	requireComplete(t, w.load(40, time.Minute))
	require.NotEmpty(t, idler.history)
	for _, task := range idler.history {
		require.True(t, w.void[task.Pay])
	}
}

func TestRevivedRunDoesNotKeepItsJobFromItsOperator(t *testing.T) {
	w := newWorld(1, 0, 1)
	for range 6 {
		w.join(Member{Operator: "only"}, false)
	}
	w.load(4, 20*time.Second)
	o := w.submit(0, 0)
	r, holder := w.newestJob(0).runs[0], w.holderOfTop()
	for holder.frozen = true; len(holder.runs) > 0; {
		w.lag(TickEvery)
	}
	w.give(r, false)
	w.run(time.Second)
	requireComplete(t, []*outcome{o})
}

func TestRevivedRunWithNothingToBeComparedWithIsSampled(t *testing.T) {
	w := warm(t, 20)
	for _, f := range w.fleet[:20] {
		f.deaf, f.answer = true, func(task *fakeTask) { task.ready = task.sent.Add(time.Hour) }
	}
	tries := 0
	for ; w.Counts.FoundWrong == 0 && tries < 200; tries++ {
		for _, f := range w.fleet {
			f.strikes, f.benchedUntil = 0, time.Time{}
		}
		o := w.submit(0, 0)
		j := w.newestJob(0)
		r := j.runs[0]
		for !o.done {
			w.lag(TickEvery)
		}
		if j.verdict == nil {
			w.give(r, true)
		}
		w.run(3 * time.Second)
	}
	require.Less(t, tries, 200)
}

func TestWorkerWithManyOpenCancelsGetsNoMore(t *testing.T) {
	w := warm(t, 3)
	idler := w.fleet[0]
	idler.flooding, idler.answer = true, func(task *fakeTask) { task.ready = task.sent.Add(time.Hour) }
	idler.deaf = true
	for range 300 {
		idler.strikes, idler.benchedUntil = 0, time.Time{}
		w.submit(0, 0)
		w.lag(time.Second)
	}
	require.InDelta(t, maxCancelled+idler.slots/2, len(idler.cancelled), float64(idler.slots)/2)
}
