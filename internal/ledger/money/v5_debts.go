package money

import (
	"slices"
	"strings"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A redone change had its money once already, so it has all of it again. What is not there is lent, as a debt.
// One stays only if the logs lack a change, or are of a release that logged no prizes and no bonds.

// lend brings the funds of the record with this scope up to an amount that is about to be taken from them.
func (s *funds) lend(scope string, funds, debt *uint64, amount uint64) {
	if amount > *funds {
		*debt += amount - *funds
		*funds, s.debtors[scope] = amount, debt
	}
}

// collectDebts follows every command, so nothing that comes to a debtor can be spent.
func (s *funds) collectDebts() {
	for _, scope := range keys(s.debtors) {
		debt := s.debtors[scope]
		collect := func(funds *uint64) {
			paid := min(*funds, *debt)
			*funds, *debt = *funds-paid, *debt-paid
		}
		if name, ok := strings.CutPrefix(scope, accountScope); !ok {
			collect(&s.operators[strings.TrimPrefix(scope, operatorScope)].Balance)
		} else if a := s.accounts[name]; a.Deposit+a.Reserve > 0 {
			collect(&a.Deposit)
			collect(&a.Reserve)
			s.feed.touch(a.Account)
		}
		if *debt == 0 {
			delete(s.debtors, scope)
		}
	}
}

// recallBooks takes back a debtor's open books before they are paid. A life that lacked them has spent their money.
func (s *funds) recallBooks() {
	for _, round := range keys(s.due) {
		for _, b := range slices.Clone(s.due[round]) {
			if a := s.accounts[b.Account]; b.State == pb.Book_STATE_ESCROWED && !b.isHeld() && a.Debt > a.Deposit+a.Reserve {
				s.giveBack(b)
			}
		}
	}
}

func (s *funds) findDebtors() {
	for _, a := range s.accounts {
		if a.Debt > 0 {
			s.debtors[a.scope()] = &a.Debt
		}
	}
	for _, o := range s.operators {
		if o.Debt > 0 {
			s.debtors[o.scope()] = &o.Debt
		}
	}
}
