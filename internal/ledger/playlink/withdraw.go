package playlink

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// Withdraw returns once a channel's group knows that an output is wrong, or need not know. It fails on a node that does not lead that group.
// earlierBroadcast and rightPartHashes are as in the command.
func (s *Server) Withdraw(ctx context.Context, channel string, wrong playview.Withdrawal, earlierBroadcast uint64, rightPartHashes [][]byte) error {
	withdraw := &pb.Withdraw{Position: uint64(wrong.Position), ResultIds: [][]byte{wrong.ResultID[:]}, EarlierBroadcast: earlierBroadcast, RightPartHashes: rightPartHashes}
	cmd := &pb.Command{Channel: channel, Op: &pb.Command_Withdraw{Withdraw: withdraw}}
	return s.commitIfOwed(ctx, cmd, func(m *playlist.Machine) bool {
		return m.OwesWithdrawal(channel, wrong, earlierBroadcast) || m.OwesRightParts(channel, wrong, rightPartHashes)
	})
}

// ConfirmWithdrawal returns once the group has forgotten a wrong output. It fails as Withdraw does.
func (s *Server) ConfirmWithdrawal(ctx context.Context, channel string, done playview.WrongOutput) error {
	cmd := &pb.Command{Channel: channel, Op: &pb.Command_ConfirmWithdrawal{ConfirmWithdrawal: done.Proto()}}
	return s.commitIfOwed(ctx, cmd, func(m *playlist.Machine) bool { return m.HasWrongOutput(channel, done) })
}
