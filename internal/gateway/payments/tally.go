package payments

import (
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// The ledger keeps no losing ticket, so only gateways can tell an operator what it should have expected.
// A tally is of one worker's own tickets, whatever they paid for, so it tells nothing of which jobs were checked.

// tallyEvery is in reports. A gateway that dies takes at most that many rounds' tallies with it.
const tallyEvery = 5

func (p *Payer) tallyOf(worker proof.Key) *v1.Tally {
	tally := p.tallies[worker]
	if tally == nil {
		tally = &v1.Tally{}
		p.tallies[worker] = tally
	}
	return tally
}

func (p *Payer) tallyIssued(t *ticket.Ticket) {
	tally := p.tallyOf(t.Worker)
	tally.Tickets, tally.Value = tally.Tickets+1, tally.Value+uint64(t.Size)
}

// tallyVoid counts what a ticket had beyond the price that stands.
func (p *Payer) tallyVoid(b *book, pay *work.Pay, stands ticket.Amount, cause v1.Tally_Cause) {
	stood, trimmed := b.trimmed[pay.Ticket.Offset]
	if !trimmed {
		stood = pay.Ticket.Size
	}
	if stands >= stood {
		return
	}
	if stands > 0 {
		b.trimmed[pay.Ticket.Offset] = stands
	}
	money.AddTally(p.tallyOf(pay.Ticket.Worker), &v1.Tally{Voids: []*v1.Tally_Void{{Cause: cause, Tickets: 1, Value: uint64(stood - stands)}}})
}

// TakeTallies returns those for the report with this number.
func (p *Payer) TakeTallies(report uint64) (tallies []*v1.ReportRequest_WorkerTally) {
	if report%tallyEvery != 0 && !p.stopping {
		return nil
	}
	for worker, tally := range p.tallies {
		tallies = append(tallies, &v1.ReportRequest_WorkerTally{Worker: worker[:], Tally: tally})
	}
	clear(p.tallies)
	return tallies
}
