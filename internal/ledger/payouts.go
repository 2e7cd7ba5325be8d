package ledger

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (s *service) ListOperators(ctx context.Context, r *pb.ListOperatorsRequest) (*pb.ListOperatorsResponse, error) {
	return current(ctx, s, func() (*pb.ListOperatorsResponse, error) { return s.machine.Operators(r) })
}

func (s *service) ListPayouts(ctx context.Context, r *pb.ListPayoutsRequest) (*pb.ListPayoutsResponse, error) {
	return current(ctx, s, func() (*pb.ListPayoutsResponse, error) { return s.machine.Payouts(r) })
}
