package ledger

import (
	"context"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (s *service) GetFund(ctx context.Context, _ *pb.GetFundRequest) (*pb.GetFundResponse, error) {
	return current(ctx, s, s.machine.Fund)
}

func (s *service) UpdateFund(ctx context.Context, r *pb.UpdateFundRequest) (*pb.Fund, error) {
	return change[*pb.Fund](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_UpdateFund{UpdateFund: r}})
}

func (s *service) ReviewRefunds(ctx context.Context, r *pb.ReviewRefundsRequest) (*pb.Account, error) {
	return change[*pb.Account](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_ReviewRefunds{ReviewRefunds: r}})
}
