package manage

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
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
	leaving, err := c.firstChannels(ctx, &pb.ListChannelsRequest{Account: account}, 0, func(l listedChannel) bool {
		move := l.record.GetMove()
		return l.record.Cell == from && (move == nil || move.To == nil || *move.To == to)
	})
	if err != nil {
		return nil, err
	}
	requests, ctx := errgroup.WithContext(ctx) // Otherwise each would wait its time for a ledger that is gone.
	requests.SetLimit(movesAtOnce)
	for _, l := range leaving {
		names = append(names, l.record.Name)
		requests.Go(func() error {
			_, err := c.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: l.record.Name, Cell: &to})
			return err
		})
	}
	return names, requests.Wait()
}

func (c Client) recordersIn(cell uint32) *library.Client {
	known, found := c.recorders.Load(cell)
	if !found {
		fresh := library.NewClient(c.Network.Key, c.ID, c.InCell(cell).Recorders())
		fresh.Transport = c.Recorded.Transport
		known, _ = c.recorders.LoadOrStore(cell, fresh)
	}
	return known.(*library.Client)
}

// cellsToAsk returns all, with a channel's own first. Only its recorders have the newest segments, but any can read the store.
func (c Client) cellsToAsk(ctx context.Context, channel string) []uint32 {
	cells := c.Network.CellNumbers()
	if len(cells) == 1 {
		return cells
	}
	cells = append(cells[1:], 0) // Cell 0 may have no recorders left.
	listed, err := c.ListChannels(ctx, &pb.ListChannelsRequest{Name: channel})
	if err != nil {
		return cells // The name is an account's.
	}
	own := listed.Channels[0].Cell
	return append([]uint32{own}, slices.DeleteFunc(cells, func(cell uint32) bool { return cell == own })...)
}

// recorderAddresses is library.Client.Addresses, for the first of those cells that has a recorder.
func (c Client) recorderAddresses(ctx context.Context, channel string) (addresses []string, err error) {
	for _, cell := range c.cellsToAsk(ctx, channel) {
		if addresses, err = c.recordersIn(cell).Addresses(ctx, channel); err == nil {
			break
		}
	}
	return addresses, err
}

// flushSources has the recorders of every cell store a recording's kept sources.
func (c Client) flushSources(ctx context.Context, name library.Recording) keptsources.Backlog {
	cells := map[uint32]library.RecorderLister{}
	for _, cell := range c.Network.CellNumbers() {
		cells[cell] = c.recordersIn(cell).Ledger
	}
	return keptsources.Flush(ctx, c.Recorded.Transport, cells, name)
}
