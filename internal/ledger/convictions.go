package ledger

import (
	"context"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// Convict verifies three signatures, so it first answers all that needs none of them.
func (s *service) Convict(ctx context.Context, r *pb.ConvictRequest) (*pb.Conviction, error) {
	if status := s.node.Status(moneyGroup); !status.Leading {
		return nil, &raft.NotLeaderError{Leader: status.Leader}
	}
	if s.convictedOf(r) != nil {
		if err := s.readIndex(ctx); err != nil {
			return nil, err
		}
		if conviction := s.convictedOf(r); conviction != nil {
			return conviction, s.awaitConvictionArchived(ctx)
		}
	}
	conviction, err := s.convictionBy(ctx, r)
	if err == nil {
		err = s.checkEngine(ctx, r)
	}
	if err != nil {
		return nil, err
	}
	return change[*pb.Conviction](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_Convict{Convict: conviction}})
}

// convictedOf returns the held conviction to which a verdict would add nothing, or nil.
func (s *service) convictedOf(r *pb.ConvictRequest) *pb.Conviction {
	var receipt proof.Receipt
	if canon.Unmarshal(r.Receipt, &receipt) != nil {
		return nil
	}
	return s.machine.ConvictedOf(&receipt)
}

// awaitConvictionArchived keeps a referee from dropping a verdict whose conviction a restore could lose. A gateway keeps none.
func (s *service) awaitConvictionArchived(ctx context.Context) error {
	if peerOf(ctx).Role == proof.RoleGateway {
		return nil
	}
	return s.awaitArchives(ctx)
}

// convictionBy checks a verdict's signatures, and returns the conviction that it asks for.
func (s *service) convictionBy(ctx context.Context, r *pb.ConvictRequest) (*pb.Conviction, error) {
	referee := peerOf(ctx)
	if len(r.RefereeCertificate) > 0 {
		var c proof.Certificate
		if canon.Unmarshal(r.RefereeCertificate, &c) != nil || !s.network.Key.Signs(s.network.Key, &c) {
			return nil, money.Refuse(money.Invalid, "the referee's certificate is not signed by this network")
		}
		referee = identity.Peer{Key: c.Key, Role: c.Role, Name: c.Name}
	}
	var receipt, verdict proof.Receipt
	switch {
	case referee.Role != proof.RoleReferee:
		return nil, money.Refuse(money.Invalid, "%q is not a referee; send the certificate of the referee that signed the verdict", referee.Name)
	case canon.Unmarshal(r.Receipt, &receipt) != nil || !receipt.Worker.Signs(s.network.Key, &receipt):
		return nil, money.Refuse(money.Invalid, "the receipt is not signed by the worker that it names")
	case canon.Unmarshal(r.Verdict, &verdict) != nil || verdict.Worker != referee.Key || !verdict.Worker.Signs(s.network.Key, &verdict):
		return nil, money.Refuse(money.Invalid, "the verdict is not signed by referee %q", referee.Name)
	case receipt.Job != verdict.Job:
		return nil, money.Refuse(money.Invalid, "the receipt and the verdict are for different jobs or engines")
	case receipt.Output == verdict.Output:
		return nil, money.Refuse(money.Invalid, "the receipt and the verdict agree")
	}
	return &pb.Conviction{Id: money.ConvictionID(&receipt), Worker: receipt.Worker[:], Receipt: r.Receipt, Verdict: r.Verdict, Referee: referee.Name}, nil
}

// checkEngine refuses a verdict whose engine was never approved. It follows convictionBy.
func (s *service) checkEngine(ctx context.Context, r *pb.ConvictRequest) error {
	var receipt proof.Receipt
	if err := canon.Unmarshal(r.Receipt, &receipt); err != nil {
		return err
	}
	_, err := optimistic(ctx, s, func() (struct{}, error) { return struct{}{}, s.machine.CheckApproved(receipt.Job.Engine) })
	return err
}

// WithdrawOutput is how a verdict reaches viewers and recordings if no gateway that heard it survives.
func (s *service) WithdrawOutput(ctx context.Context, r *pb.WithdrawOutputRequest) (*pb.WithdrawOutputResponse, error) {
	var receipt proof.Receipt
	if canon.Unmarshal(r.Receipt, &receipt) != nil || !receipt.Worker.Signs(s.network.Key, &receipt) {
		return nil, money.Refuse(money.Invalid, "the receipt is not signed by the worker that it names")
	}
	if !playlist.ValidPartHashes(r.RightPartHashes) || !playlist.ValidPartHashes(r.RightPartHashesWithTrack) {
		return nil, money.Refuse(money.Invalid, "a rendition has at most %d parts, and the hash of each has %d bytes", proof.MaxParts, len(proof.Hash{}))
	}
	if referee := peerOf(ctx).Name; s.machine.Revoked(proof.RoleReferee, referee) {
		return nil, money.Refuse(money.Denied, "referee %q is revoked", referee)
	}
	var earlierBroadcast uint64
	if r.Broadcast < s.machine.RestoreEpoch() { // The restore may have lost the channel, whose recordings a namesake can adopt.
		earlierBroadcast = r.Broadcast
	}
	wrong := playview.Withdrawal{Position: receipt.Job.Position, ResultID: playview.ResultIDOf(&receipt)}
	err := s.playlists.Withdraw(ctx, receipt.Job.Channel, wrong, earlierBroadcast, r.RightPartHashes)
	if err == nil && len(r.RightPartHashesWithTrack) > 0 { // That commits only if the parts were served in this form.
		err = s.playlists.Withdraw(ctx, receipt.Job.Channel, wrong, earlierBroadcast, r.RightPartHashesWithTrack)
	}
	if err != nil {
		return nil, err
	}
	return &pb.WithdrawOutputResponse{}, s.checkNotMoved(receipt.Job.Channel) // If it has not moved by now, its handover will have the withdrawal.
}

func (s *service) ConfirmWithdrawal(ctx context.Context, r *pb.ConfirmWithdrawalRequest) (*pb.ConfirmWithdrawalResponse, error) {
	if !playview.ValidResultID(r.ResultId) {
		return nil, money.Refuse(money.Invalid, "a result's ID has %d bytes, which are not all zero", len(playview.ResultID{}))
	}
	done := playview.Withdrawal{Position: proof.Position(r.Position), ResultID: playview.ResultID(r.ResultId)}
	return &pb.ConfirmWithdrawalResponse{}, s.playlists.ConfirmWithdrawal(ctx, r.Channel, playview.WrongOutput{Withdrawal: done, Broadcast: r.Broadcast})
}

// heldConvictions returns those for which these workers' bonds are held.
func (s *service) heldConvictions(workers []*pb.Worker) (held []*pb.Conviction) {
	for _, w := range workers {
		if w.HeldUntil == 0 {
			continue
		}
		if c := s.machine.HeldConviction(proof.Key(w.Key)); c != nil {
			held = append(held, c)
		}
	}
	return held
}

func (s *service) Overturn(ctx context.Context, r *pb.OverturnRequest) (*pb.Conviction, error) {
	return change[*pb.Conviction](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_Overturn{Overturn: r}})
}
