package payments

import (
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func (p *Payer) nearDraw(b *book) bool { return b.Draw <= p.round+p.margin() }

// Unsettled returns the first round for which voids may follow those that have been taken, given the first of an unanswered ticket.
// It is 0 once the books are closed for good.
func (p *Payer) Unsettled(unanswered ticket.Round) ticket.Round {
	if p.stopping {
		return 0
	}
	first := min(unanswered, p.round+p.margin()+1)
	for b := range p.unsaid {
		first = min(first, b.Draw)
	}
	return first
}

// Advance takes the ledger's round.
func (p *Payer) Advance(now time.Time, round ticket.Round) {
	if round == p.round {
		return
	}
	p.round = round
	for name, a := range p.accounts {
		idle := a.idle(now)
		p.closeWhere(a, func(b *book) bool { return idle || p.nearDraw(b) })
		if idle {
			delete(p.accounts, name)
			delete(p.short, name)
		} else {
			p.short[name] = a // A trailer may need new tickets, so the next book cannot wait for the next segment.
		}
	}
	for draw, books := range p.byDraw {
		if draw > round {
			continue
		}
		for _, b := range books {
			delete(p.books, b.ID)
			delete(p.unsaid, b)
		}
		delete(p.byDraw, draw)
	}
}
