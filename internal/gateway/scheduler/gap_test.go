package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// proposedWithoutItsHolder has a listing proposed on a referee's word, while the first worker has yet to answer its cancel.
func proposedWithoutItsHolder(t *testing.T, onTime int) (*world, *outcome, *fakeWorker, *fakeTask) {
	t.Helper()
	w := warm(t, 20)
	w.unlisted = true
	o, holder, task := w.silenced()
	for takenBack := true; takenBack; takenBack = w.Review(o.Segment, Sampled) {
		w.until(t, func() bool { return o.done && !w.Awaits(o.Segment, w.clock) })
		o.done = false
	}
	holder.onTime = onTime
	return w, o, holder, task
}

// Nobody can fetch a gap, so no result for it is a copy. See journal/bugs/payments/result-for-a-gap.md.
func TestResultIsEarnedIfItsProposedListingBecomesAGap(t *testing.T) {
	relink := func(w *world, f *fakeWorker) {
		f.running = nil
		w.Connect(f.Member, false, f)
		w.act()
	}
	orders := map[string]func(*world, *Segment, *fakeWorker, *fakeTask){
		"it comes before the gap is known": func(w *world, seg *Segment, f *fakeWorker, task *fakeTask) {
			f.deliver(task)
			w.Unlisted(seg)
		},
		"it comes after that": func(w *world, seg *Segment, f *fakeWorker, task *fakeTask) {
			w.Unlisted(seg)
			f.deliver(task)
		},
		"it is handed in before the gap is known": func(w *world, seg *Segment, f *fakeWorker, task *fakeTask) {
			w.Disconnect(f.Worker)
			relink(w, f)
			f.deliver(task)
			w.run(2 * time.Second)
			w.Unlisted(seg)
		},
		"it is handed in after that": func(w *world, seg *Segment, f *fakeWorker, task *fakeTask) {
			w.Disconnect(f.Worker)
			w.Unlisted(seg)
			relink(w, f)
			f.deliver(task)
		},
	}
	for name, order := range orders {
		t.Run(name, func(t *testing.T) {
			for _, onTime := range []int{0, onTimePerLate} {
				w, o, holder, task := proposedWithoutItsHolder(t, onTime)
				from := len(w.tickets)
				order(w, o.Segment, holder, task)
				holder.frozen = false
				w.run(3 * time.Second)
				require.Equal(t, task.Pay.Ticket.Size, w.stands(task.Pay)+w.standing(from), "with %d in time", onTime)
				require.Equal(t, onTime+1, holder.onTime, "it counts as in time, and uses up no others")
				require.Empty(t, w.payroll.debts)
			}
		})
	}
}

func TestAGapPaysNoLateResultOfAnotherSegment(t *testing.T) {
	w, listed, holder, task := proposedWithoutItsHolder(t, 0)
	w.Listed(listed.Segment)
	holder.deliver(task)
	gap := w.whole(1)
	w.until(t, func() bool { return gap.done })
	from := len(w.tickets)
	w.Unlisted(gap.Segment)
	w.run(3 * time.Second)
	require.Zero(t, w.stands(task.Pay)+w.standing(from))
	require.Len(t, w.payroll.debts, 1)
}

func TestResultIsEarnedIfItFollowsOnlyAProposalThatWasRefused(t *testing.T) {
	w, o, holder, task := proposedWithoutItsHolder(t, 0)
	from := len(w.tickets)
	holder.deliver(task)
	require.False(t, w.Review(o.Segment, Sampled))
	w.list(o)
	holder.frozen = false
	w.run(3 * time.Second)
	require.Equal(t, task.Pay.Ticket.Size, w.stands(task.Pay)+w.standing(from))
}
