package playlink

import (
	"context"
	"errors"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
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

// commitIfOwed returns once the command is no longer owed.
func (s *Server) commitIfOwed(ctx context.Context, cmd *pb.Command, owedTo func(*playlist.Machine) bool) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	g := s.groups[groupOf(cmd.Channel, len(s.groups))]
	owed := func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return owedTo(g.machine)
	}
	// A replica that is behind may not know that it is owed.
	if err := s.awaitCurrent(ctx, g); err != nil || !owed() {
		return err
	}
	g.proposer.submit(caller{}, cmd)
	for owed() {
		if !pace.Sleep(ctx, commitPoll) {
			return errors.New("the playlist group has not committed the change")
		}
	}
	return nil
}

// awaitCurrent returns once a group's machine has all that was committed before the call.
func (s *Server) awaitCurrent(ctx context.Context, g *hosted) error {
	done := make(chan error, 1)
	s.node.ReadIndex(g.id, func(err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
