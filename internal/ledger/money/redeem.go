package money

import (
	"bytes"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

func (s *funds) errUnknownBook(id []byte) error {
	if s.anyCellIsBehind() {
		return Refuse(Early, "there is no book %.16x yet; it may be one of standby money, which the cell has yet to hand over", id)
	}
	return Refuse(Unknown, "there is no book %.16x; if there was, it was paid or given back, and has been forgotten", id)
}

// Issuer returns the incarnation key that alone may sign a book's tickets.
func (m *Machine) Issuer(id ticket.BookID) (proof.Key, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	b := m.funds.books[id]
	if b == nil {
		return proof.Key{}, m.funds.errUnknownBook(id[:])
	}
	return proof.Key(b.Run), nil
}

// Paid returns the payment that a claim has had already, if any. A payment is final, so any node may tell.
func (m *Machine) Paid(c *moneyv1.Claim) *pb.Payment {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.funds.checkClaim(c) != nil {
		return nil
	}
	return m.funds.book(c.Book).Payment
}

// checkClaim passes a ticket that wins a prize in escrow, or has been paid it.
func (s *funds) checkClaim(c *moneyv1.Claim) error {
	b, slice := s.book(c.Book), sliceOf(c.Slice)
	switch {
	case b == nil:
		return s.errUnknownBook(c.Book)
	case !bytes.Equal(b.Run, c.Run) || !slice.Within(ticket.Amount(b.Prize)):
		return Refuse(Invalid, "the ticket is not one of book %x", b.Id)
	case b.Draw > s.round:
		return Refuse(Early, "book %x is drawn in round %d, and this is round %d", b.Id, b.Draw, s.round)
	case !slice.Covers(s.point(b)):
		return Refuse(Unmet, "the ticket did not win book %x", b.Id)
	case b.AwaitsVoids:
		return Refuse(Early, "book %x is paid once its gateway has reported its voids, and by round %d at the latest", b.Id, b.closesAt()+VoidRounds(s.rules))
	case b.State == pb.Book_STATE_RETURNED:
		return Refuse(Unmet, "the prize of book %x went back: its ticket was void, was a banned worker's, or was not claimed in time", b.Id)
	case b.Payment != nil && (!bytes.Equal(b.Payment.Worker, c.Worker) || b.Payment.Offset != c.Slice.Offset):
		return Refuse(Taken, "book %x has paid another ticket", b.Id)
	}
	if b.isHeld() && (!bytes.Equal(b.winner.Worker, c.Worker) || b.winner.Offset != c.Slice.Offset) {
		return Refuse(Taken, "book %x is held for another ticket", b.Id)
	}
	_, err := s.worker(c.Worker)
	return err
}

func (s *funds) redeem(c *moneyv1.Claim) (*pb.Payment, error) {
	return s.pay(s.book(c.Book), s.workers[proof.Key(c.Worker)], c.Slice.Offset)
}

// pay settles a drawn book with the holder of its winning ticket.
func (s *funds) pay(b *book, w *worker, offset uint64) (*pb.Payment, error) {
	if b.State == pb.Book_STATE_PAID {
		return b.Payment, nil
	}
	if w.HeldUntil > 0 {
		s.holdWin(b, w, offset)
		return nil, errBanned(w)
	}
	if w.Standing == pb.Worker_STANDING_BANNED {
		// Nobody else can win it, so the account need not wait out the claim period.
		s.giveBack(b)
		return nil, errBanned(w)
	}
	s.award(b, w, offset)
	return b.Payment, nil
}

func (s *funds) award(b *book, w *worker, offset uint64) {
	s.settle(b, pb.Book_STATE_PAID).Paid += b.Prize
	b.Payment = &pb.Payment{Book: b.Id, Worker: w.Key, Amount: b.Prize, Round: s.round, Offset: offset}
	o := s.operators[w.Operator]
	o.Balance += b.Prize
	today := s.today(o)
	today.Wins, today.Won = today.Wins+1, today.Won+b.Prize
	w.Won += b.Prize
	w.paidBy[payer{account: b.Account}] += b.Prize
	if b.awaitsCharge() {
		s.awaitCharge(b)
	}
	s.feed.touch(w.Worker)
	s.countChange(inLogs5)
}

// Claim returns the command's form of a ticket that this incarnation key is known to have signed.
func Claim(t *ticket.Ticket, incarnation proof.Key) *moneyv1.Claim {
	slice := &pb.Slice{Offset: uint64(t.Offset), Size: uint64(t.Size)}
	return &moneyv1.Claim{Book: t.Book[:], Slice: slice, Worker: t.Worker[:], Run: incarnation[:]}
}
