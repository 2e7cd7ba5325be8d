package pipeline

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// withdrawConvicted withdraws the output that each new conviction names, if its channel has low latency. Every gateway that knows the
// channel does so, since the one that showed it may have died, and a ruling on the docket reaches none. If it was never shown, nothing changes.
func (p *Pipeline) withdrawConvicted(convictions []*v1.Conviction) {
	for _, conviction := range convictions {
		var receipt proof.Receipt
		if canon.Unmarshal(conviction.GetReceipt(), &receipt) != nil || !p.LowLatency(receipt.Job.Channel) {
			continue
		}
		wrong := []proof.Hash{receipt.Output}
		// A worker is convicted of one part only, and that decides between it and the replay of the rest.
		if doubted := p.state(receipt.Job.Channel).doubted.Load(); doubted != nil && slices.Contains(*doubted, receipt.Output) {
			wrong = *doubted
		}
		p.withdraw(&proof.Header{Channel: receipt.Job.Channel, Position: receipt.Job.Position}, wrong)
	}
}

// withdraw tells the playlist group, in the background, that bytes which it may have shown are wrong.
func (p *Pipeline) withdraw(h *proof.Header, hashes []proof.Hash) {
	p.openTasks.Add(1)
	go func() {
		defer p.openTasks.Add(-1)
		// The group's clock stands still in an outage, so the bytes would be served again after one of any length.
		for some := range slices.Chunk(hashes, playlist.MaxWithdrawn) {
			for errors.Is(p.Playlists.Withdraw(context.Background(), h.Channel, h.Position, some), playlink.ErrUnavailable) && !p.Peers.Draining() {
				time.Sleep(checkEvery)
			}
		}
		slog.Info("withdrew output that a referee found wrong", "channel", h.Channel, "position", h.Position)
	}()
}
