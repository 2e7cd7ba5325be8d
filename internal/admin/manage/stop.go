package manage

import (
	"context"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file ends and suspends broadcasts, which staff can do without the money group.

// stop makes a request to end or suspend a channel, and describes the result.
func (c Client) stop(ctx context.Context, request *pb.UpdateChannelRequest) (_ Channel, inCell bool, _ error) {
	switch stopped, err := c.Stop(ctx, request); {
	case err != nil:
		return Channel{}, false, err
	case stopped.InCell != nil:
		return describeChannel(stopped.Channel, stopped.InCell.Activities[0], c.addressesOf(ctx, stopped.InCell)), true, nil
	default:
		return c.changed(ctx, stopped.Channel, ""), false, nil
	}
}

// EndBroadcast ends what is on air, and waits a moment for its gateway to do so.
func (c Client) EndBroadcast(ctx context.Context, name string) (Channel, error) {
	const wait, poll = 2 * time.Second, 50 * time.Millisecond
	first, inCell, err := c.stop(ctx, &pb.UpdateChannelRequest{Name: name, End: true, AsTenant: c.Tenant})
	now := first
	for began := time.Now(); err == nil && !inCell && now.State == "live" && now.Broadcast == first.Broadcast && time.Since(began) < wait && pace.Sleep(ctx, poll); {
		now, err = c.Channel(ctx, "", name)
	}
	return now, err
}
