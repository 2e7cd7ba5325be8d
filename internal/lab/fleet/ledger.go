package fleet

import (
	"context"
	"math/rand/v2"

	"connectrpc.com/connect"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof/canon"
)

// repeatOneIn is how often a worker redeems a winner again, to see whether it is paid twice.
const repeatOneIn = 8

// A ledger taps a worker's calls.
type ledger struct {
	worker.Ledger
	agent *agent
}

func (a *agent) tapLedger(l worker.Ledger) worker.Ledger { return ledger{l, a} }

// Poll hides a cheat's ban from it, so that only the gateways keep it from work.
func (l ledger) Poll(ctx context.Context, request *tombolav1.PollRequest) (*tombolav1.PollResponse, error) {
	a := l.agent
	reply, err := l.Ledger.Poll(ctx, request)
	if err != nil || a.Strategy == scenario.Honest {
		return reply, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if reply.GetWorker().GetStanding() == tombolav1.Worker_STANDING_BANNED {
		reply.Worker.Standing, reply.Gateways = tombolav1.Worker_STANDING_ACTIVE, a.gateways
		a.banned()
	}
	a.gateways = reply.Gateways
	return reply, nil
}

func (a *agent) addressOf(gateway string) string { return a.gatewayNamed(gateway).GetLinkAddress() }

// gatewayNamed returns nil for one that the ledger has not named.
func (a *agent) gatewayNamed(gateway string) *tombolav1.Gateway {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, g := range a.gateways {
		if g.Name == gateway {
			return g
		}
	}
	return nil
}

func (l ledger) Redeem(ctx context.Context, request *tombolav1.RedeemRequest) (*tombolav1.Payment, error) {
	payment, err := l.redeem(ctx, request)
	if err == nil && rand.IntN(repeatOneIn) == 0 {
		_, _ = l.redeem(ctx, request) // Only the audit wants the answer.
	}
	return payment, err
}

func (l ledger) redeem(ctx context.Context, request *tombolav1.RedeemRequest) (*tombolav1.Payment, error) {
	var t ticket.Ticket
	if err := canon.Unmarshal(request.Ticket, &t); err != nil {
		return nil, err
	}
	e := &record.Redemption{Worker: l.agent.index, Sent: l.agent.clock().Now(), Book: t.Book, Slice: t.Slice}
	payment, err := l.Ledger.Redeem(ctx, request)
	if e.Received = l.agent.clock().Now(); err != nil {
		e.Code, e.Error = uint32(connect.CodeOf(err)), err.Error()
	} else {
		copy(e.PaidTo[:], payment.Worker)
		e.PaidAmount, e.PaidRound, e.PaidOffset = ticket.Amount(payment.Amount), ticket.Round(payment.Round), ticket.Amount(payment.Offset)
	}
	l.agent.record.Write(e)
	return payment, err
}
