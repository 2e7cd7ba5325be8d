package gateway

import (
	"cmp"
	"context"
	"net/http"

	"github.com/tombola-live/tombola/internal/gateway/othercells"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
)

func (g *gateway) newProxy() *othercells.Proxy {
	return othercells.New(g.Network.Key, g.id, g.Registry, func(r *http.Request, channel string, bytes int) error {
		return cmp.Or(g.OwnLink.AwaitRoom(r.Context(), bytes), g.readers.Turn(r, channel, bytes))
	})
}

// onlyOwnCell has a router refuse a channel that turns out to be another cell's only after the proxy has let its request by.
func (g *gateway) onlyOwnCell(router *viewers.Router) *viewers.Router {
	authorise := router.Authorise
	router.Authorise = func(ctx context.Context, subject viewers.Subject, token string) (string, error) {
		playbackID, err := authorise(ctx, subject, token)
		if _, elsewhere := g.Registry.Elsewhere(subject.Channel); elsewhere {
			return "", viewers.ErrNotCurrent
		}
		return playbackID, err
	}
	return router
}
