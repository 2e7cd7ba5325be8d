package money

import (
	"bytes"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// takeOverDebt pays a late result for a run that has stopped: with the book that it had bought for that, or else as arrears.
// It ignores one that is malformed, which must not hold up the rest.
func (s *state) takeOverDebt(d *pb.EarnedDebt, entropy []byte) {
	order := d.GetOrder()
	_, unknown := s.worker(order.GetEarnedBy())
	wellFormed := unknown == nil && checkKey("run", d.Run) == nil && len(order.Id) == len(ticket.BookID{}) && order.Least > 0 && s.accounts[order.Account] != nil
	if !wellFormed || s.round >= d.Round+s.rules.ReceiptRounds || !s.tookVoidOf(d) {
		return
	}
	switch b := s.book(order.Id); {
	case b == nil:
		s.keepAsArrears(d.Run, order)
	case bytes.Equal(b.Run, d.Run) && b.Prize == order.Least:
		whole := &pb.Stub{Book: b.Id, Size: b.Prize, Worker: order.EarnedBy}
		s.charge([]*pb.Stub{whole}, chargeOf(order), entropy)
		s.lodgeStub(whole, entropy)
	}
}

// tookVoidOf reports whether a debt's first ticket was made void. If not, that is its pay.
func (s *state) tookVoidOf(d *pb.EarnedDebt) bool {
	if d.VoidingReport == 0 {
		return true
	}
	for _, g := range s.gateways {
		if run := g.incarnation(d.Run); run != nil {
			// A run that has sent a later report had the answer, and kept the debt.
			untaken := slices.Concat(run.Answer.GetTooLate(), run.Answer.GetRefused())
			stands := slices.ContainsFunc(untaken, func(book []byte) bool { return bytes.Equal(book, d.VoidBook) })
			return run.Sequence > d.VoidingReport || run.Sequence == d.VoidingReport && !stands
		}
	}
	return false
}
