package playlink

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// This file has a group catch up with the positions that a long outage has kept from it.

// mayLeap is false for a broadcast from before a restore. What that has forgotten was not lost, so the broadcast must start again.
func (c *Client) mayLeap(broadcast uint64) bool { return broadcast >= c.LeastBroadcast }

func (c *Client) leap(ctx context.Context, channel string, broadcast uint64, to proof.Position) error {
	_, err := c.group(channel).call(ctx, &pb.Command{Channel: channel, Op: &pb.Command_Leap{Leap: &pb.Leap{Broadcast: broadcast, Position: uint64(to)}}})
	return err
}
