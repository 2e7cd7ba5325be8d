package scheduler

import (
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A bill holds a job's earned tickets, with those of its checks and hedges, until it is known who bears them.
// It does not point to its segment, since a late result can keep it for an hour.
type bill struct {
	tickets []*work.Pay
	// damaged says that a referee found the source damaged.
	damaged bool
	// late counts its results that answered a cancel, and were of no use.
	late int
	// charge is unspecified until Bill is called.
	charge v1.Book_Charge
}

// Bill charges the account for the segment's jobs of these renditions, and for those whose source is damaged. The other jobs get the
// charge that is given. It also covers tickets that are earned later. If it is never called, the network's fund bears them all.
func (s *Scheduler) Bill(seg *Segment, listed []string, others v1.Book_Charge) {
	s.payroll.charge(seg, listed, others)
}

func (p *payroll) charge(seg *Segment, listed []string, others v1.Book_Charge) {
	for _, j := range seg.jobs {
		j.bill.charge = others
		if slices.Contains(listed, j.profile.Name) || j.bill.damaged && !seg.isUnwanted() {
			j.bill.charge = v1.Book_CHARGE_CHARGED
		}
		p.addToBill(j.bill)
	}
}

// billEarned puts a task's tickets on its job's bill, once it is settled that they stand. A charge is final,
// and a void that was to follow it would die with this gateway.
func (p *payroll) billEarned(t *task) {
	if !t.billed {
		t.billed = true
		p.addToBill(t.billTo(), t.tickets()...)
	}
}

// An account bears the late results of a run and its check, as it does hedges. More come of starved workers, or of a tenant's own.
const chargedLateResults = 2

func (t *task) countLate() {
	t.job.bill.late++
	t.surplus = t.job.bill.late > chargedLateResults
}

func (t *task) billTo() *bill {
	if t.surplus {
		return &bill{charge: v1.Book_CHARGE_FLAGGED}
	}
	return t.job.bill
}

// addToBill passes on all that the bill holds, once its charge is known.
func (p *payroll) addToBill(b *bill, earned ...*work.Pay) {
	b.tickets = append(b.tickets, earned...)
	if b.charge != v1.Book_CHARGE_UNSPECIFIED {
		p.payer.Charge(b.tickets, b.charge)
		b.tickets = nil
	}
}

// price is that of an accepted job's ticket.
func (j *job) price() ticket.Amount { return j.seg.final().Price(j.accepted.usageRate(), j.profile) }

// usageRate is that of a task's ticket. A referee has none, so its output has the rate of a worker that it checked, or else the default.
func (t *task) usageRate() ticket.Rate {
	if !t.worker.Referee {
		return t.rate
	}
	if i := slices.IndexFunc(t.job.tasks, func(o *task) bool { return o.pay != nil }); i >= 0 {
		return t.job.tasks[i].rate
	}
	return min(ticket.DefaultRate, t.seg.request.RateCap)
}
