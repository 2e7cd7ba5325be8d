package scheduler

import (
	"cmp"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A gateway keeps this many debts to one worker that are not earned yet, for this long.
const maxDebts, debtFor = 256, time.Hour

// A result that comes after its rendition was listed may be a copy. One is paid for this many that came on time.
const onTimePerLate = 20

// A debt is a late result whose own tickets are void. It gets a new one once the ledger has taken that void, and its worker
// has given as many results in time as it needs. If its account can buy no book, the ledger takes it over.
type debt struct {
	work.Debt
	worker *Worker
	task   work.TaskID
	bill   *bill
	needs  int
	since  time.Time
	// draw is the first of its void tickets' draws.
	draw ticket.Round
}

func (t *task) debt(first *Recalled) work.Debt {
	return work.Debt{First: first.Ticket, Extra: t.extraSlice, Account: t.seg.request.Account, Rerun: t.purpose != purposeFirst, Price: t.seg.final().Price(t.rate, t.job.profile)}
}

func (w *workerPay) countOnTime() { w.onTime++ }

// payLate settles the pay for a result that answered a cancel, and reports whether its own ticket stands. If not, it may become a debt.
func (p *payroll) payLate(t *task) (stands bool) {
	t.countLate()
	mayBeCopy := t.fetchable && t.output.Offset >= t.fetchableAt && !t.seg.isGap()
	if mayBeCopy {
		t.seg.possibleCopies = append(t.seg.possibleCopies, t)
	}
	switch w := t.worker; {
	case !mayBeCopy:
		w.countOnTime()
	case w.onTime >= onTimePerLate:
		w.onTime -= onTimePerLate
	default:
		p.owe(t, onTimePerLate)
		return false
	}
	if t.recalled != nil && t.pay == nil {
		p.owe(t, 0)
	}
	return t.pay != nil
}

func (p *payroll) owe(t *task, needs int) {
	first, draw := cmp.Or(t.recalled, t.held()), t.firstDraw()
	if p.void(t, v1.Tally_CAUSE_LATE); first != nil && (needs == 0 || t.worker.debts < maxDebts) {
		t.worker.debts++
		p.debts = append(p.debts, &debt{t.debt(first), t.worker, t.id, t.billTo(), needs, p.now, draw})
	}
}

// countAsInTime is for a late result that has turned out to be no copy. Its debt waits for no others, or else its worker gets back those that paid for it.
func (p *payroll) countAsInTime(t *task) {
	t.worker.onTime++
	if i := slices.IndexFunc(p.debts, func(d *debt) bool { return d.worker == t.worker && d.task == t.id && d.needs > 0 }); i >= 0 {
		p.debts[i].needs = 0
	} else {
		t.worker.onTime += onTimePerLate
	}
}

// coverDebts has money set aside for each result that is earned or may yet be handed in, since its account could run dry meanwhile.
// A ticket whose link has ended is made void only then.
func (p *payroll) coverDebts(recallable []*task) {
	var debts []work.Debt
	for _, d := range p.debts {
		// One that still waits for results in time is covered just before its draw, which is the last chance to pledge its tickets.
		if d.worker.onTime >= d.needs || p.payer.MayVoid(d.Debt, d.draw) {
			debts = append(debts, d.Debt)
		}
	}
	for _, t := range recallable {
		debts = append(debts, t.debt(t.recalled))
	}
	p.payer.SetAside(debts)
	for _, t := range recallable {
		if t.pay != nil && p.payer.MayVoid(t.debt(t.recalled), t.firstDraw()) {
			p.void(t, v1.Tally_CAUSE_UNANSWERED)
		}
	}
}

// payDebts needs no link, since the ledger pays a winner unasked.
func (p *payroll) payDebts() {
	p.debts = slices.DeleteFunc(p.debts, func(d *debt) bool {
		over := d.needs > 0 && p.now.Sub(d.since) > debtFor || p.payDebt(d)
		if over {
			d.worker.debts--
		}
		return over
	})
}

func (p *payroll) payDebt(d *debt) bool {
	w := d.worker
	if w.onTime < d.needs {
		return false
	}
	pending, stands := p.payer.Voided(&d.First)
	if stands {
		return true
	}
	w.onTime, d.needs = w.onTime-d.needs, 0 // It is earned for good.
	if pending {
		p.payer.Keep(d.Debt, d.bill.charge)
		return false
	}
	pay := p.payer.Repay(d.Debt)
	if pay == nil {
		p.payer.Keep(d.Debt, d.bill.charge)
		return p.payer.PutInArrears(d.Debt, d.bill.charge)
	}
	if p.addToBill(d.bill, pay); w.state < closing {
		w.link.Queue(Send{Kind: work.KindRepay, Head: &work.Repay{Task: d.task, Pay: *pay}})
	}
	return true
}
