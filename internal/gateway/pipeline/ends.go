package pipeline

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ingest"
)

// This file ends the broadcasts that the ledger says must end.

// orderTime lets a ledger node pass an order on to the playlist group.
const orderTime = 100 * time.Millisecond

var errSuspended = fmt.Errorf("%w: the channel is suspended; ask the network's staff", ingest.ErrUnauthorized)

// Apply stops the encoders of channels that must end, and frees their room. The playlist group closes their playlists. A broadcast is admitted only
// after a fresh read of the ledger, so one that began after the order has not been seen here yet.
//
// It also withdraws what new convictions show to be wrong.
func (p *Pipeline) Apply(update registry.Update, intake *ingest.Server) {
	p.stopBroadcasts(update.Ended, intake)
	p.withdrawConvicted(update.GetConvictions())
	for _, channel := range update.Dropped {
		p.channels.Delete(channel)
	}
}

// ApplyCell is Apply, for news from the cell.
func (p *Pipeline) ApplyCell(update registry.CellUpdate, intake *ingest.Server) {
	p.stopBroadcasts(update.Ended, intake)
	p.withdrawConvicted(update.Bans)
}

func (p *Pipeline) stopBroadcasts(channels []string, intake *ingest.Server) {
	causes := map[string]error{}
	for _, channel := range channels {
		if causes[channel] = ingest.ErrEndedByOrder; p.Registry.Suspended(channel) {
			causes[channel] = errSuspended
		}
		p.Admission.End(channel)
	}
	if len(causes) > 0 {
		intake.StopBroadcasts(func(channel string) error { return causes[channel] })
		// Their segments that have ended would be retried, hedged and checked until their deadlines.
		time.AfterFunc(orderTime, func() { p.Playlists.Recheck(func(channel string) bool { return causes[channel] != nil }) })
	}
}

// lastBroadcast returns the newest of a channel's broadcasts that began here or sent a segment here, or 0.
func (p *Pipeline) lastBroadcast(channel string) uint64 {
	state := p.state(channel)
	return max(state.started.Load(), cmp.Or(state.ladder.Load(), new(broadcastLadder)).broadcast)
}
