package gateway

import (
	"context"

	"github.com/tombola-live/tombola/internal/gateway/pipeline"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// keepSources lets the gateway pass the sources of segments that were not listed on to the recorders. Call it before any port is served, and run its loop.
func (g *gateway) keepSources() (loop func(context.Context)) {
	recorders := &keptsources.Client{Library: library.NewClient(g.Network.Key, g.id, g.ledger.Recorders())}
	g.intake.Keeper = pipeline.NewSourceKeeper(&g.Pipeline, recorders)
	return recorders.Run
}
