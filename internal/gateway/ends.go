package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file ends the broadcasts that the ledger says must end, and tells the event webhook of every start and end.

var (
	errSuspended = fmt.Errorf("%w: the channel is suspended; ask the network's staff", ingest.ErrUnauthorized)
	errStopped   = ingest.Reword(playlist.ErrFenced, "the broadcast was ended by the channel's owner or the network's staff")
)

// endBroadcasts stops what this gateway has of these channels. A broadcast is admitted only after a fresh
// read of the ledger, so one that began after the order has not been seen here yet.
func (g *gateway) endBroadcasts(channels []string) {
	if len(channels) == 0 {
		return
	}
	causes := map[string]error{}
	for _, channel := range channels {
		if causes[channel] = errStopped; g.registry.Suspended(channel) {
			causes[channel] = errSuspended
		}
		if broadcast := g.lastBroadcast(channel); broadcast > 0 {
			go g.stopBroadcast(channel, broadcast)
		}
	}
	if intake := g.intake.Load(); intake != nil {
		intake.SendAway(func(channel string) error { return causes[channel] })
	}
}

// endRotated closes the playlists of broadcasts under old keys. Their senders are refused at their next segments, and are told why.
func (g *gateway) endRotated(channels []string) {
	const lastSegment = 3 * time.Second
	for _, channel := range channels {
		if broadcast := g.lastBroadcast(channel); broadcast > 0 {
			time.AfterFunc(lastSegment, func() { g.stopBroadcast(channel, broadcast) })
		}
	}
}

// lastBroadcast returns the newest of a channel's broadcasts that began here or sent a segment here, or 0.
func (g *gateway) lastBroadcast(channel string) (number uint64) {
	if started, ok := g.started.Load(channel); ok {
		number = started.(uint64)
	}
	if sent, ok := g.ladders.Load(channel); ok {
		number = max(number, sent.(*broadcastLadder).broadcast)
	}
	return number
}

// stopBroadcast closes the playlist, unless a later broadcast has it. If that fails, silence closes it.
func (g *gateway) stopBroadcast(channel string, broadcast uint64) {
	err := ingest.Persist(context.Background(), func(ctx context.Context) error { return passing(g.playlists.Stop(ctx, channel, broadcast)) })
	if err == nil {
		g.admission.end(channel)
		slog.Info("broadcast stopped by order", "channel", channel, "broadcast", broadcast)
	}
}

// announceEnds takes the playlist groups' notices to the event webhook until ctx ends.
func (g *gateway) announceEnds(ctx context.Context) {
	if g.config.EventWebhook == "" {
		return
	}
	var groups sync.WaitGroup
	defer groups.Wait()
	for number := range g.playlists.InTouch() {
		groups.Go(func() { g.events.Relay(ctx, playlistGroup{g.playlists, number}) })
	}
}

type playlistGroup struct {
	*playlink.Client
	number int
}

func (p playlistGroup) Collect(ctx context.Context, delivered uint64) ([]playlist.Notice, error) {
	return p.Client.Collect(ctx, p.number, delivered)
}
