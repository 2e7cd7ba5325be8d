package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func TestResultAfterItsListingIsPaidOnceItsWorkerHasGivenTwentyInTime(t *testing.T) {
	w := warm(t, 20)
	_, holder, task := w.silenced()
	holder.onTime = 0
	w.run(time.Second)
	from := len(w.tickets)
	holder.deliver(task)
	holder.frozen, holder.onTime = false, onTimePerLate-1
	w.run(time.Minute)
	require.True(t, w.void[task.Pay])
	require.Zero(t, w.standing(from))
	holder.onTime++
	w.run(time.Minute)
	require.Equal(t, task.Pay.Ticket.Size, w.standing(from))
	require.Zero(t, holder.onTime)
}

func TestResultThatCrossesItsCancelBeforeTheListingCountsTowardTheTwenty(t *testing.T) {
	w := warm(t, 20)
	w.unlisted = true
	_, holder, task := w.silenced()
	holder.onTime = 0
	w.run(time.Second)
	require.NotZero(t, task.cancelled)
	holder.deliver(task)
	require.Equal(t, 1, holder.onTime)
}

// The worker made the output itself, but a gateway cannot tell that from a copy. See journal/bugs/payments/late-result-or-copy.md.
func TestResultAfterItsListingIsNotPaidIfItsWorkerGivesNoMore(t *testing.T) {
	w := warm(t, 20)
	_, holder, task := w.silenced()
	holder.onTime = 0
	w.run(time.Second)
	from := len(w.tickets)
	holder.deliver(task)
	holder.frozen = false
	w.run(time.Minute)
	require.Zero(t, w.stands(task.Pay)+w.standing(from))
	require.Len(t, w.payroll.debts, 1, "it is still paid if 20 come in time within the hour")
}

func TestResultIsHandedInOnALaterLink(t *testing.T) {
	for name, test := range map[string]struct {
		listed, malformed, noBooks, paid bool
		onTime                           int
		away                             time.Duration
	}{
		"before its rendition is listed":     {paid: true},
		"after a minute":                     {away: time.Minute, paid: true},
		"while its account has no book":      {noBooks: true, paid: true},
		"after the listing":                  {listed: true},
		"after the listing, as one in 20":    {listed: true, onTime: onTimePerLate, paid: true},
		"malformed":                          {malformed: true},
		"when the gateway has long moved on": {away: recallFor + time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w := warm(t, 20)
			w.unlisted = !test.listed
			_, holder, task := w.silenced()
			w.Disconnect(holder.Worker)
			w.run(time.Second + test.away)
			require.True(t, w.void[task.Pay])

			from := len(w.tickets)
			holder.running, holder.onTime, task.malformed, w.noBooks = nil, test.onTime, test.malformed, test.noBooks
			w.Connect(holder.Member, false, holder)
			w.act()
			holder.deliver(task)
			holder.deliver(task)
			holder.frozen, w.noBooks = false, false
			w.run(2 * time.Second)
			var price ticket.Amount
			if test.paid {
				price = task.Pay.Ticket.Size
			}
			require.Equal(t, price, w.standing(from))
			require.True(t, holder.Idle())
			require.Empty(t, w.unanswered)
		})
	}
}

func TestResultThatIsHandedInGetsANewTicketOnlyIfItsFirstIsVoid(t *testing.T) {
	for _, tooLate := range []bool{false, true} {
		w := warm(t, 20)
		_, holder, task := w.silenced()
		w.Disconnect(holder.Worker)
		w.run(2 * time.Second)
		from := len(w.tickets)
		holder.running, holder.onTime, w.voidsPending = nil, onTimePerLate, true
		w.Connect(holder.Member, false, holder)
		w.act()
		holder.deliver(task)
		holder.frozen = false
		w.run(5 * time.Second)
		require.Zero(t, w.standing(from))

		w.voidsPending, w.voidsLate = false, tooLate
		w.run(2 * time.Second)
		require.Equal(t, tooLate, w.standing(from) == 0)
		require.Empty(t, w.payroll.debts)
	}
}

func TestSegmentThatBecomesAGapByTheNetworksFaultCostsNothing(t *testing.T) {
	w := warm(t, 20)
	w.unlisted = true // The ledger pauses.
	from := len(w.tickets)
	o := w.stream(0)
	w.run(segmentTime + deadlines.Gap)
	w.lose(o.Segment)
	w.run(time.Minute)
	require.Positive(t, w.standing(from), "its workers are paid")
	require.Equal(t, w.standing(from), w.charged(from, v1.Book_CHARGE_OPEN), "all of that is refunded")
}

func TestResultThatIsHandedInIsPaidThoughItsAccountHasRunDry(t *testing.T) {
	for name, dryAlready := range map[string]bool{"while its worker was away": false, "before its link ended": true} {
		w := warm(t, 20)
		_, holder, task := w.silenced()
		w.noBooks = dryAlready
		w.Disconnect(holder.Worker)
		w.run(2 * time.Second)
		from := len(w.tickets)
		holder.running, holder.onTime, w.noBooks = nil, onTimePerLate, true
		w.Connect(holder.Member, false, holder)
		w.act()
		holder.deliver(task)
		holder.frozen = false
		w.run(time.Minute)
		require.Equal(t, task.Pay.Ticket.Size, w.stands(task.Pay)+w.standing(from), name)
		require.Empty(t, w.covers, name)
		require.False(t, w.Unsettled(), name)
	}
}

func TestTicketThatADryAccountCannotCoverIsVoidOnceNoResultCanCome(t *testing.T) {
	for name, end := range map[string]func(*world, *fakeWorker){
		"its draw is near":  func(w *world, _ *fakeWorker) { w.drawsNear = true },
		"it is forgotten":   func(w *world, _ *fakeWorker) { w.run(recallFor) },
		"its gateway stops": func(w *world, _ *fakeWorker) { w.VoidUnsettled() },
		"its worker had none": func(w *world, f *fakeWorker) {
			f.frozen = false
			w.Connect(f.Member, false, f)
		},
		"its worker has another engine": func(w *world, f *fakeWorker) {
			m := f.Member
			m.Engine = "another"
			w.Connect(m, false, f)
		},
		"its worker ignores the recall": func(w *world, f *fakeWorker) {
			w.Connect(f.Member, false, f)
			w.run(cancelTimeout + time.Second)
		},
	} {
		w := warm(t, 20)
		_, holder, task := w.silenced()
		holder.running, w.noBooks = nil, true
		w.Disconnect(holder.Worker)
		w.run(2 * time.Second)
		require.False(t, w.void[task.Pay], name)
		require.True(t, w.Unsettled(), name)
		end(w, holder)
		w.run(2 * time.Second)
		require.True(t, w.void[task.Pay], name)
		require.False(t, w.Unsettled(), name)
	}
}

func TestResultThatIsHandedInAfterItsDrawIsPaidThoughItsAccountWasDryAllAlong(t *testing.T) {
	w := warm(t, 20)
	w.fundIsFull = true
	_, holder, task := w.silenced()
	from := len(w.tickets)
	holder.running, holder.onTime, w.noBooks, w.drawsNear = nil, onTimePerLate, true, true
	w.Disconnect(holder.Worker)
	w.run(time.Minute)
	w.Connect(holder.Member, false, holder)
	w.act()
	holder.deliver(task)
	holder.frozen = false
	w.run(time.Minute)
	require.Equal(t, task.Pay.Ticket.Size, w.stands(task.Pay)+w.standing(from))
}

func TestSegmentsThatAreKeptForRecallsAreCountedWithTheirOutputs(t *testing.T) {
	const sourceBytes, outputBytes, fit = 2000, 500, 2
	const segmentBytes = sourceBytes + 4*outputBytes
	w, held := warm(t, 20), 0
	w.RecallMemory = RecallMemory{Limit: (fit+1)*segmentBytes - 1, Count: func(bytes int) { held = bytes }}
	var kept []*Segment
	for range fit + 2 {
		o, holder, _ := w.silenced()
		w.Disconnect(holder.Worker)
		w.until(t, func() bool { return o.done })
		for _, j := range o.jobs {
			j.accepted.output.Data = make([]byte, outputBytes)
		}
		kept = append(kept, o.Segment)
	}
	w.run(time.Second)
	require.Equal(t, fit*segmentBytes, held)
	require.Len(t, w.unanswered, 4*fit)
	require.Same(t, kept[len(kept)-fit], w.unanswered[0].seg)
	w.run(recallFor)
	require.Zero(t, held)
}
