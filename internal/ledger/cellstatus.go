package ledger

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// InspectCell is how `tombola status` sees a network whose money group is silent.
func (s *service) InspectCell(_ context.Context, r *pb.InspectCellRequest) (reply *pb.InspectCellResponse, err error) {
	if s.cell.Machine.Life() == 0 {
		return nil, errCellIsNew
	}
	reply = s.cell.Machine.Inspect()
	if reply.MoneySilentMs = s.mirror.silence().Milliseconds(); r.WithLedger {
		reply.Ledger, err = s.machine.Inspect(&pb.InspectRequest{Channels: true, GatewaysHeard: true})
		money.Outlines(reply.Ledger.GetChannels())
	}
	return reply, err
}
