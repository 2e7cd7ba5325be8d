package ledger

import (
	"context"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func (s *service) GetChannelLabels(ctx context.Context, r *pb.GetChannelLabelsRequest) (*pb.ChannelLabels, error) {
	return current(ctx, s, func() (*pb.ChannelLabels, error) { return s.machine.Labels(r.Channel) })
}

// asShownTo keeps moderators' names and notes from a channel's owner.
func asShownTo(ctx context.Context, c *pb.Channel) *pb.Channel {
	if len(c.GetModerations()) > 0 && !callerOf(ctx).Admin {
		c = proto.CloneOf(c)
		c.Moderations = nil
	}
	return c
}
