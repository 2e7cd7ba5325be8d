package money

import (
	"bytes"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A late result may be earned when its account is dry, and the fund is empty or the pledge has missed its draw. The fund lends nothing
// then, since the worker may be the tenant's own. The ledger keeps the order as the account's arrears, and fills it from the
// account's next money, or once staff approve an advance. See journal/decisions/payments/arrears.md.

func (a *account) hasUnpaid(id []byte) bool {
	return slices.ContainsFunc(a.unpaid, func(u *moneyv1.UnpaidOrder) bool { return bytes.Equal(u.Order.Id, id) })
}

// keepAsArrears takes an order that its account cannot pay, and reports whether the ledger will pay its worker.
func (s *funds) keepAsArrears(incarnation []byte, order *pb.BuyBooksRequest_Order) bool {
	a := s.accounts[order.Account]
	if _, err := s.worker(order.EarnedBy); err != nil || !s.since(version7) || order.Least > maxFunded-s.fund.Arrears {
		return false
	}
	if !a.hasUnpaid(order.Id) {
		a.unpaid = append(a.unpaid, &moneyv1.UnpaidOrder{Run: incarnation, Order: order})
		a.Arrears += order.Least
		s.fund.Arrears += order.Least
		s.tallyOrder(order)
		s.feed.touch(a.Account)
		s.payArrears(a) // The order itself may have had no right to the reserve.
	}
	return true
}

// payArrears fills the oldest orders that the account now has money for. Each gets a book that its worker wins in the next round.
func (s *funds) payArrears(a *account) {
	for len(a.unpaid) > 0 && a.Frozen == 0 && a.unpaid[0].Order.Least <= s.spendable(a)+a.Reserve {
		run, order := a.unpaid[0].Run, a.unpaid[0].Order
		a.unpaid = a.unpaid[1:]
		a.Arrears -= order.Least
		s.fund.Arrears -= order.Least

		fromDeposit := min(order.Least, s.spendable(a))
		a.Deposit -= fromDeposit
		a.Reserve -= order.Least - fromDeposit
		s.openBook(a, &book{
			Book: &pb.Book{
				Id: order.Id, Account: a.Name, Run: run, Prize: order.Least, Draw: s.round + 1, State: pb.Book_STATE_ESCROWED,
				Rerun: order.Rerun, FromReserve: fromDeposit == 0, ReservePart: order.Least - fromDeposit, Charge: chargeOf(order), ForArrears: true,
			},
			winner: &pb.Stub{Book: order.Id, Size: order.Least, Worker: order.EarnedBy},
		})
		s.feed.touch(a.Account)
	}
}

// advanceForArrears lends an account at most the amount, and only as much as pays whole orders.
func (s *funds) advanceForArrears(a *account, amount uint64) {
	s.addAdvance(a, min(amount, s.fund.Balance))
	s.payArrears(a)
	s.collectDues(a)
}

func chargeOf(order *pb.BuyBooksRequest_Order) pb.Book_Charge {
	if order.Charge == pb.Book_CHARGE_CHARGED || order.Charge == pb.Book_CHARGE_OPEN {
		return order.Charge
	}
	return pb.Book_CHARGE_FLAGGED
}

func (s *funds) allArrears() (all []*moneyv1.UnpaidOrder) {
	if s.fund.Arrears > 0 {
		for _, name := range keys(s.accounts) {
			all = append(all, s.accounts[name].unpaid...)
		}
	}
	return all
}
