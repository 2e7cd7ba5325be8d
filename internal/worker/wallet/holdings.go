package wallet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof/canon"
)

// MaxTickets bounds the tickets that await their draws: over 400 jobs a second, with books of ten minutes.
const MaxTickets = 1 << 18

// Why a ticket is not taken.
var (
	ErrOverlap = errors.New("the ticket overlaps one that the worker holds")
	ErrDrawn   = errors.New("the ticket's book has been drawn")
	ErrFull    = fmt.Errorf("the worker holds %d tickets that await their draws", MaxTickets)
)

// Totals cover the life of a folder.
type Totals struct {
	// Jobs counts the outputs that were delivered.
	Jobs uint64 `json:"jobs"`
	// Expected is the sum of their prices, which Won approaches in the long run.
	Expected ticket.Amount `json:"expected"`
	// Wins and Won count the prizes that this worker redeemed.
	Wins uint64        `json:"wins"`
	Won  ticket.Amount `json:"won"`
	// Settled is the round up to which every ticket has lost or been redeemed.
	Settled ticket.Round `json:"settled_round"`
}

// Fields implements canon.Value.
func (t *Totals) Fields(c *canon.Codec) {
	canon.U64(c, &t.Jobs)
	canon.U64(c, &t.Expected)
	canon.U64(c, &t.Wins)
	canon.U64(c, &t.Won)
	canon.U64(c, &t.Settled)
}

// holdings is the wallet's state, without its disk.
type holdings struct {
	Totals
	// draws has the books of each round that is not settled.
	draws   map[ticket.Round][]*heldBook
	books   map[ticket.BookID]*heldBook
	tickets int
}

type heldBook struct {
	ticket.Book
	// tickets are in the order of their offsets.
	tickets []ticket.Ticket
}

func newHoldings() holdings {
	return holdings{draws: map[ticket.Round][]*heldBook{}, books: map[ticket.BookID]*heldBook{}}
}

// search returns the index of the first ticket that starts after the point.
func (b *heldBook) search(point ticket.Amount) int {
	i, found := slices.BinarySearchFunc(b.tickets, point, func(t ticket.Ticket, p ticket.Amount) int { return cmp.Compare(t.Offset, p) })
	if found {
		i++
	}
	return i
}

func (h *holdings) add(pay *work.Pay) error {
	if pay.Book.Draw <= h.Settled {
		return ErrDrawn
	}
	if h.tickets >= MaxTickets {
		return ErrFull
	}
	book := h.books[pay.Book.ID]
	if book == nil {
		book = &heldBook{Book: pay.Book}
		h.books[book.ID], h.draws[book.Draw] = book, append(h.draws[book.Draw], book)
	}
	t := pay.Ticket
	i := book.search(t.Offset)
	if i > 0 && book.tickets[i-1].Covers(t.Offset) || i < len(book.tickets) && t.Covers(book.tickets[i].Offset) {
		return ErrOverlap
	}
	book.tickets = slices.Insert(book.tickets, i, t)
	h.tickets++
	return nil
}

// nextDraw is the earliest round that decides a ticket, or 0.
func (h *holdings) nextDraw() (next ticket.Round) {
	for round := range h.draws {
		if next == 0 || round < next {
			next = round
		}
	}
	return next
}

func (h *holdings) winners(round ticket.Round, seed ticket.Seed) (won []ticket.Ticket) {
	for _, book := range h.draws[round] {
		point := book.Point(seed)
		if i := book.search(point); i > 0 && book.tickets[i-1].Covers(point) {
			won = append(won, book.tickets[i-1])
		}
	}
	return won
}

// forget drops the books that are settled.
func (h *holdings) forget() {
	for round, books := range h.draws {
		if round <= h.Settled {
			for _, book := range books {
				h.tickets -= len(book.tickets)
				delete(h.books, book.ID)
			}
			delete(h.draws, round)
		}
	}
}
