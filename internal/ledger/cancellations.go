package ledger

import (
	"context"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (s *service) ListWithdrawals(ctx context.Context, r *pb.ListWithdrawalsRequest) (*pb.ListWithdrawalsResponse, error) {
	return current(ctx, s, func() (*pb.ListWithdrawalsResponse, error) { return s.machine.Withdrawals(callerOf(ctx), r) })
}

func (s *service) CancelWithdrawal(ctx context.Context, r *pb.CancelWithdrawalRequest) (*pb.CancelWithdrawalResponse, error) {
	_, err := current(ctx, s, func() (any, error) { return nil, s.machine.CheckUnpaid(callerOf(ctx), r) })
	if err != nil {
		return nil, err
	}
	r.NotPaid = false // The log does not have it.
	return change[*pb.CancelWithdrawalResponse](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_CancelWithdrawal{CancelWithdrawal: r}})
}
