package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// standing sums what is not void of the tickets from one on.
func (w *world) standing(from int) (sum ticket.Amount) {
	for _, pay := range w.tickets[from:] {
		if stands, cut := w.trimmed[pay]; cut && !w.void[pay] {
			sum += stands
		} else if !w.void[pay] {
			sum += pay.Ticket.Size
		}
	}
	return sum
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
