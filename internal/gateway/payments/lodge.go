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
	"github.com/tombola-live/tombola/proof"
)

// maxUnlodged stops the issuing of tickets while the ledger takes none.
const maxUnlodged = 2 * money.MaxStubs

var lodgeWaits = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_lodge_waits_total", Help: "Segments that were ready before the ledger had their tickets.",
})

type stub struct {
	*ticket.Ticket
	// A void ticket is neither lodged nor waited for.
	void bool
}

// lodge gives the ledger a stub of each new ticket, so that a win outlives this process and its worker's disk.
func (p *Payer) lodge(ctx context.Context) (err error) {
	batch := p.unlodged[:min(len(p.unlodged), money.MaxStubs)]
	request, end := &v1.LodgeRequest{Run: p.incarnation[:]}, p.lodged+len(batch)
	for _, s := range batch {
		if !s.void {
			request.Stubs = append(request.Stubs, &v1.Stub{Book: s.Book[:], Offset: uint64(s.Offset), Size: uint64(s.Size), Worker: s.Worker[:]})
		}
	}
	if len(request.Stubs) > 0 {
		p.unlocked(func() { _, err = p.ledger.Lodge(ctx, request) })
	}
	if err == nil && end > p.lodged {
		p.unlodged, p.lodged = slices.Delete(p.unlodged, 0, end-p.lodged), end
	}
	return err
}

// AwaitLodged returns once the ledger has every valid ticket of these jobs. Their outputs are not used before.
func (p *Payer) AwaitLodged(ctx context.Context, jobs []proof.Hash) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for first := true; slices.ContainsFunc(p.unlodged, func(s stub) bool { return !s.void && slices.Contains(jobs, s.Job) }); first = false {
		if first {
			lodgeWaits.Inc()
		}
		if !p.await(ctx, &p.lodging) {
			return fmt.Errorf("%w: it could not lodge its tickets with the ledger", ingest.ErrUnavailable)
		}
	}
	return nil
}
