package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file ends the broadcasts that the ledger says must end, and tells the event webhook of every end.

// A gateway asks each playlist group for notices every collectEvery, and less often while the webhook does not take them.
const collectEvery, slowestCollect = 500 * time.Millisecond, 8 * time.Second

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
	if !g.playlists.Announce {
		return
	}
	var groups sync.WaitGroup
	defer groups.Wait()
	for group := range g.playlists.InTouch() {
		groups.Go(func() { g.announceEndsOf(ctx, group) })
	}
}

func (g *gateway) announceEndsOf(ctx context.Context, group int) {
	var delivered uint64
	for wait := collectEvery; pace.Sleep(ctx, wait); {
		notices, err := g.playlists.Collect(ctx, group, delivered)
		if err == nil {
			delivered = 0 // A ledger that is restored from a backup numbers them afresh.
		}
		switch {
		case len(notices) == 0:
			wait = collectEvery
		case g.events.Announce(ctx, notices, g.playlists.Clock(notices[0].Channel)):
			delivered, wait = notices[len(notices)-1].Number+1, 0
		default:
			wait = min(2*wait+collectEvery, slowestCollect)
		}
	}
}
