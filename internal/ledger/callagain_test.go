package ledger_test

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/ledger/client"
)

// callsAgain repeats a change that is made but not confirmed, as that answer tells its caller to.
// Each new leader waits out its predecessor's leases, and a busy machine can have so many that one call's time runs out.
type callsAgain struct{ api.LedgerServiceClient }

func untilConfirmed[Request, Reply any](ctx context.Context, call func(context.Context, Request) (Reply, error), r Request) (Reply, error) {
	for {
		if reply, err := call(ctx, r); !client.Unconfirmed(err) {
			return reply, err
		}
	}
}

func (c callsAgain) UpdateChannel(ctx context.Context, r *pb.UpdateChannelRequest) (*pb.Channel, error) {
	return untilConfirmed(ctx, c.LedgerServiceClient.UpdateChannel, r)
}

func (c callsAgain) UpdateAccount(ctx context.Context, r *pb.UpdateAccountRequest) (*pb.Account, error) {
	return untilConfirmed(ctx, c.LedgerServiceClient.UpdateAccount, r)
}

func (c callsAgain) SetRateCap(ctx context.Context, r *pb.SetRateCapRequest) (*pb.Account, error) {
	return untilConfirmed(ctx, c.LedgerServiceClient.SetRateCap, r)
}

func (c callsAgain) RetireEngine(ctx context.Context, r *pb.RetireEngineRequest) (*pb.Engine, error) {
	return untilConfirmed(ctx, c.LedgerServiceClient.RetireEngine, r)
}

func (c callsAgain) Revoke(ctx context.Context, r *pb.Holder) (*pb.Holder, error) {
	return untilConfirmed(ctx, c.LedgerServiceClient.Revoke, r)
}
