package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/payouts"
)

func (s *service) ListOperators(ctx context.Context, r *pb.ListOperatorsRequest) (*pb.ListOperatorsResponse, error) {
	return current(ctx, s, func() (*pb.ListOperatorsResponse, error) { return s.machine.Operators(r) })
}

func (s *service) ListPayouts(ctx context.Context, r *pb.ListPayoutsRequest) (*pb.ListPayoutsResponse, error) {
	return current(ctx, s, func() (*pb.ListPayoutsResponse, error) { return s.machine.Payouts(r) })
}

type payoutService struct {
	*service
	queue *payouts.Queue
}

func newPayoutService(s *service) payoutService { return payoutService{s, payouts.New(s.machine)} }

func (s payoutService) CollectPayouts(ctx context.Context, r *pb.CollectPayoutsRequest) (*pb.CollectPayoutsResponse, error) {
	commit := func(ctx context.Context, cmd *moneyv1.Command) error {
		_, err := change[proto.Message](ctx, s.service, cmd)
		return err
	}
	return current(ctx, s.service, func() (*pb.CollectPayoutsResponse, error) { return s.queue.Collect(ctx, peerOf(ctx).Name, r, commit) })
}
