package gateway

import (
	"cmp"
	"context"
	"net/http"

	"github.com/tombola-live/tombola/internal/gateway/othercells"
	"github.com/tombola-live/tombola/internal/gateway/pipeline"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
)

// newProxy also lets uploads reach the other cells. Call it before any port is served.
func (g *gateway) newProxy() *othercells.Proxy {
	proxy := othercells.New(g.Network.Key, g.id, g.Registry, g.memory, func(r *http.Request, channel string, bytes int) error {
		return cmp.Or(g.OwnLink.AwaitRoom(r.Context(), bytes), g.readers.Turn(r, channel, bytes))
	})
	g.uploads.Cells = uploadCells{proxy, &g.Pipeline}
	return proxy
}

// uploadCells implements upload.Cells.
type uploadCells struct {
	*othercells.Proxy
	*pipeline.Pipeline
}

// onlyOwnCell has a router refuse a channel that turns out to be another cell's only after the proxy has let its request by.
// It says 404 for none that may be.
func (g *gateway) onlyOwnCell(router *viewers.Router) *viewers.Router {
	authorise := router.Authorise
	router.MayBeElsewhere = g.Registry.MayBeElsewhere
	router.Authorise = func(ctx context.Context, subject viewers.Subject, token string) (string, error) {
		playbackID, err := authorise(ctx, subject, token)
		if _, elsewhere := g.Registry.Elsewhere(subject.Channel); elsewhere {
			return "", viewers.ErrNotCurrent
		}
		return playbackID, err
	}
	return router
}
