package gateway

import (
	"github.com/tombola-live/tombola/internal/gateway/hls"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/gateway/playauth"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/gateway/vod"
	"github.com/tombola-live/tombola/internal/recording/library"
)

func (g *gateway) newLiveRoute() *hls.Handler {
	return &hls.Handler{
		Playlists: g.homes, Bytes: g.Store, Known: g.Registry.MayExist, SeenElsewhere: peers.NewSearch(g.Peers).Seen, Clock: g.Playlists.Clock,
		HasSuccessor: g.Registry.HasSuccessor,
		// Each held request has a slot. Half are left for recordings, the channels of other playlist groups, and senders.
		AwaitGroup: g.Peers.AwaitGroup, MaxHeld: connectionLimit(g.config.MemoryMB, fileLimit()) / 2,
	}
}

// playback returns the router of all that viewers fetch.
func (g *gateway) playback() *viewers.Router {
	recorders := func() *library.Client { return library.NewClient(g.Network.Key, g.id, g.ledger.Recorders()) }
	// Thumbnails have connections of their own, so that video never waits behind them.
	recorded := vod.New(g.Registry, recorders(), recorders(), g.memory)
	recorded.Hold = vod.HoldPolicy{MaxHeld: g.live.MaxHeld / 2, Healthy: func() bool { return g.Peers.Health() == nil && !g.Peers.Draining() }}
	routes := map[string]viewers.Route{"hls": recorded.WithThumbnails(g.live), "vod": recorded}
	gate := playauth.Gate{Registry: g.Registry, Current: g.live.Current, TryCurrent: g.live.TryCurrent, LastSeen: g.live.LastSeen, MoneyOutage: g.Peers.MoneyOutage}
	return &viewers.Router{Routes: routes, Authorise: gate.Authorise, Stamp: gate.Stamp, Turn: g.readers.Turn}
}
