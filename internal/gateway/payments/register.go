package payments

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// maxUnregistered stops the issuing of tickets while the ledger takes none.
const maxUnregistered = 2 * money.MaxStubs

var registerWaits = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_lodge_waits_total", Help: "Segments that were ready before the ledger had their tickets.",
})

var billed = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "tombola_gateway_billed_total", Help: "The value of tickets, by who bears them: charged to their accounts, refunded, or flagged for staff's approval.",
}, []string{"charge"})

var billedAs = map[v1.Book_Charge]prometheus.Counter{
	v1.Book_CHARGE_CHARGED: billed.WithLabelValues("charged"),
	v1.Book_CHARGE_FLAGGED: billed.WithLabelValues("flagged"),
	v1.Book_CHARGE_OPEN:    billed.WithLabelValues("refunded"),
}

type stub struct {
	*ticket.Ticket
	// A void ticket is neither registered nor waited for.
	void bool
	// pays is set if the ticket is for a debt that is kept.
	pays *v1.EarnedDebt
}

// A charge says who bears the part of a ticket that is not void.
type charge struct {
	*v1.Stub
	kind v1.Book_Charge
}

// Round is the ledger's, as last heard.
func (p *Payer) Round() ticket.Round {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.round
}

// ChargeBy returns the round by which a ticket that is not settled yet must be charged, for the ledger to hear of it before a refund.
func (p *Payer) ChargeBy() ticket.Round {
	return p.Round() + ticket.Round(money.ChargeRounds(p.rules)*4/5)
}

// Charge implements scheduler.Payer. The ledger refunds a ticket of which it hears nothing, so only charges and flags are sent.
func (p *Payer) Charge(tickets []*work.Pay, kind v1.Book_Charge) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pay := range tickets {
		t, stands := &pay.Ticket, pay.Ticket.Size
		if b := p.books[t.Book]; b != nil {
			stands -= b.voided[t.Offset]
		}
		billedAs[kind].Add(float64(stands))
		if stands > 0 && kind != v1.Book_CHARGE_OPEN {
			p.charges = append(p.charges, charge{&v1.Stub{Book: t.Book[:], Offset: uint64(t.Offset), Size: uint64(stands)}, kind})
		}
	}
}

// A registration has the oldest tickets and charges that have yet to go to the money group, or to the cell.
type registration struct {
	request *v1.LodgeRequest
	// tickets also has the void ones, which the request leaves out.
	tickets map[*ticket.Ticket]bool
	charges map[*v1.Stub]bool
}

func (r registration) empty() bool { return money.CountStubs(r.request) == 0 }

func (r registration) takesAny() bool { return len(r.tickets)+len(r.charges) > 0 }

// nextRegistration has charges ride along. Listings wait for the stubs and not for the charges, so the stubs go first.
func (p *Payer) nextRegistration(to seller) registration {
	request := &v1.LodgeRequest{Run: p.incarnation[:]}
	r := registration{request, map[*ticket.Ticket]bool{}, map[*v1.Stub]bool{}}
	for _, s := range p.unregistered {
		if len(r.tickets) == money.MaxStubs {
			break
		} else if p.holderOf(p.books[s.Book]) != to {
			continue
		}
		if r.tickets[s.Ticket] = true; !s.void {
			request.Stubs = append(request.Stubs, &v1.Stub{Book: s.Book[:], Offset: uint64(s.Offset), Size: uint64(s.Size), Worker: s.Worker[:]})
		}
		if s.pays != nil {
			request.Debts = append(request.Debts, s.pays) // Its book may have gone back unclaimed, while this gateway was cut off.
		}
	}
	for _, c := range p.charges {
		if len(request.Stubs)+len(r.charges) == money.MaxStubs {
			break
		} else if p.holderOf(p.books[ticket.BookID(c.Book)]) != to {
			continue
		}
		if r.charges[c.Stub] = true; c.kind == v1.Book_CHARGE_CHARGED {
			request.Charges = append(request.Charges, c.Stub)
		} else {
			request.Flagged = append(request.Flagged, c.Stub)
		}
	}
	return r
}

// noteRegistered allows for the same ones having been registered meanwhile: with the cell, or by a gateway that stops.
func (p *Payer) noteRegistered(r registration) {
	p.unregistered = slices.DeleteFunc(p.unregistered, func(s stub) bool { return r.tickets[s.Ticket] })
	p.charges = slices.DeleteFunc(p.charges, func(c charge) bool { return r.charges[c.Stub] })
}

// registerTickets gives the money group a stub of each new ticket, so that a win outlives this process and its worker's disk.
func (p *Payer) registerTickets(ctx context.Context) (err error) {
	next := p.nextRegistration(fromMoney)
	if !next.empty() {
		p.unlocked(func() { _, err = p.ledger.Lodge(ctx, next.request) })
	}
	if err == nil {
		p.noteRegistered(next)
	}
	return err
}

// registerAll is for a gateway that stops.
func (p *Payer) registerAll(ctx context.Context) (err error) {
	for err == nil && p.nextRegistration(fromMoney).takesAny() {
		err = p.registerTickets(ctx)
	}
	return err
}

// AwaitRegistered returns once the ledger has every valid ticket of these jobs. Their outputs are not used before.
func (p *Payer) AwaitRegistered(ctx context.Context, jobs []proof.Hash) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for first := true; ; first = false {
		i := slices.IndexFunc(p.unregistered, func(s stub) bool { return !s.void && slices.Contains(jobs, s.Job) })
		if i < 0 {
			return nil
		} else if first {
			registerWaits.Inc()
		}
		if !p.await(ctx, p.errandFor(&p.registration, p.holderOf(p.books[p.unregistered[i].Book]) == fromCell)) {
			return fmt.Errorf("%w: it could not register its tickets with the ledger", ingest.ErrUnavailable)
		}
	}
}
