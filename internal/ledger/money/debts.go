package money

import (
	"bytes"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// A gateway's file of debts may be of any age, so only the ledger decides which of them are still owed.
// Each report says how far its run has settled them. For the rest the ledger remembers all that may have paid one,
// however long the gateway is away. See journal/decisions/payments/kept-debts.md.

// takeOverDebt pays a late result for a run that has stopped. It ignores one that is malformed, which must not hold up the rest.
func (s *funds) takeOverDebt(d *pb.EarnedDebt) {
	order, run := d.GetOrder(), s.membership.findRun(d.GetRun())
	_, unknown := s.worker(order.GetEarnedBy())
	wellFormed := unknown == nil && len(order.Id) == len(ticket.BookID{}) && order.Least > 0 && s.accounts[order.Account] != nil
	if !wellFormed || !mayStillOwe(run, d) {
		return
	}
	if run.Sequence >= d.VoidingReport {
		s.payDebt(d)
	} else if !slices.ContainsFunc(run.DebtsAwaitingVoids, func(o *pb.EarnedDebt) bool { return bytes.Equal(o.Order.Id, order.Id) }) {
		run.DebtsAwaitingVoids = append(run.DebtsAwaitingVoids, d) // A dead run's last report can reach the log after its successor's calls.
	}
}

// mayStillOwe is false if a debt has been paid by its own book or its first ticket, or if the ledger cannot tell.
func mayStillOwe(run *moneyv1.Runs_Run, d *pb.EarnedDebt) bool {
	if run.GetOwesFrom() == 0 || d.Report < run.OwesFrom {
		return false
	}
	isItsVoid := func(m *moneyv1.Runs_BookMark) bool {
		return m.Report == d.VoidingReport && bytes.Equal(m.Book, d.VoidBook)
	}
	return !hasPaidWhole(run, d.Order.Id) && !slices.ContainsFunc(run.UntakenVoids, isItsVoid)
}

func hasPaidWhole(run *moneyv1.Runs_Run, book []byte) bool {
	return slices.ContainsFunc(run.GetPaidWhole(), func(m *moneyv1.Runs_BookMark) bool { return bytes.Equal(m.Book, book) })
}

// payDebt uses the book that the run had bought for a debt, or else keeps it as arrears.
func (s *funds) payDebt(d *pb.EarnedDebt) {
	order := d.Order
	switch b := s.book(order.Id); {
	case b == nil:
		s.keepAsArrears(d.Run, order)
	case !bytes.Equal(b.Run, d.Run) || b.Prize != order.Least || b.ForArrears || b.VoidTotal > 0:
	case b.State == pb.Book_STATE_RETURNED: // Nobody claimed it in time.
		s.forget(b)
		s.keepAsArrears(d.Run, order)
	default:
		s.giveWhole(b, order)
	}
}

// giveWhole makes an order's worker the winner of its book, unless the run has done that.
func (s *funds) giveWhole(b *book, order *pb.BuyBooksRequest_Order) {
	if b.awaitsCharge() && order.Charge != pb.Book_CHARGE_OPEN {
		s.mark(b, chargeOf(order))
	}
	if b.State != pb.Book_STATE_ESCROWED || b.winner != nil {
		return
	}
	s.tallyOrder(order)
	if b.winner = (&pb.Stub{Book: b.Id, Size: b.Prize, Worker: order.EarnedBy}); b.Draw <= s.round {
		s.refile(b, s.round+1)
	}
}

// tallyOrder counts as issued what the ledger pays with no ticket.
func (s *funds) tallyOrder(order *pb.BuyBooksRequest_Order) {
	s.tally([]*pb.ReportRequest_WorkerTally{{Worker: order.EarnedBy, Tally: &pb.Tally{Tickets: 1, Value: order.Least}}})
}

// followDebts takes a run's newest report, and the answer to its voids.
func (s *funds) followDebts(run *moneyv1.Runs_Run, r *pb.ReportRequest, answer *pb.ReportResponse) {
	if run.OwesFrom == 0 {
		run.OwesFrom = r.Sequence + 1 // It began before version 7, when nothing was remembered.
	}
	for _, book := range slices.Concat(answer.TooLate, answer.Refused) {
		run.UntakenVoids = append(run.UntakenVoids, &moneyv1.Runs_BookMark{Report: r.Sequence, Book: book})
	}
	run.OwesFrom = max(run.OwesFrom, r.OwesFrom)
	settled := func(m *moneyv1.Runs_BookMark) bool { return m.Report < run.OwesFrom }
	run.UntakenVoids, run.PaidWhole = slices.DeleteFunc(run.UntakenVoids, settled), slices.DeleteFunc(run.PaidWhole, settled)

	waiting := run.DebtsAwaitingVoids
	run.DebtsAwaitingVoids = nil
	for _, d := range waiting {
		s.takeOverDebt(d)
	}
}

// rememberIfPaidWhole comes before a book is forgotten. One that has paid a debt has a single ticket, and no void.
func (s *funds) rememberIfPaidWhole(b *book) {
	if b.Payment == nil || b.Payment.Offset > 0 || b.VoidTotal > 0 {
		return
	}
	if run := s.membership.findRun(b.Run); run.GetOwesFrom() > 0 {
		run.PaidWhole = append(run.PaidWhole, &moneyv1.Runs_BookMark{Report: run.Sequence + 1, Book: b.Id})
	}
}
