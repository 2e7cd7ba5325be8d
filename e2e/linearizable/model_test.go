package linearizable

import (
	"fmt"

	"github.com/anishathalye/porcupine"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

const (
	// Each of an account's buyers holds one book at a time, and cuts it into equal tickets.
	buyers      = 3
	tickets     = 4
	ticketPrice = 25
	prize       = tickets * ticketPrice
	// suspect is the worker that is convicted again and again, and always wrongly.
	suspect = 1
)

type balances struct{ funded, deposit, escrow, paid uint64 }

// An account is the model's whole state. Accounts share nothing but the draws and the suspect's ban.
type account struct {
	balances
	round uint64
	books [buyers]book
	// held sums the prizes that the suspect has won during its ban.
	banned bool
	held   uint64
}

type book struct {
	id                    ticket.BookID
	draw                  uint64
	void                  [tickets]bool
	drawn, returned, held bool
	winner                int
	receipt               receipt
}

type receipt struct {
	worker                int
	offset, amount, round uint64
}

// An operation is a call with its answer. It changes an account, and reports whether the answer was right.
type operation interface{ apply(*account) bool }

func model(firstRound uint64) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return account{round: firstRound} },
		Step: func(state, op, _ any) (bool, any) {
			a := state.(account)
			return op.(operation).apply(&a), a
		},
		DescribeOperation: func(op, _ any) string { return fmt.Sprintf("%T%+v", op, op) },
		DescribeState:     func(state any) string { return fmt.Sprintf("%+v", state) },
	}
}

type fund struct{ amount uint64 }

func (op fund) apply(a *account) bool {
	a.funded, a.deposit = a.funded+op.amount, a.deposit+op.amount
	return true
}

type read struct{ balances }

func (op read) apply(a *account) bool { return op.balances == a.balances }

// A draw is nobody's call. It took place between the last read without it and the first with it.
type draw struct {
	round uint64
	seed  ticket.Seed
}

func (op draw) apply(a *account) bool {
	a.round++
	for i := range a.books {
		if b := &a.books[i]; b.draw == op.round {
			b.drawn, b.winner = true, int((&ticket.Book{ID: b.id, Prize: prize}).Point(op.seed)/ticketPrice)
			if b.returned = b.void[b.winner]; b.returned {
				a.deposit, a.escrow = a.deposit+prize, a.escrow-prize
			}
		}
	}
	return a.round == op.round
}

type answer string

const (
	sold    answer = "sold"
	noFunds answer = "no funds"
	tooLate answer = "too late"
	early   answer = "early"
	lost    answer = "lost"
	taken   answer = "taken"
	paid    answer = "paid"
	held    answer = "held"
)

type buy struct {
	buyer  int
	id     ticket.BookID
	draw   uint64
	answer answer
}

func (op buy) apply(a *account) bool {
	switch {
	case op.draw <= a.round:
		return op.answer == tooLate
	case a.deposit < prize:
		return op.answer == noFunds
	}
	a.deposit, a.escrow, a.books[op.buyer] = a.deposit-prize, a.escrow+prize, book{id: op.id, draw: op.draw}
	return op.answer == sold
}

// A void that was answered "too late" may have been a repeat of an attempt that was in time, and whose
// answer was lost. So that answer is a separate operation, wasDrawn.
type void struct {
	buyer, ticket int
	accepted      bool
}

func (op void) apply(a *account) bool {
	b := &a.books[op.buyer]
	if !b.drawn {
		b.void[op.ticket] = true
	}
	return !b.drawn || !op.accepted
}

type wasDrawn struct{ buyer int }

func (op wasDrawn) apply(a *account) bool { return a.books[op.buyer].drawn }

type redeem struct {
	buyer, ticket, worker int
	answer                answer
	receipt               receipt
}

func (op redeem) apply(a *account) bool {
	b := &a.books[op.buyer]
	switch {
	case !b.drawn:
		return op.answer == early
	case op.ticket != b.winner || b.returned:
		return op.answer == lost
	case b.held && op.worker != suspect:
		return op.answer == taken
	case b.receipt == receipt{} && a.banned && op.worker == suspect:
		if !b.held {
			b.held, a.held = true, a.held+prize
		}
		return op.answer == held
	case b.receipt == receipt{}:
		b.receipt = receipt{op.worker, uint64(op.ticket) * ticketPrice, prize, a.round}
		a.escrow, a.paid = a.escrow-prize, a.paid+prize
	case b.receipt.worker != op.worker:
		return op.answer == taken
	}
	return op.answer == paid && op.receipt == b.receipt
}

type convict struct{}

func (convict) apply(a *account) bool {
	a.banned = true
	return true
}

type overturn struct{}

func (overturn) apply(a *account) bool {
	a.banned, a.escrow, a.paid, a.held = false, a.escrow-a.held, a.paid+a.held, 0
	for i := range a.books {
		if b := &a.books[i]; b.held {
			b.held, b.receipt = false, receipt{suspect, uint64(b.winner) * ticketPrice, prize, a.round}
		}
	}
	return true
}
