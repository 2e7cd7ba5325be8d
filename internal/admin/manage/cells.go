package manage

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording/library"
)

// movesAtOnce keeps a whole cell's requests from crowding out other callers.
const movesAtOnce = 8

// gatewaysOf returns those of a cell. If it has none, any will do: each passes requests on.
func gatewaysOf(cell uint32, all []*pb.Gateway) []*pb.Gateway {
	if own := slices.DeleteFunc(slices.Clone(all), func(g *pb.Gateway) bool { return g.Cell != cell }); len(own) > 0 {
		return own
	}
	return all
}

// addressesOf returns those of the first channel in a list.
func (c Client) addressesOf(ctx context.Context, listed *pb.ListChannelsResponse) addresses {
	return c.addresses(ctx, gatewaysOf(listed.Channels[0].Cell, listed.Gateways))
}

// MoveChannels asks each channel of one cell to move to another, and returns their names. Those that are on their way to a third go on.
func (c Client) MoveChannels(ctx context.Context, account string, from, to uint32) (names []string, _ error) {
	state, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Account: account})
	if err != nil {
		return nil, err
	}
	var requests errgroup.Group
	requests.SetLimit(movesAtOnce)
	for _, channel := range state.Channels {
		if move := channel.GetMove(); channel.Cell == from && (move == nil || move.To == nil || *move.To == to) {
			names = append(names, channel.Name)
			requests.Go(func() error {
				_, err := c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: channel.Name, Cell: &to})
				return err
			})
		}
	}
	return names, requests.Wait()
}

// recorderAddresses returns library.Client.Addresses. Only the recorders of a channel's cell have its newest segments, but any can read the store.
func (c Client) recorderAddresses() func(ctx context.Context, channel string) ([]string, error) {
	var byCell sync.Map
	byCell.Store(uint32(0), c.Recorded.Addresses)
	in := func(ctx context.Context, cell uint32, channel string) ([]string, error) {
		if _, known := byCell.Load(cell); !known {
			byCell.LoadOrStore(cell, library.NewClient(c.Network.Key, c.ID, c.InCell(cell).Recorders()).Addresses)
		}
		addresses, _ := byCell.Load(cell)
		return addresses.(func(context.Context, string) ([]string, error))(ctx, channel)
	}
	return func(ctx context.Context, channel string) (addresses []string, err error) {
		cells := c.Network.CellNumbers()
		if len(cells) > 1 {
			// Cell 0 goes last, since it may have no recorders left. A name that is no channel's is an account's.
			cells = append(cells[1:], 0)
			if listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Name: channel}); err == nil {
				own := listed.Channels[0].Cell
				cells = append([]uint32{own}, slices.DeleteFunc(cells, func(cell uint32) bool { return cell == own })...)
			}
		}
		for _, cell := range cells {
			if addresses, err = in(ctx, cell, channel); err == nil {
				break
			}
		}
		return addresses, err
	}
}
