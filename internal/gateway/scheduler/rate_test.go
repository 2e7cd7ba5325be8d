package scheduler

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// standing sums what is not void of the tickets from one on.
func (w *world) standing(from int) (sum ticket.Amount) {
	for _, pay := range w.tickets[from:] {
		sum += w.stands(pay)
	}
	return sum
}

func (w *world) stands(pay *work.Pay) ticket.Amount {
	if pay == nil || w.void[pay] {
		return 0
	}
	return cmp.Or(w.trimmed[pay], pay.Ticket.Size)
}

func (w *world) paidFor(task *fakeTask) ticket.Amount {
	return w.stands(task.Pay) + w.stands(task.extra)
}

func TestOnlyTheDifferenceOfAPriceIsIssued(t *testing.T) {
	for _, ms := range []uint32{1900, 2000, 2100} {
		w := alone(t)
		from := len(w.tickets)
		o := w.stream(0, func(o *outcome) { o.lastMs = ms })
		w.run(2 * segmentTime)
		requireComplete(t, o)
		var issued ticket.Amount
		for _, pay := range w.tickets[from:] {
			issued += pay.Ticket.Size
		}
		moreExpensive, _ := work.Reference.Lasting(max(ms, 2000)).Prices(ticket.DefaultRate, o.Ladder)
		require.Equal(t, moreExpensive, issued, "%d ms", ms)
	}
}

func TestSecondTicketIsVoidWithTheFirst(t *testing.T) {
	w := alone(t)
	from := len(w.tickets)
	w.fleet[0].answer = withhold
	o := w.stream(0, func(o *outcome) { o.lastMs = 2100 })
	w.until(t, func() bool { return o.done })
	w.run(time.Second)
	require.NotNil(t, w.fleet[0].history[0].extra)
	require.Zero(t, w.standing(from))
}

func (w *world) setRate(f *fakeWorker, rate ticket.Rate) {
	m := f.Member
	m.Rate = rate
	w.Update(m)
}

func TestJobIsPaidAtTheRateOfItsStart(t *testing.T) {
	for _, rate := range []ticket.Rate{1, 150, 20 * ticket.DefaultRateCap} {
		for _, ms := range []uint32{1900, 2000, 2100} {
			w := alone(t)
			issued := len(w.tickets)
			o := w.stream(0, func(o *outcome) { o.lastMs = ms })
			w.run(time.Second)
			w.setRate(w.fleet[0], rate)
			w.run(segmentTime)
			requireComplete(t, o)
			agreed, _ := work.Reference.Lasting(ms).Prices(ticket.DefaultRate, o.Ladder)
			require.Equal(t, agreed, w.standing(issued), "rate %d, %d ms", rate, ms)
			var usage ticket.Amount
			for _, out := range o.Outputs {
				usage += out.Price
			}
			require.Equal(t, agreed, usage, "rate %d, %d ms", rate, ms)
		}
	}
}

func TestDamagedSourceIsPaidAtTheRateOfItsStart(t *testing.T) {
	w := alone(t)
	issued := len(w.tickets)
	o := w.stream(0)
	w.run(time.Second)
	w.setRate(w.fleet[0], 20*ticket.DefaultRateCap)
	w.Damaged(o.Segment)
	agreed, _ := work.Reference.Lasting(o.input.Ms).Prices(ticket.DefaultRate, o.Ladder)
	require.Equal(t, agreed, w.standing(issued))
}
