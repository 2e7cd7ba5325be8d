package ledger

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func (s *service) GetSlatePicture(ctx context.Context, r *pb.GetSlatePictureRequest) (*pb.GetSlatePictureResponse, error) {
	return optimistic(ctx, s, func() (*pb.GetSlatePictureResponse, error) { return s.machine.SlatePicture(r) })
}

// roomForSlatePicture is how much larger than others an owner's request may be.
func roomForSlatePicture(procedure string) int64 {
	if procedure == api.LedgerServiceCreateChannelProcedure || procedure == api.LedgerServiceUpdateChannelProcedure {
		return money.MaxSlatePictureBytes
	}
	return 0
}
