package pipeline

import (
	"cmp"
	"context"
	"fmt"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ingest"
)

// This file ends the broadcasts that the ledger says must end.

// orderTime lets a ledger node pass an order on to the playlist group.
const orderTime = 100 * time.Millisecond

var errSuspended = fmt.Errorf("%w: the channel is suspended; ask the network's staff", ingest.ErrUnauthorized)

// Apply stops the encoders of channels that must end, and frees their room. The playlist group closes their playlists. A broadcast is admitted only
// after a fresh count of ends, so one that began after the order has not been seen here yet, unless endsSince has said so.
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

// endsSince counts a channel's ends, with all that were confirmed by a time. The cell's lease brings no news of the money group's, so on that it asks the playlist group.
func (p *Pipeline) endsSince(ctx context.Context, channel string, t time.Time) uint64 {
	ends := p.Registry.Ends(channel)
	if !p.Registry.ReadAt().Before(t) {
		return ends
	}
	answer, _ := p.Playlists.ReportEncoders(ctx, &pb.EncoderReports{Reports: []*pb.EncoderReport{{Channel: channel}}}) // No broadcast starts while it is silent.
	for _, status := range answer.GetStatuses() {
		if status.Ends > ends {
			ends = status.Ends
			p.state(channel).endsObeyed.Store(ends)
		}
	}
	return ends
}

// hasOnlyCaughtUp reports whether the copy has just learnt of ends that came before the channel's last sender here. The playlist group has stopped any earlier one.
func (p *Pipeline) hasOnlyCaughtUp(channel string) bool {
	state, isKnown := p.channels.Load(channel)
	if !isKnown {
		return false
	}
	obeyed := state.(*channelState).endsObeyed.Swap(0)
	return obeyed > 0 && obeyed == p.Registry.Ends(channel) && !p.Registry.Suspended(channel)
}

func (p *Pipeline) stopBroadcasts(channels []string, intake *ingest.Server) {
	causes := map[string]error{}
	for _, channel := range channels {
		if p.hasOnlyCaughtUp(channel) {
			continue
		}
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
