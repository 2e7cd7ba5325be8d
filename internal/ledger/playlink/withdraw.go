package playlink

import (
	"context"
	"errors"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// Withdraw returns once a channel's group knows that an output is wrong, or need not know. It fails on a node that does not lead that group.
func (s *Server) Withdraw(ctx context.Context, channel string, wrong playlist.Withdrawal) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	g := s.groups[groupOf(channel, len(s.groups))]
	// A replica that is behind may not know that the channel has shown parts.
	if err := s.awaitCurrent(ctx, g); err != nil || !g.owesWithdrawal(channel, wrong) {
		return err
	}
	withdraw := &pb.Withdraw{Position: uint64(wrong.Position), Hashes: [][]byte{wrong.Hash[:]}}
	g.proposer.submit(caller{}, &pb.Command{Channel: channel, Op: &pb.Command_Withdraw{Withdraw: withdraw}})
	for g.owesWithdrawal(channel, wrong) {
		if !pace.Sleep(ctx, commitPoll) {
			return errors.New("the playlist group has not committed the withdrawal")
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

func (g *hosted) owesWithdrawal(channel string, wrong playlist.Withdrawal) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.OwesWithdrawal(channel, wrong)
}
