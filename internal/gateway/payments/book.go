package payments

import (
	"math/rand/v2"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// A book for re-runs is cut from several lanes at random. From one lane, colluders who held
// two tickets side by side would know that no job sent between them was checked.
const maxLanes = 16

// Each ticket and each lane can leave one void, and the ledger keeps only so many.
const maxTickets = money.MaxVoids - maxLanes

type book struct {
	ticket.Book
	account     string
	fromReserve bool
	// soldIn is the number of the cell's entry that sold it, or 0.
	soldIn uint64
	// lanes holds the parts not yet issued, and left their sum.
	lanes   []ticket.Slice
	left    ticket.Amount
	tickets int
	// issued is the sum of its tickets, void ones too.
	issued ticket.Amount
	// voided holds, by offset, how much of a ticket is void.
	voided map[ticket.Amount]ticket.Amount
}

func newBook(b ticket.Book, lanes ticket.Amount) *book {
	nb := &book{Book: b, left: b.Prize, voided: map[ticket.Amount]ticket.Amount{}}
	width := b.Prize / lanes
	for i := range lanes {
		nb.lanes = append(nb.lanes, ticket.Slice{Offset: i * width, Size: width})
	}
	nb.lanes[lanes-1].Size += b.Prize % lanes
	return nb
}

// cut takes an unused slice from a random lane that has room.
func (b *book) cut(price ticket.Amount, random *rand.Rand) (ticket.Slice, bool) {
	var chosen *ticket.Slice
	fits := 0
	for i := range b.lanes {
		if b.lanes[i].Size >= price {
			if fits++; fits == 1 || random.IntN(fits) == 0 {
				chosen = &b.lanes[i]
			}
		}
	}
	if chosen == nil || b.tickets == maxTickets {
		return ticket.Slice{}, false
	}
	slice := ticket.Slice{Offset: chosen.Offset, Size: price}
	chosen.Offset += price
	chosen.Size -= price
	b.left, b.issued = b.left-price, b.issued+price
	b.tickets++
	return slice, true
}
