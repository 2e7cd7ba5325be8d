package manage

import (
	"context"
	"slices"
	"strconv"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// Orphans lists the lost channels that had a channel's name and account, and whose recordings are in the store.
func (c Client) Orphans(ctx context.Context, channel string) ([]library.Orphan, error) {
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Name: channel})
	if err != nil {
		return nil, err
	}
	return c.Recorded.Orphans(ctx, inStore(listed.Channels[0]))
}

// AdoptOrphan gives a channel the recordings and clips of one of its Orphans, as private ones. It is safe to repeat.
func (c Client) AdoptOrphan(ctx context.Context, channel, creationID string) error {
	id, err := strconv.ParseUint(creationID, 16, 64)
	if err != nil {
		return refuse(connect.CodeInvalidArgument, "%.80q is not an ID that `tombola recording orphans %s` lists", creationID, channel)
	}
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Name: channel})
	if err != nil {
		return err
	}
	orphans, err := c.Recorded.Orphans(ctx, inStore(listed.Channels[0]))
	if err != nil {
		return err
	}
	isIt := func(orphan library.Orphan) bool {
		orphanID, _ := strconv.ParseUint(orphan.CreationID, 16, 64)
		return orphanID == id
	}
	if !slices.ContainsFunc(orphans, isIt) && !slices.Contains(listed.Channels[0].AdoptedCreations, id) {
		return refuse(connect.CodeNotFound, "the store has no lost channel %s with this name and account; see `tombola recording orphans %s`", creationID, channel)
	}
	_, err = c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: channel, AdoptCreation: &id})
	return err
}
