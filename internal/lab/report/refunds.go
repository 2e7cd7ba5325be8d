package report

import tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"

// Refunds is what became of the prizes that accounts paid in the whole run, by the ledger's last word.
type Refunds struct {
	RefundFigures
	// Accounts has the figures of each group of accounts, by its name in the scenario.
	Accounts map[string]*RefundFigures `json:"accounts"`
}

// RefundFigures are sums of prizes.
type RefundFigures struct {
	Paid    Number `json:"paid"`
	Charged Number `json:"charged"`
	// Pending is not charged, and will be refunded when its time is up.
	Pending    Number `json:"pending"`
	Repaid     Number `json:"repaid"`
	Owed       Number `json:"owed"`
	Unapproved Number `json:"unapproved"`
	// FromFund is all that the fund has given or must give without staff's approval: repaid, approved and owed, or advanced.
	FromFund Number `json:"from_fund"`
	// PledgesSold is what the fund paid for void tickets, and PledgesWon the prizes that those won it.
	PledgesSold Number `json:"pledges_sold"`
	PledgesWon  Number `json:"pledges_won"`
}

func (f *facts) refunds() Refunds {
	all, groupOf := Refunds{Accounts: map[string]*RefundFigures{}}, map[string]*RefundFigures{}
	for _, a := range f.plan.Accounts {
		groupOf[a.Name] = obtain(all.Accounts, a.Group)
	}
	if f.ledger == nil {
		return all
	}
	add := func(account string, change func(*RefundFigures)) {
		if change(&all.RefundFigures); groupOf[account] != nil {
			change(groupOf[account])
		}
	}
	for _, a := range f.ledger.Ledger.Accounts {
		add(a.Name, func(r *RefundFigures) {
			r.Paid += Number(a.Paid)
			r.Pending += Number(a.Paid - a.Repaid - a.Owed - a.Denied)
			r.Repaid += Number(a.Repaid)
			r.Owed += Number(a.Owed)
			r.Unapproved += Number(a.Unapproved)
			r.FromFund += Number(a.Repaid + a.Owed - a.Unapproved + a.Advanced)
			r.PledgesSold += Number(a.PledgesSold)
			r.PledgesWon += Number(a.PledgesWon)
		})
	}
	for _, b := range f.ledger.Ledger.Books {
		if b.State == tombolav1.Book_STATE_PAID && b.Charge == tombolav1.Book_CHARGE_CHARGED {
			add(b.Account, func(r *RefundFigures) {
				r.Charged += Number(b.Prize)
				r.Pending -= Number(b.Prize)
			})
		}
	}
	return all
}
