package gateway

import (
	"context"
	"strings"

	"github.com/tombola-live/tombola/internal/gateway/hls"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/gateway/pipeline"
	"github.com/tombola-live/tombola/internal/gateway/playauth"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/gateway/viewcount"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/gateway/vod"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording/library"
)

func (g *gateway) newLiveRoute() *hls.Handler {
	return &hls.Handler{
		Playlists: g.playlistRelays, Bytes: liveBytes{g.Store, &g.Pipeline}, Known: g.Registry.MayExist, SeenElsewhere: peers.NewSearch(g.Peers).Seen, Clock: g.Playlists.Clock,
		HasSuccessor: g.Registry.HasSuccessor, OnDemand: g.reportDemand,
		// Each held request has a slot. Half are left for recordings, the channels of other playlist groups, and senders.
		AwaitGroup: g.Peers.AwaitGroup, MaxHeld: connectionLimit(g.config.MemoryMB, fileLimit()) / 2,
	}
}

// reportDemand leaves out a channel that is known to make all of its rungs.
func (g *gateway) reportDemand(name, rendition string) {
	if channel := g.Registry.Channel(name); channel == nil || channel.Settings.GetOnDemand() {
		g.Playlists.ReportDemand(name, rendition)
	}
}

// liveBytes implements hls.Bytes.
type liveBytes struct {
	*segmentstore.Store
	*pipeline.Pipeline
}

// withoutRefuted keeps thumbnails from being made of video that only this gateway knows to be wrong.
type withoutRefuted struct{ *hls.Handler }

func (w withoutRefuted) Current(ctx context.Context, channel string) (*playview.View, error) {
	view, err := w.Handler.Current(ctx, channel)
	if view == nil {
		return nil, err
	}
	return view.Withdrawing(w.Bytes.Refuted(channel)), err
}

// playback returns the router of all that viewers fetch.
func (g *gateway) playback() *viewers.Router {
	recorders := func() *library.Client { return library.NewClient(g.Network.Key, g.id, g.ledger.RecordersOfAnyCell()) }
	// Thumbnails have connections of their own, so that video never waits behind them.
	recorded := vod.New(g.Registry, recorders(), recorders(), g.memory)
	recorded.Hold = vod.HoldPolicy{MaxHeld: g.live.MaxHeld / 2, Healthy: func() bool { return g.Peers.Health() == nil && !g.Peers.Draining() }}
	reports, gate := viewcount.Reports{Live: g.live, Counter: &g.viewCounts}, g.gate()
	routes := map[string]viewers.Route{"hls": reports.Counting(recorded.WithThumbnails(withoutRefuted{g.live})), "vod": recorded, "audience": reports}
	router := &viewers.Router{Routes: routes, Authorise: gate.Authorise, Stamp: gate.Stamp, Date: gate.Date, Turn: g.readers.Turn, Room: g.OwnLink.AwaitRoom}
	router.AllowedOrigins, router.IsOwnOrigin = gate.AllowedOrigins, gate.IsOwnOrigin
	if router.AvoidedSince = g.Peers.AvoidedSince; g.config.CDNURL == "" {
		router.URLs = strings.TrimSpace(g.config.URL + " " + g.config.httpsURL)
	}
	return router
}

func (g *gateway) gate() playauth.Gate {
	return playauth.Gate{
		Registry: g.Registry, Current: g.live.Current, TryCurrent: g.live.TryCurrent, LastSeen: g.live.LastSeen,
		Date: g.Playlists.Date, AwaitWitnesses: g.Peers.AwaitWitnesses, Allows: g.Peers.Allows,
	}
}
