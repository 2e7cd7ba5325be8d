package cell

import (
	"context"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/standby"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// ExchangeStandby hands the standby queue to the money group while this node leads, until ctx ends. call is a standby.Exchanger's.
//
// An answer from a new life makes the cell reset its standby money. The money group takes that reset as the cell's word that no gateway
// works on a copy from before the restore, and tells workers the seeds that it has hidden. So the answer waits until that is true.
func (s *Server) ExchangeStandby(ctx context.Context, call func(context.Context, *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error)) {
	standby.Exchanger{
		State: &s.Machine.Standby, Propose: s.ProposeStandby,
		Leading: s.Leading,
		Call: func(ctx context.Context, r *pb.ExchangeStandbyRequest) (*pb.ExchangeStandbyResponse, error) {
			answer, err := call(ctx, r)
			if err == nil && answer.LifeUnixMs != r.LifeUnixMs {
				err = s.awaitLife(ctx, answer.LifeUnixMs)
			}
			return answer, err
		},
	}.Run(ctx)
}

// awaitLife returns once the cell gives leases only in that life of the money group, and all earlier ones have lapsed.
func (s *Server) awaitLife(ctx context.Context, life int64) error {
	for {
		var begun bool
		err := s.withLeases(ctx, func() error { begun = s.leases.life == life && !s.leases.AnyInherited(time.Now()); return nil })
		if err != nil || begun {
			return err
		}
		if !pace.Sleep(ctx, poll) {
			return ctx.Err()
		}
	}
}
