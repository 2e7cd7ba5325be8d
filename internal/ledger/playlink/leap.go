package playlink

import (
	"context"
	"errors"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// This file has a group catch up with the positions that a long outage has kept from it.

// A note is tried every noteEvery, and when its group is back, for noteFor. No leap is longer than that.
const noteEvery, noteFor = 200 * time.Millisecond, 24 * time.Hour

// mayLeap is false for a broadcast from before a restore. What that has forgotten was not lost, so the broadcast must start again.
func (c *Client) mayLeap(broadcast uint64) bool { return broadcast >= c.LeastBroadcast }

func (c *Client) leap(ctx context.Context, channel string, broadcast uint64, to proof.Position) error {
	_, err := c.group(channel).call(ctx, &pb.Command{Channel: channel, Op: &pb.Command_Leap{Leap: &pb.Leap{Broadcast: broadcast, Position: uint64(to)}}})
	return err
}

// KeepNoting repeats Note until the group answers, for as long as the segment is its channel's newest. Its gap makes all those before it.
func (c *Client) KeepNoting(ctx context.Context, h *proof.Header, part *playlist.UploadPart, end time.Time, newest func() bool) {
	try := func() error {
		// If only this gateway was out of touch, the broadcast has ended by now, and a gap would put it on air again.
		if time.Since(end) >= playlist.Silence {
			if view, err := c.Read(ctx, h.Channel, nil); err != nil || view.Ended {
				return err
			}
		}
		return c.Note(ctx, h, part, end)
	}
	for errors.Is(try(), ErrUnavailable) && newest() && !c.stopped.Load() && time.Since(end) < noteFor {
		c.group(h.Channel).awaitReturn(noteEvery)
	}
}
