package playauth

import (
	"context"
	"net/http"
	"strings"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/origins"
	"github.com/tombola-live/tombola/internal/recording"
)

// AllowedOrigins is the router's step after Authorise, which has read the playlist unless the copy is current.
func (g Gate) AllowedOrigins(ctx context.Context, channel string) (origins.List, error) {
	access := g.Registry.Access(channel)
	if access.Current && access.Known {
		return access.AllowedOrigins, nil
	}
	// Without a playlist there are only recordings. Those wait for a fresh copy, and are then judged again.
	if view, _ := g.LastSeen(channel); view == nil || view.Access.Version <= access.Version {
		return access.AllowedOrigins, nil
	}
	access, err := g.refreshed(ctx, channel)
	if leased := g.Registry.Access(channel); err != nil && leased.Current && leased.Known { // The cell has just sent the channel.
		return leased.AllowedOrigins, nil
	}
	return access.AllowedOrigins, err
}

// IsOwnOrigin reports whether an origin is a gateway's or the network's cache's. Our player's page may move from one to another.
func (g Gate) IsOwnOrigin(origin string) bool {
	for _, gateway := range g.Registry.AllGateways() {
		for _, base := range []string{gateway.GetUrl(), gateway.GetHttpsUrl(), gateway.GetCdnUrl()} {
			if base != "" && origins.Of(base) == origin {
				return true
			}
		}
	}
	return false
}

// LimitFraming lets only a channel's allowed origins frame its pages, which are at /watch/NAME and /embed/NAME.
// A gateway that cannot learn them lets no other site do so.
// A frame that is playing asks again with the site around it as the query, since a browser checks only once.
func (g Gate) LimitFraming(pages http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, name, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if channel, _, ok := recording.ParseID(name); ok {
			name = channel
		}
		if money.CheckName("channel", name) == nil {
			allowed, known := g.framers(r.Context(), name)
			if site := r.URL.Query().Get("site"); site != "" && known && allowed != "" && !allowed.Has(site) {
				w.Header().Set("Cache-Control", "no-store")
				http.Error(w, viewers.ErrOtherSite.Error(), http.StatusForbidden)
				return
			}
			if allowed != "" || !known {
				w.Header().Add("Content-Security-Policy", strings.TrimSpace("frame-ancestors 'self' "+string(allowed)))
			}
		}
		pages.ServeHTTP(w, r)
	})
}

// framers returns a channel's allowed origins, if the copy or the playlist can vouch for them.
func (g Gate) framers(ctx context.Context, channel string) (_ origins.List, known bool) {
	defer g.Registry.Want(channel)()
	if !g.Registry.MayExist(ctx, channel) {
		return "", true
	}
	access := g.Registry.Access(channel)
	if access.Known && access.Current {
		return access.AllowedOrigins, true
	}
	if view, err := g.tryCurrent(ctx, channel); err == nil && view != nil && view.Access.Version <= access.Version {
		return access.AllowedOrigins, true
	}
	g.AwaitWitnesses(ctx)
	if access = g.Registry.Access(channel); access.Known && access.Current {
		return access.AllowedOrigins, true
	}
	return "", false
}
