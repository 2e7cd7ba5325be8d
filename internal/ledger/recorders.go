package ledger

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/proof"
)

func (s *service) Follow(ctx context.Context, r *pb.FollowRequest) (*pb.FollowResponse, error) {
	if err := s.refuseOldBuild(ctx); err != nil {
		return nil, err
	}
	recorder := peerOf(ctx).Name
	err := s.roster.Hear(recorder, r)
	if err == nil {
		err = s.groupsServe()
	}
	if err != nil {
		return nil, err
	}
	reply := &pb.FollowResponse{Leading: s.node.Status(moneyGroup).Leading, Clock: uint64(s.playlists.MeanClock()), Silent: roster.Silent(s.roster.Recorders())}
	if r.WantsFeed {
		reply.Feed, err = s.roster.Feed(recorder, s.machine, s.playlists)
	}
	return reply, err
}

func (s *service) ListRecorders(ctx context.Context, _ *pb.ListRecordersRequest) (*pb.ListRecordersResponse, error) {
	s.roster.Forget(func(name string) bool { return s.machine.Revoked(proof.RoleRecorder, name) })
	reply := &pb.ListRecordersResponse{Recorders: s.roster.Recorders()}
	if peerOf(ctx).Role == proof.RoleAdmin {
		for _, name := range s.playlists.Active() {
			if money.IsRecorded(s.machine.RecordedChannel(name).GetSettings()) {
				reply.RecordedChannels++
			}
		}
	}
	return reply, nil
}
