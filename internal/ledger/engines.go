package ledger

import (
	"context"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (s *service) ApproveEngine(ctx context.Context, r *pb.ApproveEngineRequest) (*pb.Engine, error) {
	return change[*pb.Engine](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_ApproveEngine{ApproveEngine: r}})
}

func (s *service) RetireEngine(ctx context.Context, r *pb.RetireEngineRequest) (*pb.Engine, error) {
	retired, err := change[*pb.Engine](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_RetireEngine{RetireEngine: r}})
	if err == nil {
		err = s.awaitLeases(ctx, s.machine.Cells())
	}
	return retired, err
}
