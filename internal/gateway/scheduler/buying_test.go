package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

func TestResultsThatLieUnreadAreNotBoughtAgainThoughTheGatewaySeemsWell(t *testing.T) {
	w := warm(t, 20)
	o := w.whole(0)
	holder, _ := w.holder(o)
	w.run(TickEvery)
	before := w.Counts.Tasks
	holder.unread = true
	w.run(3 * time.Second)
	require.Equal(t, before, w.Counts.Tasks)
	holder.unread = false
	w.run(time.Second)
	requireComplete(t, o)
}

func TestNoCheckOrHedgeStartsThatCannotBeListed(t *testing.T) {
	for _, resent := range []bool{false, true} {
		w := warm(t, 20)
		w.noReruns, w.fleet[20].frozen, w.fleet[20].state = true, true, silent
		o := w.whole(0, func(o *outcome) { o.Resent = resent })
		if holder, _ := w.holder(o); !resent {
			for _, task := range holder.running {
				task.withheld = true
			}
		}
		w.run(deadlines.Gap - 200*time.Millisecond)
		require.False(t, o.done)
		before := w.Counts.Tasks
		w.noReruns = false
		w.run(time.Second)
		require.True(t, o.done)
		require.Equal(t, before, w.Counts.Tasks)
	}
}

func TestHedgeThatWaitedForRoomFirstReadsWhatHasComeSince(t *testing.T) {
	w := warm(t, 20)
	mayBuy := true
	o := w.whole(0, func(o *outcome) { o.MayBuy = func() bool { return mayBuy } })
	holder, _ := w.holder(o)
	for _, task := range holder.running {
		task.ready = w.clock.Add(1200 * time.Millisecond)
	}
	mayBuy = false
	w.run(1100 * time.Millisecond)
	require.Equal(t, behind, holder.attempts[0].lag)
	holder.unread = true
	w.run(200 * time.Millisecond)
	mayBuy = true
	w.run(500 * time.Millisecond)
	holder.unread = false
	w.run(time.Second)
	requireComplete(t, o)
	require.Zero(t, w.Counts.Tasks[purposeHedge])
}

func TestNothingIsBoughtOnADoubtfulLease(t *testing.T) {
	w := warm(t, 20)
	mayBuy, before := false, len(w.tickets)
	o := w.stream(0, func(o *outcome) { o.MayBuy = func() bool { return mayBuy } })
	w.run(300 * time.Millisecond)
	require.Len(t, w.tickets, before)
	mayBuy = true
	w.run(segmentTime + time.Second)
	requireComplete(t, o)
}

func TestNoCheckIsBoughtOnADoubtfulLease(t *testing.T) {
	w := warm(t, 20)
	w.fleet[20].frozen, w.fleet[20].state = true, silent
	mayBuy := true
	o := w.stream(0, func(o *outcome) { o.MayBuy = func() bool { return mayBuy } })
	w.run(time.Second)
	mayBuy = false
	w.CheckAll(o.Segment)
	before := len(w.tickets)
	w.run(2 * time.Second)
	require.Len(t, w.tickets, before)
	mayBuy = true
	w.run(2 * time.Second)
	requireComplete(t, o)
}

func TestResultThatArrivedBeforeItsListingIsEarnedHoweverLateItIsRead(t *testing.T) {
	w := warm(t, 20)
	o, holder, task := w.silenced()
	w.until(t, func() bool { return !task.cancelled.IsZero() })
	holder.onTime, holder.unread, task.ready = 0, true, w.clock
	w.until(t, func() bool { return o.done })
	require.True(t, w.Awaits(o.Segment, w.clock))
	w.run(time.Second)
	holder.deliver(task)
	require.False(t, w.void[task.Pay])
}

func TestFrozenWorkerIsFoundWithNoJobAtIt(t *testing.T) {
	w := warm(t, 2)
	w.fleet[0].frozen, w.fleet[2].frozen = true, true
	w.run(time.Second)
	require.False(t, w.fleet[0].usable())
	require.True(t, w.Fleet().Heard)
	w.fleet[1].frozen = true
	w.run(1700 * time.Millisecond)
	require.False(t, w.Fleet().Heard)
	for i, f := range w.fleet {
		require.Equal(t, i == 1, w.Responds(f.Worker))
	}
	w.fleet[0].frozen = false
	w.run(2 * TickEvery)
	require.True(t, w.fleet[0].usable())
}

func TestOutputThatOverrunsEverywhereBlamesNobody(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	for !o.done {
		for _, a := range slices.Clone(o.attempts) {
			w.Overran(a.worker, a.tasks[0].id)
		}
		w.act()
		w.run(TickEvery)
	}
	w.run(cancelTimeout + time.Second)
	w.everyWorker(func(f *fakeWorker) {
		require.Zero(t, f.failures)
		require.False(t, f.aborted)
		require.True(t, f.Idle())
	})
}

func TestListingWaitsBrieflyForAResultThatWouldGoUnpaid(t *testing.T) {
	for onTime, waits := range map[int]bool{0: true, 4 * onTimePerLate: false} {
		w := warm(t, 20)
		w.unlisted = true
		o := w.whole(0)
		holder, _ := w.holder(o)
		holder.deaf, holder.onTime = true, onTime
		for _, j := range o.jobs {
			j.disputed = true // A referee makes it, so that only pay is at stake.
		}
		for _, task := range holder.running {
			task.withheld = true
		}
		w.until(t, func() bool { return o.done })
		ready := w.clock
		w.run(TickEvery)
		require.Equal(t, waits, w.Awaits(o.Segment, ready))
		failures := holder.failures
		holder.failures = ejectAt
		require.False(t, w.Awaits(o.Segment, ready), "it is on trial")
		holder.failures = failures
		w.run(answerGrace)
		require.False(t, w.Awaits(o.Segment, w.clock), "a second review waits no longer")
	}
}

func TestAttemptThatNeverLeftCostsNothingAndStartsAgain(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	holder, _ := w.holder(o)
	require.WithinRange(t, o.attempts[0].startBy, w.clock, w.clock.Add(deadlines.Gap))
	unsent := holder.running
	holder.running = nil
	for _, task := range unsent {
		w.Unsent(holder.Worker, task.ID)
		require.True(t, w.void[w.tickets[task.Pay.Ticket.Offset]])
	}
	w.run(segmentTime + time.Second)
	requireComplete(t, o)
	require.Zero(t, holder.failures)
}

func TestHedgeThatIsHeldUpWhileItWaitsForReadingReadsAgain(t *testing.T) {
	for _, obstacle := range []string{"lease", "budget"} {
		t.Run(obstacle, func(t *testing.T) {
			w := warm(t, 20)
			mayBuy := true
			o := w.whole(0, func(o *outcome) { o.MayBuy = func() bool { return mayBuy } })
			holder, _ := w.holder(o)
			holder.flooding = true
			for _, task := range holder.running {
				task.withheld = true
			}
			w.until(t, holder.attempts[0].lags)
			require.Zero(t, w.Counts.Tasks[purposeHedge], "the hedge waits for the link to be read")

			if obstacle == "lease" {
				mayBuy = false
			} else {
				w.hedges = -hedgeBurst
			}
			w.run(time.Second)
			holder.unread = true
			for _, task := range holder.running {
				task.withheld = false
			}
			w.run(time.Second)
			mayBuy, w.hedges = true, leastBurst
			w.run(200 * time.Millisecond)
			holder.unread = false
			w.run(time.Second)
			requireComplete(t, o)
			require.Zero(t, w.Counts.Tasks[purposeHedge])
		})
	}
}

func TestWithholderThatFloodsItsLinkIsHedgedThoughTheLeaseFlickers(t *testing.T) {
	w := warm(t, 20)
	began := w.clock
	o := w.whole(0, func(o *outcome) {
		o.MayBuy = func() bool { return w.clock.Sub(began)%(400*time.Millisecond) < 370*time.Millisecond }
	})
	holder, _ := w.holder(o)
	holder.flooding = true
	for _, task := range holder.running {
		task.withheld = true
	}
	w.run(3 * time.Second)
	requireComplete(t, o)
}
