package pipeline

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// The gateway that showed a wrong output may have died, and so may its referee. So every gateway that knows the channel withdraws it,
// on each verdict and each conviction. The playlist group adds what else it spoils. See journal/bugs/checks/half-withdrawn-video.md.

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
	refuted := playlist.ResultIDOf(&receipt)
	wrong := []playlist.ResultID{refuted}
	// A worker is convicted of one part only, and that decides between it and the replay of the rest.
	if doubted := p.state(h.Channel).doubted.Load(); doubted != nil && slices.Contains(*doubted, refuted) {
		wrong = *doubted
	}
	p.withdraw(h, wrong)
}

func resultIDsOf(outputs []*scheduler.Output) (ids []playlist.ResultID) {
	for _, out := range outputs {
		ids = append(ids, playlist.ResultIDOf(&out.Receipt))
	}
	return ids
}

// withdraw is commitWithdrawal in the background.
func (p *Pipeline) withdraw(h *proof.Header, ids []playlist.ResultID) {
	p.openTasks.Add(1)
	go func() {
		defer p.openTasks.Add(-1)
		p.commitWithdrawal(h, ids)
	}()
}

// commitWithdrawal tells the playlist group that bytes which it may have shown are wrong.
func (p *Pipeline) commitWithdrawal(h *proof.Header, ids []playlist.ResultID) {
	// The group's clock stands still in an outage, so the bytes would be served again after one of any length.
	for some := range slices.Chunk(ids, playlist.MaxWithdrawn) {
		for errors.Is(p.Playlists.Withdraw(context.Background(), h.Channel, h.Position, some), playlink.ErrUnavailable) && !p.Peers.Draining() {
			time.Sleep(checkEvery)
		}
	}
	slog.Info("withdrew output that a referee found wrong", "channel", h.Channel, "position", h.Position)
}
