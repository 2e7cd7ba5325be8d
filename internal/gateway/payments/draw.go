package payments

import (
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func (p *Payer) nearDraw(b *book) bool { return b.Draw <= p.round+p.margin() }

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
