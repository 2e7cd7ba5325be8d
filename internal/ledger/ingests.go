package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// JoinIngest writes to the log only if the record must change, since each process calls it every second.
func (s *service) JoinIngest(ctx context.Context, r *pb.JoinIngestRequest) (*pb.JoinIngestResponse, error) {
	if r.Ingest == nil {
		return nil, money.Refuse(money.Invalid, "the request does not say where the ingest process is")
	}
	reply, err := current(ctx, s, s.machine.GatewaysForIngest)
	if err != nil {
		return nil, err
	}
	r.Ingest.Name = peerOf(ctx).Name
	if listed := s.machine.Ingest(r.Ingest.Name); listed == nil && !r.Ingest.Draining || listed != nil && r.Replace && !proto.Equal(listed, r.Ingest) {
		_, err = change[proto.Message](ctx, s, &moneyv1.Command{Change: &moneyv1.Command_ListIngest{ListIngest: r.Ingest}})
	}
	return reply, err
}
