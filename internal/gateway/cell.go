package gateway

import (
	"context"
	"log/slog"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// startRun waits for a new cell, whose nodes may be starting too.
func (g *gateway) startRun(ctx context.Context, r *v1.StartRunRequest) (*v1.StartRunResponse, error) {
	warn := rate.Sometimes{Interval: 10 * time.Second}
	for {
		started, err := g.ledger.StartRun(ctx, r)
		if connect.CodeOf(err) != connect.CodeNotFound || !pace.Sleep(ctx, 200*time.Millisecond) {
			return started, err
		}
		warn.Do(func() { slog.Warn("waiting for the gateway's cell", "error", err) })
	}
}

// useCell keeps the gateway working while the money group is silent.
func (g *gateway) useCell() {
	g.Registry.SetCell(g.config.Cell, g.Playlists.DateVerdict)
	g.ledger.HearLeaders(g.Playlists.MoneyLeader, g.Playlists.CellLeader)
	g.Registry.UseCell(registry.CellFollower{
		Cell: g.ledger.Cell, Run: g.Incarnation.Key(), Apply: g.applyCell,
		ReachesMoneyLeader: g.ledger.ReachesMoneyLeader,
		Unfiled:            func(limit int) []*v1.ConvictRequest { return g.Fleet.VerdictsForCell(limit) }, // The fleet is made later.
	})
}

// applyCell is apply, for news from the cell. Its lease stands in for an answer of the money group.
func (g *gateway) applyCell(update registry.CellUpdate) {
	if !update.FreshUntil.IsZero() {
		g.Peers.HeardMoney()
	}
	g.ApplyCell(update, g.intake)
	g.Fleet.ApplyCell(update)
}
