package scheduler

import (
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A bill holds a job's tickets, with those of its checks and hedges, until it is known who bears them.
// It does not point to its segment, since a late result can keep it for an hour.
type bill struct {
	tickets []*work.Pay
	// damaged says that a referee found the source damaged.
	damaged bool
	// charge is unspecified until Bill is called.
	charge v1.Book_Charge
}

// Bill charges the account for the segment's jobs of these renditions, and for those whose source is damaged. The other jobs get the
// charge that is given. It also covers tickets that are issued later. If it is never called, the network's fund bears them all.
func (s *Scheduler) Bill(seg *Segment, listed []string, others v1.Book_Charge) {
	s.payroll.charge(seg, listed, others)
}

func (p *payroll) charge(seg *Segment, listed []string, others v1.Book_Charge) {
	for _, j := range seg.jobs {
		j.bill.charge = others
		if slices.Contains(listed, j.profile.Name) || j.bill.damaged && !seg.unwanted {
			j.bill.charge = v1.Book_CHARGE_CHARGED
		}
		p.addToBill(j.bill, nil)
	}
}

// addToBill takes a new ticket, if there is one, and passes on all that the bill holds once its charge is known.
func (p *payroll) addToBill(b *bill, pay *work.Pay) {
	if pay != nil {
		b.tickets = append(b.tickets, pay)
	}
	if b.charge != v1.Book_CHARGE_UNSPECIFIED {
		p.payer.Charge(b.tickets, b.charge)
		b.tickets = nil
	}
}
