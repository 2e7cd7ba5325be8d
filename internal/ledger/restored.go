package ledger

import (
	"context"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/cell"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// lastRestore returns playlink.Server.LastRestore. Until its money group has served, a node may be replaying the log from before a restore.
// A restore also reaches the cell, so a node that starts while the money group is silent goes by that.
func (s *service) lastRestore() func() *playlink.Restore {
	hasServed := false
	return func() *playlink.Restore {
		hasServed = hasServed || s.node.Status(moneyGroup).Serving || s.cellVouches()
		dates := s.machine.Dates()
		if !hasServed || !dates.Settled {
			return nil
		}
		return &playlink.Restore{Restored: playlist.Restored{Epoch: dates.Restored, Founded: dates.Founded, Outlived: s.isOwnCell()}, Leaps: dates.PlaylistsLeap}
	}
}

// cellVouches reports whether the cell serves, and knows the life that this node's replica of the money group has.
func (s *service) cellVouches() bool {
	if !s.node.Status(cell.Group).Serving {
		return false
	}
	life := s.cell.Machine.Life()
	return life != 0 && life == s.machine.Stats().Life
}

func (s *service) Resume(ctx context.Context, r *pb.ResumeRequest) (*pb.ResumeResponse, error) {
	return change[*pb.ResumeResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_Resume{Resume: r}})
}

func (s *service) ReleaseWithdrawals(ctx context.Context, r *pb.ReleaseWithdrawalsRequest) (*pb.ReleaseWithdrawalsResponse, error) {
	return change[*pb.ReleaseWithdrawalsResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_ReleaseWithdrawals{ReleaseWithdrawals: r}})
}
