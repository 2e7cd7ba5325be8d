package money

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// An account pays every prize first. It bears one only if a gateway charges the winning ticket, which it does once the job is listed.
// Any other prize is refunded. So a gateway that dies, freezes or loses a race needs no case here. See journal/decisions/payments/fund.md.

// fundPayer stands for the network's fund where an account's name is expected. No account has an empty name.
const fundPayer = ""

// leastChargeWait allows for a segment, which may take 6 s to be listed.
const leastChargeWait = 10 * time.Second

// ChargeRounds is how long after its draw a prize waits for its charge. The book is remembered at least that long.
func ChargeRounds(r *pb.Rules) uint64 {
	return min(max(r.BookRounds, roundsIn(r, leastChargeWait)), r.ReceiptRounds)
}

// awaitCharge files a prize that has just been paid for its refund. A gateway whose voids held the payment up has had that time for its charges too.
func (s *funds) awaitCharge(b *book) {
	s.accounts[b.Account].awaitingCharge += b.Prize
	switch wait := ChargeRounds(s.rules); {
	case !s.since(version7):
		s.refile(b, s.round+wait)
	case s.round >= b.closesAt()+max(wait, VoidRounds(s.rules)):
		s.refundPrize(b)
	default:
		s.refile(b, max(b.closesAt()+wait, s.round+min(wait, roundsIn(s.rules, leastChargeWait))))
	}
}

func (b *book) awaitsCharge() bool {
	return b.State != pb.Book_STATE_RETURNED && (b.Charge == pb.Book_CHARGE_OPEN || b.Charge == pb.Book_CHARGE_FLAGGED)
}

// A payer gets a share of a winner's bond, if that is forfeited: the account that paid a prize, or the fund once that is refunded.
type payer struct {
	account  string
	refunded bool
}

func (b *book) payer() payer { return payer{b.Account, b.Charge == pb.Book_CHARGE_REFUNDED} }

// shareOf returns a payer's share of a bond, with no amount yet.
func (s *funds) shareOf(p payer) *moneyv1.Convict_Refund {
	switch {
	case !p.refunded:
		return &moneyv1.Convict_Refund{Account: p.account}
	case !s.since(version7):
		return &moneyv1.Convict_Refund{Account: fundPayer}
	}
	return &moneyv1.Convict_Refund{Account: fundPayer, PaidBy: p.account}
}

// hideCharge is for a book that is not drawn yet, whose charge would tell which tickets can win.
func hideCharge(b *pb.Book) *pb.Book {
	if b.Charge == pb.Book_CHARGE_CHARGED || b.Charge == pb.Book_CHARGE_FLAGGED {
		b = proto.CloneOf(b)
		b.Charge = pb.Book_CHARGE_OPEN
	}
	return b
}

// charge marks the books whose winning tickets are among the stubs.
func (s *funds) charge(stubs []*pb.Stub, mark pb.Book_Charge, entropy []byte) {
	for _, stub := range stubs {
		b := s.book(stub.Book)
		if b == nil || !b.awaitsCharge() {
			continue
		}
		s.seal(b.Draw, entropy)
		if !s.missesPoint(b, stub) {
			s.mark(b, mark)
		}
	}
}

// mark sets a book's charge. A paid book whose charge is final has only to be forgotten.
func (s *funds) mark(b *book, charge pb.Book_Charge) {
	b.edit()
	b.Charge = charge
	if b.Payment != nil && !b.awaitsCharge() {
		s.accounts[b.Account].awaitingCharge -= b.Prize
		s.refile(b, b.Payment.Round+s.rules.ReceiptRounds)
	}
}

// refundPrize makes the fund the payer of a prize that nobody has charged.
func (s *funds) refundPrize(b *book) {
	a, w := s.accounts[b.Account], s.workers[proof.Key(b.Payment.Worker)]
	s.owe(a, b, s.approvedPart(a, b, w))
	w.forgetPrize(b)
	s.mark(b, pb.Book_CHARGE_REFUNDED)
	w.paidBy[b.payer()] += b.Prize
	if convict := s.convicts[string(w.Key)]; convict != nil {
		s.moveShareToFund(convict, b)
	}
}

// refundPrizesOf comes before a forfeit. An account could otherwise get a share of the bond for a prize, and then all of that prize.
func (s *funds) refundPrizesOf(w *worker) {
	for _, round := range keys(s.due) {
		if round > s.round+ChargeRounds(s.rules) {
			break
		}
		for _, b := range slices.Clone(s.due[round]) {
			if b.awaitsCharge() && bytes.Equal(b.Payment.GetWorker(), w.Key) {
				s.refundPrize(b)
			}
		}
	}
}

// moveShareToFund gives the fund the share of a held bond that was set aside for a prize.
func (s *funds) moveShareToFund(convict *moneyv1.Convict, b *book) {
	i := slices.IndexFunc(convict.Refunds, func(r *moneyv1.Convict_Refund) bool { return r.Account == b.Account && r.Paid >= b.Prize })
	if i < 0 {
		return
	}
	from, to := convict.Refunds[i], s.shareOf(b.payer())
	to.Amount, to.Paid = scale(from.Amount, b.Prize, from.Paid), b.Prize
	from.Amount -= to.Amount
	from.Paid -= to.Paid
	convict.Refunds = append(convict.Refunds, to)
}

// scale returns amount × part / whole. The part must be at most the whole.
func scale(amount, part, whole uint64) uint64 {
	high, low := bits.Mul64(amount, part)
	scaled, _ := bits.Div64(high, low, whole)
	return scaled
}
