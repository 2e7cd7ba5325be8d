package money

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

func (s *state) redoWithdrawFunds(c *pb.Change, r *pb.WithdrawFundsRequest) error {
	a, err := s.catalog.accountFor(redoer, r.Account, ownerOrAdmin)
	if err = cmp.Or(err, checkAmounts(r.Deposit, r.Reserve)); err != nil {
		return err
	}
	return s.transfer(redoer, outward, a.scope(), r, func() error {
		if !s.paidEarly(c, a.Name, "", r.Deposit+r.Reserve) {
			s.relockFunds(a, r.Deposit, r.Reserve)
		}
		return nil
	})
}

func (s *state) relockFunds(a *account, deposit, reserve uint64) {
	s.funds.lend(a.scope(), &a.Deposit, &a.Debt, deposit)
	s.funds.lend(a.scope(), &a.Reserve, &a.Debt, reserve)
	s.funds.lockFunds(a, "", deposit, reserve)
}

func (s *state) redoWithdrawEarnings(c *pb.Change, r *pb.WithdrawEarningsRequest) error {
	o, err := s.funds.operatorFor(redoer, r.Operator, ownerOrAdmin)
	if err = cmp.Or(err, checkAmounts(r.Amount)); err != nil {
		return err
	}
	return s.transfer(redoer, outward, o.scope(), r, func() error {
		if !s.paidEarly(c, "", o.Name, r.Amount) {
			s.relockEarnings(o, r.Amount)
		}
		return nil
	})
}

func (s *state) relockEarnings(o *operator, amount uint64) {
	s.funds.lend(o.scope(), &o.Balance, &o.Debt, amount)
	s.funds.lockEarnings(o, "", amount)
}

func indexOfWithdrawal(all []*moneyv1.Unlock, account, operator string, amount uint64) int {
	return slices.IndexFunc(all, func(u *moneyv1.Unlock) bool {
		return u.GetAccount() == account && u.GetOperator() == operator && u.Amount == amount
	})
}

// paidEarly reports, once, that a withdrawal's payout was redone before it. That takes a withdrawal that comes out of order.
func (s *state) paidEarly(c *pb.Change, account, operator string, amount uint64) bool {
	if !s.hasAnyAfter(c) {
		return false
	}
	l := s.lineage
	at := indexOfWithdrawal(l.PaidEarly, account, operator, amount)
	if at >= 0 {
		l.PaidEarly = slices.Delete(l.PaidEarly, at, at+1)
	}
	return at >= 0
}

// errPaidTwice is for a change that the ledger then has, though it moved nothing.
var errPaidTwice = Refuse(Taken, "the ledgers before and after a restore both paid this withdrawal, and it is taken once; check that the money was not sent twice")

// redoPayout ends the wait of a withdrawal. The money has left even if the logs lack that, so then it is taken now.
// If they lack nothing, another life's payout has ended that wait.
func (s *state) redoPayout(c *pb.Change, p *pb.Change_Payout) error {
	a, o := s.catalog.accounts[p.Account], s.funds.operators[p.Operator]
	if (a == nil) == (o == nil) {
		return Refuse(Unknown, "there is no account or operator %.80q", cmp.Or(p.Account, p.Operator))
	}
	scope := accountScope + p.Account
	if a == nil {
		scope = o.scope()
	}
	payOut := func() error {
		at := indexOfWithdrawal(s.funds.unlocks, p.Account, p.Operator, p.Amount)
		if at < 0 && s.hasAllBefore(c) {
			return errPaidTwice
		}
		if at < 0 {
			if at = len(s.funds.unlocks); a != nil {
				s.relockFunds(a, p.Amount, 0)
			} else {
				s.relockEarnings(o, p.Amount)
			}
			s.lineage.PaidEarly = append(s.lineage.PaidEarly, s.funds.unlocks[at])
		}
		s.funds.unlock(s.funds.unlocks[at])
		s.funds.unlocks = slices.Delete(s.funds.unlocks, at, at+1)
		return nil
	}
	if err := checkAmounts(p.Amount); err != nil {
		return err
	}
	if c.LifeUnixMs != 0 {
		return payOut()
	}
	// A Redo of version 4 may have made it, and noted only this id.
	return s.transfer(redoer, outward, scope, &pb.WithdrawEarningsRequest{RequestId: fmt.Sprintf("payout %d/%d", c.RestoredUnixMs, c.Serial)}, payOut)
}

// escrow takes the prize of a book that is not in escrow out of its account's funds.
func (s *state) escrow(b *book) {
	a := s.catalog.accounts[b.Account]
	s.funds.lend(a.scope(), a.source(b), &a.Debt, b.Prize)
	*a.source(b) -= b.Prize
	a.Escrow += b.Prize
	if s.funds.book(b.Id) == nil {
		s.funds.books[ticket.BookID(b.Id)] = b
		s.funds.file(b, s.round+1)
	}
	s.feed.touch(a.Account)
}

func (s *state) checkBook(b *pb.Book) error {
	_, err := s.catalog.accountFor(redoer, b.GetAccount(), ownerOrAdmin)
	if len(b.GetId()) != len(ticket.BookID{}) || b.GetPrize() == 0 {
		return Refuse(Invalid, "it names no book, or no prize")
	}
	return cmp.Or(err, checkAmounts(b.Prize))
}

// unhold takes a book off its winner's held wins.
func (s *state) unhold(b *book) {
	if b.isHeld() {
		w := s.funds.workers[proof.Key(b.winner.Worker)]
		w.HeldWins -= min(b.Prize, w.HeldWins)
		s.feed.touch(w.Worker)
	}
}

func holdOf(book []byte) string { return "book " + hex.EncodeToString(book) }

func (s *state) redoPrize(c *pb.Change, p *pb.Change_Prize) error {
	// Its run is nobody's key, so none of its tickets can be redeemed.
	logged := &book{Book: &pb.Book{Id: p.Book, Account: p.Account, Prize: p.Amount, FromReserve: p.FromReserve, Run: new(proof.Key)[:], Draw: s.round}}
	w, err := s.funds.worker(p.Worker)
	if err = cmp.Or(err, s.checkBook(logged.Book)); err != nil {
		return err
	}
	if p.WasHeld {
		s.claim(holdOf(p.Book), c)
	}
	switch b := s.funds.book(p.Book); {
	case b.isIn(pb.Book_STATE_PAID):
	case b.isIn(pb.Book_STATE_ESCROWED):
		s.unhold(b)
		s.funds.award(b, w, p.Offset)
	case b != nil:
		s.escrow(b)
		s.funds.award(b, w, p.Offset)
	default:
		s.escrow(logged)
		s.funds.award(logged, w, p.Offset)
		s.keepForRefund(logged)
	}
	return nil
}

// keepForRefund remembers a redone prize for as long as it would have been, since a conviction refunds those that are remembered.
func (s *state) keepForRefund(b *book) {
	if age := uint64(max(s.roundUnixMs-s.now, 0)) / uint64(s.rules.RoundMs); age < s.rules.ReceiptRounds {
		s.funds.refile(b, s.round+s.rules.ReceiptRounds-age)
	} else {
		s.funds.forget(b)
	}
}

func (b *book) isIn(state pb.Book_State) bool { return b != nil && b.State == state }

func (s *state) redoReturnBook(id []byte) {
	if b := s.funds.book(id); b.isIn(pb.Book_STATE_ESCROWED) {
		s.unhold(b)
		s.funds.giveBack(b)
	}
}

func (s *state) redoVoids(v *pb.ReportRequest_Voids) error {
	if b := s.funds.book(v.Book); b.isIn(pb.Book_STATE_ESCROWED) && !b.isHeld() && !b.addVoids(v.Slices) {
		return Refuse(Invalid, "book %x cannot take these voids", v.Book)
	}
	return nil
}

func (s *state) redoHeldPrize(c *pb.Change, h *pb.Change_HeldPrize) error {
	w, err := s.funds.worker(h.Winner.GetWorker())
	if err = cmp.Or(err, s.checkBook(h.Book), checkKey("run", h.Book.GetRun())); err != nil {
		return err
	}
	b := s.funds.book(h.Book.Id)
	switch {
	case len(h.Book.Seed) != seedBytes:
		return Refuse(Invalid, "book %x has no seed", h.Book.Id)
	case b != nil && (b.State != pb.Book_STATE_ESCROWED || b.isHeld()), s.superseded(holdOf(h.Book.Id), c):
		return nil
	case w.HeldUntil == 0 || !bytes.Equal(s.funds.holding(w).Id, h.Conviction):
		return Refuse(Unmet, "the bond of worker %x is not held for conviction %.16x", w.Key, h.Conviction)
	case b == nil:
		b = &book{Book: h.Book}
		b.State, b.Payment = pb.Book_STATE_ESCROWED, nil
		s.escrow(b)
	}
	b.edit()
	b.Seed, b.winner = h.Book.Seed, nil
	s.funds.holdWin(b, w, h.Winner.Offset)
	return nil
}
