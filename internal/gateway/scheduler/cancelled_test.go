package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// holdTop submits a segment, and silences the worker of its top rendition, as a full or cut link would.
func (w *world) holdTop() (*outcome, *run, *fakeWorker) {
	o := w.submit(0, 0)
	r, holder := w.newestJob(0).runs[0], w.holderOfTop()
	holder.frozen = true
	return o, r, holder
}

func TestResultThatCrossesItsCancelIsEarnedUntilItsRenditionIsListed(t *testing.T) {
	for _, wait := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		w := warm(t, 20)
		w.unlisted = true
		_, r, holder := w.holdTop()
		pay := r.pay
		holder.onTime = 0
		w.run(wait)
		require.Empty(t, holder.runs)
		w.give(r, false)
		w.run(gapAfter)
		require.False(t, w.void[pay], wait)
	}
}

func TestResultsAfterListingArePaidOneForEveryTwentyOnTime(t *testing.T) {
	for _, lagging := range []bool{false, true} {
		for onTime, paid := range map[int]bool{19: false, 20: true} {
			w := warm(t, 20)
			o, r, holder := w.holdTop()
			pay := r.pay
			if holder.onTime = onTime; lagging {
				w.lag(TickEvery)
			}
			w.run(time.Second)
			require.True(t, o.done)
			w.give(r, false)
			require.Equal(t, paid, !w.void[pay], "%d on time, lagging: %t", onTime, lagging)
			require.Less(t, holder.onTime, 20)
			require.NotZero(t, holder.strikes)
		}
	}
}

func TestAcknowledgedCancelVoidsItsTicketAndEndsTheTask(t *testing.T) {
	w := warm(t, 20)
	_, r, holder := w.holdTop()
	pay := r.pay
	w.run(time.Second)
	require.False(t, w.void[pay], "its result may be on the way")
	holder.frozen = false
	w.run(TickEvery)
	require.True(t, w.void[pay])
	_, wanted := holder.Assignment(r.id)
	require.False(t, wanted)
}

func TestUnansweredCancelAbortsTheLinkAndWhatHadComeStillCounts(t *testing.T) {
	for _, came := range []bool{false, true} {
		w := warm(t, 20)
		w.unlisted = true
		_, r, holder := w.holdTop()
		pay := r.pay
		w.run(cancelTimeout)
		require.False(t, holder.aborted)
		holder.unread = true // Which keeps the link from ending.
		w.run(time.Second)
		require.True(t, holder.aborted)
		if came {
			w.give(r, false)
		}
		holder.reconnect()
		require.Equal(t, !came, w.void[pay])
	}
}

func TestAbandonedSegmentCostsNothingMore(t *testing.T) {
	w := warm(t, 20)
	issued := len(w.tickets)
	o := w.submit(0, 0)
	w.Abandon(w.clock, w.newestJob(0).seg)
	require.True(t, o.done)
	w.Abandon(w.clock, o.segment)
	sent := len(w.tickets)
	w.run(gapAfter)
	require.Len(t, w.tickets, sent)
	for _, pay := range w.tickets[issued:] {
		require.True(t, w.void[pay])
	}
}
