package money

import (
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
	"github.com/tombola-live/tombola/internal/version"
)

// commitTakedowns names no channel, so a restore can carry it over whatever else it has lost.
func (s *catalog) commitTakedowns(r *pb.CommitTakedownsRequest) (*pb.CommitTakedownsResponse, error) {
	if s.format < version.V8 { // Only a restore to a time before the upgrade gets here.
		return nil, Refuse(Unmet, "takedowns need version %d", version.V8)
	}
	if err := takedowns.Check(r); err != nil {
		return nil, Refuse(Invalid, "%v", err)
	}
	s.takedowns.Add(r)
	return &pb.CommitTakedownsResponse{}, nil
}

func (s *catalog) takedownFeed(copied *pb.TakedownCursor) *pb.TakedownFeed {
	if s.format < version.V8 {
		return nil
	}
	return s.takedowns.Feed(restoreEpochOf(s.lineage.Present), copied)
}
