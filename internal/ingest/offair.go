package ingest

import (
	"context"
	"errors"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file takes a sender off the air: because it has finished, or because another has taken its place.

// endThroughOutage is how long a sender that has finished waits for the ledger. After that, silence closes its playlist.
const endThroughOutage = 8 * time.Second

// End is the one way off the air for a sender that has finished, whatever its protocol. It closes the playlist, unless a standby goes on with it.
func (s *Server) End(ctx context.Context, channel string, b playview.Broadcast) error {
	if relieved, err := s.AwaitRelief(ctx, channel, b.Number); relieved || err != nil {
		return err
	}
	return Persist(ctx, func(ctx context.Context) error { return s.Pipeline.End(ctx, channel, b.Number, b.Next) })
}

// AwaitRelief tells the channel's standbys that a broadcast's sender has finished. It returns once one is on air, or none will be.
// A second call, in any process, waits no longer than the first did.
func (s *Server) AwaitRelief(ctx context.Context, channel string, broadcast uint64) (relieved bool, _ error) {
	if s.ReportEncoders == nil {
		return false, nil
	}
	for began := time.Now(); ; pace.Sleep(ctx, standby.ReportEvery) {
		switch status, err := s.awaitStatus(ctx, endThroughOutage, channel, &pb.EncoderReport{Channel: channel, Broadcast: broadcast, Gone: true}); {
		case err != nil:
			return false, err
		case status.Broadcast != broadcast:
			return status.Broadcast > broadcast && playlist.Reason(status.Reason) != playlist.Newest, nil
		case !standby.MayRelieve(status) || time.Since(began) > endThroughOutage+standby.ReliefWithin:
			return false, nil
		}
	}
}

// refuse stops a broadcast for a refusal that ends it. If it was fenced, its encoder may become a standby instead.
func (b *Broadcast) refuse(number uint64, cause error) {
	if b.tell(cause); b.reported == nil || !errors.Is(cause, playview.ErrFenced) {
		b.stop(cause)
		return
	}
	go func() {
		switch status, err := b.server.askStatus(b.ctx, b.channel); {
		case err != nil: // Its next segment is refused too.
		case b.reported.ended(status):
			b.stop(ErrEndedByOrder)
		case standby.Stays(standby.Encoder{Backup: b.reported.request.Backup}, number, status):
			if b.standby.displaced.Swap(number) != number {
				b.ifWaiting(b.endSegment)
			}
		case b.Number() == number:
			b.stop(cause)
		}
	}()
}

func (b *Broadcast) stepDownIfDisplaced() {
	if number := b.standby.displaced.Load(); number == 0 || number != b.Number() {
		return
	}
	if b.growing != nil {
		b.endSegment() // If it has kept its position, that would become a gap.
	}
	b.mu.Lock()
	// No segment in flight may get a position in its next broadcast.
	b.current, b.kept, b.placed = playview.Broadcast{}, nil, b.launched+1
	b.mu.Unlock()
	b.abandon(errAbandoned)
	b.leaveAir()
	b.tell(errStandby)
	b.standBy()
}

// leaveAir undoes setOnAir, if that was called.
func (b *Broadcast) leaveAir() {
	if !b.onAir {
		return
	}
	b.onAir = false
	broadcasts.WithLabelValues(b.request.Protocol).Dec()
	s := b.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.onAir[b.channel] == b {
		delete(s.onAir, b.channel)
	}
}
