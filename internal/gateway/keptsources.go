package gateway

import (
	"context"

	"github.com/tombola-live/tombola/internal/gateway/pipeline"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// keepSources lets the gateway pass the sources of segments that were not listed on to the recorders. Call it before any port is served, and run its loop.
func (g *gateway) keepSources() (loop func(context.Context)) {
	recorders := &keptsources.Client{Library: library.NewClient(g.Network.Key, g.id, g.ledger.Recorders()), HearsOfRecorders: g.ledger.HearsOfRecorders}
	g.intake.Keeper = keeperOfAnyCell{pipeline.NewSourceKeeper(&g.Pipeline, g.Playlists, recorders), g}
	return recorders.Run
}

// A keeperOfAnyCell sends the sources of other cells' channels to those cells' gateways, as an ingest process would.
type keeperOfAnyCell struct {
	*pipeline.SourceKeeper
	gateway *gateway
}

func (k keeperOfAnyCell) KeepSource(ctx context.Context, s ingest.KeptSource) error {
	if _, elsewhere := k.gateway.Registry.Elsewhere(s.Source.Channel); elsewhere && s.Delegated {
		return k.gateway.gateways.KeepSource(ctx, s)
	}
	return k.SourceKeeper.KeepSource(ctx, s)
}
