package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// Tickets are lodged while their segment arrives. A faster segment has them sent as soon as the last call has returned.
const lodgeEvery = 100 * time.Millisecond

var lodgeWaits = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_lodge_waits_total", Help: "Segments that were ready before the ledger had their tickets.",
})

// lodge gives the ledger a stub of each ticket, so that a win outlives this process and its worker's disk.
func (g *gateway) lodge(ctx context.Context) {
	ticker := time.NewTicker(lodgeEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-g.lodgeNow:
		}
		if err := g.lodgeOnce(ctx); err != nil && ctx.Err() == nil {
			slog.Error("the ledger refused to take tickets, so nothing can be listed", "error", err)
			pace.Sleep(ctx, time.Second)
		}
	}
}

func (g *gateway) lodgeOnce(ctx context.Context) error {
	incarnation := g.incarnation.Key()
	g.mu.Lock()
	stubs, mark := g.payer.Unlodged()
	g.mu.Unlock()
	if len(stubs) > 0 {
		if _, err := g.ledger.Lodge(ctx, &v1.LodgeRequest{Run: incarnation[:], Stubs: stubs}); err != nil {
			return err
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.payer.Lodged(mark)
	close(g.lodging)
	g.lodging = make(chan struct{})
	return nil
}

// awaitLodged returns once the ledger has every valid ticket of these jobs. Their outputs are not used before.
func (g *gateway) awaitLodged(ctx context.Context, ids []proof.Hash) error {
	lodging := g.hurryLodging(ids)
	if lodging == nil {
		return nil
	}
	lodgeWaits.Inc()
	for ; lodging != nil; lodging = g.hurryLodging(ids) {
		select {
		case <-lodging:
		case <-ctx.Done():
			return fmt.Errorf("%w: it could not lodge its tickets with the ledger", ingest.ErrUnavailable)
		}
	}
	return nil
}

// hurryLodging returns nil if the jobs' tickets are lodged, and otherwise says when to ask again.
func (g *gateway) hurryLodging(jobs []proof.Hash) <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.payer.Safe(jobs) {
		return nil
	}
	select {
	case g.lodgeNow <- struct{}{}:
	default:
	}
	return g.lodging
}
