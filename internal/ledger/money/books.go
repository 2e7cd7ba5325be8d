package money

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	maxBooks  = 4_000_000
	maxOrders = 1000

	// A gateway holds two books for jobs and two for re-runs. With these shares of the deposit,
	// all gateways together hold under a tenth of it unissued: (2 + 2/4) / 26.
	sharesPerGateway = 26
	rerunShrink      = 4
	// plannedGateways keeps the first gateway to start from taking too much.
	plannedGateways = 10
)

type book struct {
	*pb.Book
	// It is state.due[dueRound][dueIndex].
	dueRound uint64
	dueIndex int
	// winner is the registered ticket that the draw will pick. It is as secret as the seed.
	winner *pb.Stub
}

// edit comes before any change to a book's record, which snapshots and replies may be sharing.
func (b *book) edit() { b.Book = proto.CloneOf(b.Book) }

// statement returns the book as a gateway gets it, but for the signature.
func (b *book) statement() *ticket.Book {
	return &ticket.Book{ID: ticket.BookID(b.Id), Gateway: proof.Key(b.Run), Prize: ticket.Amount(b.Prize), Draw: ticket.Round(b.Draw)}
}

func errTooManyOrders(count int) error {
	return Refuse(Invalid, "the request has %d orders; send at most %d at a time", count, maxOrders)
}

// buyBooks leaves the books unsigned, since the network's secret key is no part of the state.
func (s *funds) buyBooks(r *pb.BuyBooksRequest) (*pb.BuyBooksResponse, error) {
	if len(r.Orders) > maxOrders {
		return nil, errTooManyOrders(len(r.Orders))
	}
	reply := &pb.BuyBooksResponse{Sales: make([]*pb.BuyBooksResponse_Sale, len(r.Orders))}
	run := s.membership.findRun(r.Run)
	for i, order := range r.Orders {
		if hasPaidWhole(run, order.Id) { // It became arrears, and the run never heard that.
			reply.Sales[i] = &pb.BuyBooksResponse_Sale{NoFunds: true, InArrears: true}
			continue
		}
		sale := &pb.BuyBooksResponse_Sale{}
		switch b, err := s.sell(r.Run, order); {
		case err != nil:
			sale.Refusal = err.Error()
		case b != nil && b.ForArrears:
			sale.NoFunds, sale.InArrears = true, true
		case b == nil:
			sale.NoFunds, sale.InArrears = true, s.keepAsArrears(r.Run, order)
		default:
			sale.Book, sale.FromReserve = canon.Marshal(b.statement()), b.FromReserve
			a := s.accounts[b.Account]
			sale.Balance = &pb.BuyBooksResponse_Balance{Deposit: a.Deposit, Committed: a.Paid + a.Escrow}
		}
		reply.Sales[i] = sale
	}
	return reply, nil
}

// sell returns no book and no error if the account cannot pay.
func (s *funds) sell(incarnation []byte, order *pb.BuyBooksRequest_Order) (*book, error) {
	a := s.accounts[order.Account]
	switch b := s.book(order.Id); {
	case b != nil && bytes.Equal(b.Run, incarnation) && b.Account == order.Account:
		return b, nil
	case b != nil:
		return nil, fmt.Errorf("book %x belongs to another run or account; choose ids at random", order.Id)
	case len(order.Id) != len(ticket.BookID{}):
		return nil, fmt.Errorf("a book's id has %d bytes, not %d", len(ticket.BookID{}), len(order.Id))
	case a == nil:
		return nil, fmt.Errorf("there is no account %.80q", order.Account)
	case a.hasUnpaid(order.Id):
		return nil, nil
	case order.Least == 0 || order.Least > order.Most:
		return nil, fmt.Errorf("least (%d) must be from 1 to most (%d)", order.Least, order.Most)
	case order.Draw <= s.round || order.Draw-s.round > s.rules.BookRounds:
		// This also refuses a late copy of the order for a book that has been forgotten.
		return nil, fmt.Errorf("the draw must be in rounds %d to %d, not %d", s.round+1, s.round+s.rules.BookRounds, order.Draw)
	case a.Frozen > 0:
		return nil, nil
	case s.spendable(a) < order.Least && s.awaitsRelease(a):
		return nil, fmt.Errorf("the cell is about to release standby money of account %q; try again", a.Name)
	case len(s.books) >= maxBooks:
		return nil, fmt.Errorf("the ledger has its limit of %d books", maxBooks)
	}
	b := &book{Book: &pb.Book{
		Id: order.Id, Account: a.Name, Run: incarnation, Draw: order.Draw, State: pb.Book_STATE_ESCROWED,
		Rerun: order.Rerun, FromReserve: order.Rerun && s.spendable(a) < order.Least,
	}}
	if s.since(version6) {
		b.Charge = pb.Book_CHARGE_OPEN
	}
	if s.available(a, b) < order.Least {
		if !s.advanceTo(a, incarnation, order) {
			return nil, nil
		}
		b.FromReserve = false
	}
	funds := a.source(b)
	shares := uint64(sharesPerGateway * max(len(s.membership.present), plannedGateways))
	if b.Rerun && !b.FromReserve {
		shares *= rerunShrink
	}
	b.Prize = min(Prize(*funds, shares, order.Least, order.Most), s.available(a, b))
	*funds -= b.Prize
	s.openBook(a, b)
	return b, nil
}

// openBook escrows one whose prize has been taken from its account.
func (s *funds) openBook(a *account, b *book) {
	a.Escrow += b.Prize
	s.standbyReviews.add(a)
	s.books[ticket.BookID(b.Id)] = b
	s.file(b, b.Draw)
}

// source returns the funds that a book's prize comes from.
func (a *account) source(b *book) *uint64 {
	if b.FromReserve {
		return &a.Reserve
	}
	return &a.Deposit
}

// available returns how much of its source a book may take.
func (s *funds) available(a *account, b *book) uint64 {
	if b.FromReserve {
		return a.Reserve
	}
	return s.spendable(a)
}

// reservePart is how much of the prize goes back to the reserve.
func (b *book) reservePart() uint64 {
	if b.FromReserve {
		return b.Prize
	}
	return b.ReservePart
}

// Prize is one share of the funds, in whole multiples of least so that a small book has no
// useless end. The last book also takes what would be too little for another.
func Prize(funds, shares, least, most uint64) uint64 {
	size := max(funds/shares/least, 1) * least
	if funds-size < least {
		size = funds
	}
	return min(size, most)
}

func (s *funds) file(b *book, round uint64) {
	b.dueRound, b.dueIndex = round, len(s.due[round])
	s.due[round] = append(s.due[round], b)
}

func (s *funds) unfile(b *book) {
	books := s.due[b.dueRound]
	last := len(books) - 1
	books[last].dueIndex = b.dueIndex
	books[b.dueIndex], books[last] = books[last], nil
	if last == 0 {
		delete(s.due, b.dueRound)
	} else {
		s.due[b.dueRound] = books[:last]
	}
}

func (s *funds) refile(b *book, round uint64) {
	s.unfile(b)
	s.file(b, round)
}

// settle takes a book's prize out of escrow. The book is remembered past its draw even if it
// is settled before, or a late copy of its order would buy it again and revive its tickets.
func (s *funds) settle(b *book, outcome pb.Book_State) *account {
	a := s.accounts[b.Account]
	a.Escrow -= b.Prize
	b.edit()
	b.State, b.Voids, b.AwaitsVoids, b.winner = outcome, nil, false, nil
	s.refile(b, max(s.round, b.Draw)+s.rules.ReceiptRounds)
	return a
}

func (s *funds) giveBack(b *book) {
	a := s.settle(b, pb.Book_STATE_RETURNED)
	a.Reserve += b.reservePart()
	a.Deposit += b.Prize - b.reservePart()
	s.collectDues(a)
	s.countChange(inLogs5)
	s.feed.touch(a.Account)
}

func (s *funds) forget(b *book) {
	s.rememberIfPaidWhole(b)
	s.unfile(b)
	delete(s.books, ticket.BookID(b.Id))
	if b.Payment != nil {
		s.workers[proof.Key(b.Payment.Worker)].forgetPrize(b)
	}
}

func (w *worker) forgetPrize(b *book) {
	if w.paidBy[b.payer()] -= b.Prize; w.paidBy[b.payer()] == 0 {
		delete(w.paidBy, b.payer())
	}
}

func (s *funds) book(id []byte) *book {
	if len(id) != len(ticket.BookID{}) {
		return nil
	}
	return s.books[ticket.BookID(id)]
}
