package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func (w *world) Charge(tickets []*work.Pay, charge v1.Book_Charge) {
	for _, pay := range tickets {
		if _, twice := w.charges[pay]; twice {
			panic("a ticket was charged twice")
		}
		w.charges[pay] = charge
	}
}

// list lists all of a segment's outputs, and bills it as a pipeline does.
func (w *world) list(o *outcome) {
	var names []string
	for _, out := range o.Outputs {
		names = append(names, out.Receipt.Job.Profile.Name)
	}
	w.Listed(o.Segment)
	w.Bill(o.Segment, names, v1.Book_CHARGE_FLAGGED)
}

// lose makes a segment a gap by the network's fault.
func (w *world) lose(seg *Segment) {
	w.Unlisted(seg)
	w.Bill(seg, nil, v1.Book_CHARGE_OPEN)
}

// charged sums what stands of the tickets that have a charge, from one on.
func (w *world) charged(from int, charge v1.Book_Charge) (sum ticket.Amount) {
	for _, pay := range w.tickets[from:] {
		if w.charges[pay] == charge {
			sum += w.stands(pay)
		}
	}
	return sum
}

func TestEveryTicketOfAListedJobIsChargedWithItsChecksAndHedges(t *testing.T) {
	w := warm(t, 20)
	w.fleet[0].slow, w.fleet[1].slow, w.fleet[1].crosses = 8, 8, true
	from := len(w.tickets)
	all := w.offer(20, 20*time.Second, func(channel int, _ ...func(*outcome)) *outcome {
		return w.stream(channel, func(o *outcome) { o.lastMs = 1900 + 20*uint32(channel) })
	})
	w.run(segmentTime + deadlines.Gap)
	requireComplete(t, all...)
	require.Positive(t, w.Counts.Tasks[purposeCheck])
	require.Positive(t, w.Counts.Tasks[purposeHedge])
	require.Equal(t, w.standing(from), w.charged(from, v1.Book_CHARGE_CHARGED))
}

func TestOnlyTheRenditionsThatAreListedAreCharged(t *testing.T) {
	w := alone(t)
	w.unlisted = true
	from := len(w.tickets)
	o := w.whole(0)
	w.until(t, func() bool { return o.done })
	require.Zero(t, w.charged(from, v1.Book_CHARGE_CHARGED), "nothing is charged before its listing")
	w.Bill(o.Segment, []string{o.Ladder[1].Name}, v1.Book_CHARGE_FLAGGED)
	require.Equal(t, o.Outputs[1].Price, w.charged(from, v1.Book_CHARGE_CHARGED))
	require.Equal(t, w.standing(from)-o.Outputs[1].Price, w.charged(from, v1.Book_CHARGE_FLAGGED))
}

func TestTheNewTicketOfALateResultHasItsJobsCharge(t *testing.T) {
	for _, charge := range []v1.Book_Charge{v1.Book_CHARGE_CHARGED, v1.Book_CHARGE_FLAGGED, v1.Book_CHARGE_OPEN} {
		w := warm(t, 20)
		w.unlisted = true
		o, holder, task := w.silenced()
		w.Disconnect(holder.Worker)
		w.run(deadlines.Gap)
		w.Unlisted(o.Segment)
		w.Bill(o.Segment, nil, charge)
		from := len(w.tickets)
		holder.running = nil
		w.Connect(holder.Member, false, holder)
		w.act()
		holder.deliver(task)
		holder.frozen = false
		w.run(2 * time.Second)
		require.Equal(t, task.Pay.Ticket.Size, w.charged(from, charge))
	}
}

func TestADamagedSourceIsChargedThoughItIsAGap(t *testing.T) {
	w := warm(t, 20)
	w.decide = func(o *outcome) { w.lose(o.Segment) }
	for _, f := range w.fleet {
		f.answer = func(task *fakeTask) { task.decline = work.BadSource }
	}
	from := len(w.tickets)
	w.whole(0)
	w.run(deadlines.Gap)
	require.Positive(t, w.standing(from))
	require.Equal(t, w.standing(from), w.charged(from, v1.Book_CHARGE_CHARGED))
}

// crossed has the only task of a job cancelled, and returns once the job has gone to others, who have yet to finish.
func (w *world) crossed(t *testing.T, checkPercent uint32) (*outcome, *fakeWorker, *fakeTask) {
	o := w.whole(0, func(o *outcome) { o.Ladder, o.CheckPercent = o.Ladder[:1], checkPercent })
	holder, task := w.holder(o)
	holder.frozen = true
	w.until(t, func() bool { return !task.cancelled.IsZero() })
	return o, holder, task
}

func TestResultThatCrossesItsCancelCountsAsACopy(t *testing.T) {
	for checkPercent, copies := range map[uint32]ticket.Amount{0: 1, 100: 2} {
		w := warm(t, 20)
		w.dice = highDice()
		from := len(w.tickets)
		o, holder, task := w.crossed(t, checkPercent)
		holder.deliver(task)
		holder.frozen = false
		w.run(deadlines.Gap)
		requireComplete(t, o)
		require.Equal(t, copies*task.Pay.Ticket.Size, w.standing(from), "with %d%% checked", checkPercent)
	}
}

// A cheat that waits for its cancel, and may know by then that a friend has the job, is caught as often as any other.
func TestResultThatCrossesItsCancelIsSampledAgain(t *testing.T) {
	const tries = 400
	w, refereed := warm(t, 20), 0
	for range tries {
		w.everyWorker(func(f *fakeWorker) { f.failures, f.ejectedUntil = 0, time.Time{} })
		o, holder, task := w.crossed(t, 0)
		holder.deliver(task)
		holder.frozen = false
		w.until(t, func() bool { return o.done })
		if o.jobs[0].verdict != nil {
			refereed++
		}
	}
	require.Greater(t, float64(refereed), tries*checkRate/2)
}

// The void of a cancelled task comes seconds later, and from memory. If the gateway dies first, only an uncharged ticket is repaid.
func TestATicketIsNotChargedWhileItsCancelIsUnanswered(t *testing.T) {
	for name, answer := range map[string]struct {
		give   func(*fakeWorker, *fakeTask)
		earned bool
	}{
		"no answer": {give: func(*fakeWorker, *fakeTask) {}},
		"a result":  {give: (*fakeWorker).deliver, earned: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := warm(t, 20)
			o, holder, task := w.silenced()
			w.until(t, func() bool { return o.done })
			requireComplete(t, o)
			require.False(t, w.void[task.Pay])
			require.Zero(t, w.charges[task.Pay])

			holder.onTime = onTimePerLate
			answer.give(holder, task)
			w.run(2 * cancelTimeout)
			require.Equal(t, answer.earned, !w.void[task.Pay])
			require.Equal(t, answer.earned, w.charges[task.Pay] == v1.Book_CHARGE_CHARGED)
		})
	}
}

func TestAJobThatARefereeCheckedHasThePriceOfItsTicket(t *testing.T) {
	for _, rate := range []ticket.Rate{25, 200} {
		w := alone(t)
		w.everyWorker(func(f *fakeWorker) { f.Rate = rate })
		from := len(w.tickets)
		o := w.whole(0, func(o *outcome) { o.CheckPercent = 100 })
		w.until(t, func() bool { return o.done })
		requireComplete(t, o)
		var price ticket.Amount
		for i, out := range o.Outputs {
			require.True(t, o.jobs[i].accepted.worker.Referee)
			price += out.Price
		}
		require.Equal(t, w.standing(from), price)
	}
}

func (w *world) PutInArrears(work.Debt, v1.Book_Charge) bool { return false }

// arrearsKeeper is a payer whose ledger takes over each debt that it is offered with a charge.
type arrearsKeeper struct {
	*world
	kept []v1.Book_Charge
}

func (k *arrearsKeeper) PutInArrears(_ work.Debt, charge v1.Book_Charge) bool {
	k.kept = append(k.kept, charge)
	return true
}

func TestAnEarnedResultOfADryAccountIsLeftWithTheLedger(t *testing.T) {
	for onTime, want := range map[int][]v1.Book_Charge{0: nil, onTimePerLate: {v1.Book_CHARGE_CHARGED}} {
		w := warm(t, 20)
		keeper := &arrearsKeeper{world: w}
		w.payroll.payer = keeper
		o, holder, task := w.silenced()
		w.until(t, func() bool { return o.done })
		w.noBooks, w.drawsNear = true, true
		w.Disconnect(holder.Worker)
		w.run(deadlines.Gap)
		holder.running, holder.onTime = nil, onTime
		w.Connect(holder.Member, false, holder)
		w.act()
		holder.deliver(task)
		holder.frozen = false
		w.run(5 * time.Second)
		require.Equal(t, want, keeper.kept)
		require.Len(t, w.payroll.debts, 1-len(want))
	}
}

// Starved workers each fall silent, and give their result just after its cancel. No two such results confirm each other, and no referee has room.
func TestAnAccountBearsOnlyTwoOfAJobsResultsThatCrossTheirCancels(t *testing.T) {
	w := newWorld(20, 0)
	requireComplete(t, w.load(40, 20*time.Second)...)
	w.everyWorker(func(f *fakeWorker) { f.history = nil })
	w.dice = highDice()
	from := len(w.tickets)
	o := w.whole(0, func(o *outcome) { o.Ladder, o.CheckPercent = o.Ladder[:1], 100 })
	w.until(t, func() bool {
		w.everyWorker(func(f *fakeWorker) {
			if f.frozen = len(f.history) > 0 && w.clock.Sub(o.first) < time.Second; f.frozen && !f.history[0].cancelled.IsZero() {
				f.deliver(f.history[0])
				f.history, f.running, f.frozen = nil, nil, false
			}
		})
		return o.done
	})
	requireComplete(t, o)
	price, charged := w.tickets[from].Ticket.Size, w.charged(from, v1.Book_CHARGE_CHARGED)
	require.Greater(t, w.standing(from), 4*price, "or this test shows nothing")
	require.Equal(t, 4*price, charged, "a run and its check, and a hedge of each")
	require.Equal(t, w.standing(from)-charged, w.charged(from, v1.Book_CHARGE_FLAGGED))
}
