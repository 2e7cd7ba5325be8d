package pipeline

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A gateway stops serving an output as soon as it hears that it is wrong, with or without the ledger. The referee tells the playlist group,
// and in case it dies, so does the gateway that carries the channel. Parts fail more often, so for those every gateway does.
// Each names only bytes that differ from a referee's, and the group works out what those spoil. See journal/bugs/checks/half-withdrawn-video.md.

// refutedKept is more of a channel's outputs than a few cheats can sign in the time for which a playlist keeps them.
const refutedKept = 512

// Refuted returns the outputs of a channel that this gateway knows to be wrong. The slice is never changed.
func (p *Pipeline) Refuted(channel string) []playview.Withdrawal {
	if state, ok := p.channels.Load(channel); ok {
		if refuted := state.(*channelState).refuted.Load(); refuted != nil {
			return *refuted
		}
	}
	return nil
}

// NoteRefuted stops this gateway from serving an output, and has it tell the gateways for which it is a witness.
func (p *Pipeline) NoteRefuted(output vitals.RefutedOutput) {
	state := p.state(output.Channel)
	state.mu.Lock()
	defer state.mu.Unlock()
	refuted, w := p.Refuted(output.Channel), playview.Withdrawal{Position: output.Position, ResultID: output.ResultID}
	if !slices.Contains(refuted, w) {
		state.refuted.Store(new(append(slices.Clone(refuted[max(len(refuted)+1-refutedKept, 0):]), w)))
		p.Peers.NoteRefuted(output)
	}
}

func (p *Pipeline) noteRefuted(h *proof.Header, ids []playview.ResultID) {
	for _, id := range ids {
		p.NoteRefuted(vitals.RefutedOutput{Channel: h.Channel, Position: h.Position, ResultID: id})
	}
}

func (p *Pipeline) withdrawConvicted(convictions []*v1.Conviction) {
	for _, conviction := range convictions {
		var receipt proof.Receipt
		if canon.Unmarshal(conviction.GetReceipt(), &receipt) == nil {
			p.WithdrawRefuted(receipt)
		}
	}
}

// WithdrawRefuted withdraws, in the background, an output that a referee has ruled wrong, and all that it spoils.
func (p *Pipeline) WithdrawRefuted(receipt proof.Receipt) {
	h := &proof.Header{Channel: receipt.Job.Channel, Position: receipt.Job.Position}
	wrong := []playview.ResultID{playview.ResultIDOf(&receipt)}
	if carriedHere := p.state(h.Channel).ladder.Load() != nil; carriedHere || p.LowLatency(h.Channel) {
		p.withdraw(h, wrong)
	} else {
		p.noteRefuted(h, wrong)
	}
}

func resultIDsOf(outputs []*scheduler.Output) (ids []playview.ResultID) {
	for _, out := range outputs {
		ids = append(ids, playview.ResultIDOf(&out.Receipt))
	}
	return ids
}

// withdraw takes effect here at once, and is committed in the background.
func (p *Pipeline) withdraw(h *proof.Header, ids []playview.ResultID) {
	p.noteRefuted(h, ids)
	p.openTasks.Add(1)
	go func() {
		defer p.openTasks.Add(-1)
		p.commitWithdrawal(h, ids)
	}()
}

// commitWithdrawal tells the playlist group that bytes which it may have shown are wrong.
func (p *Pipeline) commitWithdrawal(h *proof.Header, ids []playview.ResultID) {
	// The group's clock stands still in an outage, so the bytes would be served again after one of any length.
	for some := range slices.Chunk(ids, playlist.MaxWithdrawn) {
		err := p.Playlists.Withdraw(context.Background(), h.Channel, h.Position, some)
		for errors.Is(err, playlink.ErrUnavailable) && !p.Peers.Draining() {
			time.Sleep(checkEvery)
			err = p.Playlists.Withdraw(context.Background(), h.Channel, h.Position, some)
		}
		if err != nil {
			slog.Info("the withdrawal of wrong output is left to its referee", "channel", h.Channel, "position", h.Position, "cause", err)
			return
		}
	}
	slog.Info("withdrew output that a referee found wrong", "channel", h.Channel, "position", h.Position)
}
