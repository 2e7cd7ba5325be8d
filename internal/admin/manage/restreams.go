package manage

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/restream"
)

// Restreams are a channel's, oldest first.
type Restreams struct {
	Restreams []vitals.Restream `json:"restreams"`
}

// AddRestream returns the channel's restream to that URL, which it may have had already.
func (c Client) AddRestream(ctx context.Context, channel, url string) (vitals.Restream, error) {
	record, err := c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: channel, AddRestream: &pb.Restream{Url: url}})
	if err != nil {
		return vitals.Restream{}, err
	}
	added := record.Restreams[len(record.Restreams)-1]
	return vitals.Restream{ID: added.Id, Server: added.Server, State: restream.Idle}, nil
}

// RemoveRestream returns once every gateway knows, and so is about to close the connection.
func (c Client) RemoveRestream(ctx context.Context, channel, id string) error {
	if id == "" {
		return refuse(connect.CodeInvalidArgument, "name the restream by its id")
	}
	_, err := c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: channel, RemoveRestream: id})
	return err
}

// Restreams lists a channel's. Their states come from the gateways, which answer only the admin. With no client for those, they are unknown.
func (c Client) Restreams(ctx context.Context, gateways *vitals.Client, account, channel string) (Restreams, error) {
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account, Name: channel})
	if err != nil {
		return Restreams{}, err
	}
	records := listed.Channels[0].Restreams
	var states []vitals.Restream
	if gateways != nil && len(records) > 0 {
		states = askRestreams(ctx, gateways, listed.Gateways, channel)
	}
	all := []vitals.Restream{}
	for _, record := range records {
		one := vitals.Restream{ID: record.Id, Server: record.Server, State: restream.Unknown}
		if i := slices.IndexFunc(states, func(r vitals.Restream) bool { return r.ID == record.Id }); i >= 0 {
			one = states[i]
		}
		all = append(all, one)
	}
	return Restreams{all}, nil
}

// askRestreams returns the first answer that has any. Every gateway that carries the channel has the same.
func askRestreams(ctx context.Context, gateways *vitals.Client, all []*pb.Gateway, channel string) []vitals.Restream {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := make(chan *vitals.Channel, len(all))
	for _, g := range all {
		go func() {
			answer, _ := gateways.AskChannel(ctx, g.LinkAddress, channel) // Another may answer.
			answers <- answer
		}()
	}
	for range all {
		if answer := <-answers; answer != nil && len(answer.Restreams) > 0 {
			return answer.Restreams
		}
	}
	return nil
}
