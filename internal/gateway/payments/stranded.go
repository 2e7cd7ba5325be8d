package payments

import (
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// After an outage a gateway may reach the money group while its cell does not, or has failed. It then does without the cell as far as it can.
// See journal/bugs/payments/one-standby-book-sent-all-tickets-to-the-cell.md.

// handoverGrace is how long after an outage it waits for the cell's handover. Most take a second.
const handoverGrace = 5 * time.Second

func (p *Payer) handoverIsLate() bool {
	return !p.buysFromCell() && time.Since(p.outage.endedAt) > handoverGrace
}

// stranded reports whether a book should give way to one of the money group's, so that no listing depends on the cell any longer.
func (p *Payer) stranded(b *book) bool { return p.onlyCellHas(b) && p.handoverIsLate() }

// bookNews is some tickets, charges and voids. It does no harm to tell the money group of them twice.
type bookNews struct {
	stubs   []stub
	charges []charge
	voids   map[*book][]*v1.Slice
}

func isOrdinary(b *book) bool { return b != nil && b.soldIn == 0 }

// ordinaryNewsIn leaves out standby books, whose waits begin only with their handover. So it is bounded by the books in hand as an outage begins.
func (p *Payer) ordinaryNewsIn(call *cellCall) bookNews {
	news := bookNews{voids: map[*book][]*v1.Slice{}}
	for _, s := range p.unregistered {
		if call.tickets.tickets[s.Ticket] && isOrdinary(p.books[s.Book]) {
			news.stubs = append(news.stubs, stub{Ticket: s.Ticket, void: s.void})
		}
	}
	for _, c := range p.charges {
		if call.tickets.charges[c.Stub] && isOrdinary(p.books[ticket.BookID(c.Book)]) {
			news.charges = append(news.charges, c)
		}
	}
	for b, voids := range call.voids {
		if isOrdinary(b) {
			news.voids[b] = voids
		}
	}
	return news
}

// bypassCell has the money group told directly what the cell still holds of ordinary books, which would otherwise be paid out without it.
func (p *Payer) bypassCell() {
	if !p.handoverIsLate() {
		return
	}
	for i, q := range p.cell.queued {
		p.unregistered, p.charges = append(p.unregistered, q.ordinary.stubs...), append(p.charges, q.ordinary.charges...)
		for b, voids := range q.ordinary.voids {
			p.unsaid[b] = append(p.unsaid[b], voids...)
		}
		p.cell.queued[i].ordinary = bookNews{}
	}
	if call := p.cell.unanswered; call != nil { // Its tickets and charges still count as unsent.
		for b, voids := range call.voids {
			if isOrdinary(b) {
				p.unsaid[b] = append(p.unsaid[b], voids...)
				delete(call.voids, b)
			}
		}
	}
}
