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

// The gateway that showed a wrong output may have died. So every gateway that knows the channel withdraws it, on each verdict
// and each conviction, and learns from the playlist what else it spoils. See journal/bugs/checks/half-withdrawn-video.md.

func (p *Pipeline) withdrawConvicted(convictions []*v1.Conviction) {
	for _, conviction := range convictions {
		var receipt proof.Receipt
		if canon.Unmarshal(conviction.GetReceipt(), &receipt) == nil {
			p.WithdrawRefuted(receipt)
		}
	}
}

// WithdrawRefuted withdraws, in the background, a low-latency channel's output that a referee has ruled wrong, and all that it spoils.
func (p *Pipeline) WithdrawRefuted(receipt proof.Receipt) {
	h := &proof.Header{Channel: receipt.Job.Channel, Position: receipt.Job.Position}
	if !p.LowLatency(h.Channel) {
		return
	}
	wrong := []proof.Hash{receipt.Output}
	// A worker is convicted of one part only, and that decides between it and the replay of the rest.
	if doubted := p.state(h.Channel).doubted.Load(); doubted != nil && slices.Contains(*doubted, receipt.Output) {
		wrong = *doubted
	}
	p.openTasks.Add(1)
	go func() {
		defer p.openTasks.Add(-1)
		p.commitWithdrawal(h, wrong)
		p.withdrawSpoiledBy(h, receipt.Output)
	}()
}

// withdrawSpoiledBy follows a position until it is decided, since more of it may be shown until then.
func (p *Pipeline) withdrawSpoiledBy(h *proof.Header, wrong proof.Hash) {
	for began := time.Now(); time.Since(began) < showWithin; p.readPast(h) {
		view, err := p.Playlists.Read(context.Background(), h.Channel, nil)
		if errors.Is(err, playlink.ErrUnavailable) && !p.Peers.Draining() {
			began = time.Now() // The group's clock stands still too.
			continue
		}
		if err != nil {
			return
		}
		standing := slices.DeleteFunc(spoiledBy(view, h.Position, wrong), func(hash proof.Hash) bool { return view.Withdrawn(h.Position, hash) })
		if len(standing) > 0 {
			p.commitWithdrawal(h, standing)
		}
		if view.Next() > h.Position || view.Ended || p.Peers.Draining() {
			return
		}
	}
}

// spoiledBy returns what a view shows that cannot stand if one output is wrong. A wrong part spoils the later ones, which were
// encoded on top of it, and the whole that they make up. A wrong whole spoils all its parts, since a verdict does not say which differ.
func spoiledBy(view *playlist.View, position proof.Position, wrong proof.Hash) (spoiled []proof.Hash) {
	parts := view.PartsAt(position)
	if len(parts) == 0 {
		return nil
	}
	for _, r := range parts[0].Renditions {
		var hashes []proof.Hash
		for _, part := range parts {
			if shown := part.Find(r.Name); shown != nil {
				hashes = append(hashes, shown.Hash)
			}
		}
		firstWrong := slices.Index(hashes, wrong)
		// If any part is a gap, the listed whole may be another worker's.
		if whole, listed := listedHash(view, position, r.Name); listed && len(hashes) == len(parts) {
			hashes = append(hashes, whole)
			if whole == wrong {
				firstWrong = 0
			}
		}
		if firstWrong >= 0 {
			spoiled = append(spoiled, hashes[firstWrong:]...)
		}
	}
	return spoiled
}

func listedHash(view *playlist.View, position proof.Position, rendition string) (hash proof.Hash, listed bool) {
	for _, entry := range slices.Concat(view.Removed, view.Entries) {
		for _, r := range entry.Renditions {
			if entry.Position == position && r.Name == rendition {
				return r.Hash, true
			}
		}
	}
	return hash, false
}

// withdraw is commitWithdrawal in the background.
func (p *Pipeline) withdraw(h *proof.Header, hashes []proof.Hash) {
	p.openTasks.Add(1)
	go func() {
		defer p.openTasks.Add(-1)
		p.commitWithdrawal(h, hashes)
	}()
}

// commitWithdrawal tells the playlist group that bytes which it may have shown are wrong.
func (p *Pipeline) commitWithdrawal(h *proof.Header, hashes []proof.Hash) {
	// The group's clock stands still in an outage, so the bytes would be served again after one of any length.
	for some := range slices.Chunk(hashes, playlist.MaxWithdrawn) {
		for errors.Is(p.Playlists.Withdraw(context.Background(), h.Channel, h.Position, some), playlink.ErrUnavailable) && !p.Peers.Draining() {
			time.Sleep(checkEvery)
		}
	}
	slog.Info("withdrew output that a referee found wrong", "channel", h.Channel, "position", h.Position)
}
