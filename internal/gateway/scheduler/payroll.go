package scheduler

import (
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A Payer pays for tasks.
type Payer interface {
	// Issue returns a ticket, which the caller signs as it sends it, or nil if the account has no book with room for it.
	// Only a rerun is paid from the reserve.
	Issue(account string, rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) *work.Pay
	// Void voids what a ticket has beyond the price that stands.
	Void(pay *work.Pay, stands ticket.Amount, cause v1.Tally_Cause)
	// Charge tells the ledger who bears those of the tickets that are not void.
	Charge(tickets []*work.Pay, charge v1.Book_Charge)
	// Voided says what has become of the void of a whole ticket: the ledger has yet to answer, or it came too late.
	Voided(t *ticket.Ticket) (pending, stands bool)
	// SetAside keeps the price of these debts, and of no others, from being spent. If an account is dry, the network's fund advances it.
	SetAside(debts []work.Debt)
	// MayVoid reports whether that has been done for a debt, or a ticket with that draw can wait no longer.
	MayVoid(d work.Debt, draw ticket.Round) bool
	// Repay is Issue for a debt that is earned.
	Repay(d work.Debt) *work.Pay
	// Keep makes an earned debt outlast this gateway. It must stay set aside until it is paid.
	Keep(d work.Debt, charge v1.Book_Charge)
	// PutInArrears is for a debt that Repay could not pay, and reports whether the ledger has taken it over. It must stay set aside until then.
	PutInArrears(d work.Debt, charge v1.Book_Charge) bool
}

// A payroll issues and voids the tickets of tasks, pays for results that came late (debts.go), and says which tickets
// their account is charged for (bills.go). Nothing else calls the Payer. It starts and cancels no task.
type payroll struct {
	*environment
	payer Payer
	// debts holds the late results that await a ticket, oldest first.
	debts []*debt
}

// taskPay is the payroll's part of a task.
type taskPay struct {
	// pay is its ticket, and extra a second for what it turned out to cost beyond that.
	pay, extra *work.Pay
	// extraSlice is the book and slice of extra, and outlasts its void.
	extraSlice ticket.Ticket
	// owed says that its ticket stands with no output, because the source was damaged.
	owed bool
	// billed says that its tickets are on a bill, and surplus that they are beyond what the account bears.
	billed, surplus bool
}

// workerPay is the payroll's part of a worker.
type workerPay struct {
	// onTime counts its results that came before their listings, less those that have paid for a late one.
	// debts counts its own among the payroll's.
	onTime, debts int
}

// issue returns a ticket for a task, or nil if its account cannot pay.
// It keeps checks out of the books of first tasks, where the gaps would give the sample away.
func (p *payroll) issue(t *task, price ticket.Amount) *work.Pay {
	return p.payer.Issue(t.seg.request.Account, t.purpose != purposeFirst, price, t.worker.Key, t.job.id)
}

// reprice brings a task's pay to the price of the frames that were really sent, and reports whether its account could pay that.
// Only the difference is issued, as the task's extra ticket, or made void.
func (p *payroll) reprice(t *task) bool {
	price := t.seg.final().Price(t.rate, t.job.profile)
	if price <= t.pay.Ticket.Size {
		p.cutPay(t, price)
		return true
	}
	if t.extra = p.issue(t, price-t.pay.Ticket.Size); t.extra != nil {
		t.extraSlice = ticket.Ticket{Book: t.extra.Book.ID, Slice: t.extra.Ticket.Slice}
	} else if t.seg.isUnwanted() {
		t.owed = true // Its sender must not have the workers' time for nothing.
		p.billEarned(t)
	}
	return t.extra != nil
}

// cutPay voids what a task's tickets have beyond a price.
func (p *payroll) cutPay(t *task, price ticket.Amount) {
	size := t.pay.Ticket.Size
	if price < size {
		p.payer.Void(t.pay, price, v1.Tally_CAUSE_REPRICED)
	}
	if rest := price - min(price, size); t.extra != nil && rest < t.extra.Ticket.Size {
		if p.payer.Void(t.extra, rest, v1.Tally_CAUSE_REPRICED); rest == 0 {
			t.extra = nil
		}
	}
}

// payForDamage lets a job's tickets stand, for as much of the source as each task was sent. No receipt can
// come of a damaged source, and its sender would otherwise have the workers' time for nothing.
func (p *payroll) payForDamage(j *job) {
	for _, t := range slices.Concat(j.tasks, j.seg.failed) {
		if t.job == j && t.pay != nil && t.output == nil {
			t.owed = true
			p.cutPay(t, j.seg.dispatched().Lasting(t.chunks[len(t.chunks)-1].toMs).Price(t.rate, j.profile))
			p.billEarned(t)
		}
	}
}

// tickets returns those of a task that are not void.
func (t *task) tickets() []*work.Pay { return remove([]*work.Pay{t.pay, t.extra}, nil) }

func (p *payroll) void(t *task, cause v1.Tally_Cause) {
	if !t.owed {
		for _, pay := range t.tickets() {
			p.payer.Void(pay, 0, cause)
		}
		t.pay, t.extra = nil, nil
	}
}
