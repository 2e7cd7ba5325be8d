package client

import (
	"context"
	"errors"
	"strconv"
	"sync"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// cellClients has what InCell has returned, by the cell's number.
type cellClients struct {
	mu       sync.Mutex
	byNumber map[uint32]*Client
}

// InCell returns a client of the same money group, whose calls about playlists, disputes, recorders and standby money go to that cell.
// To call only the cell's nodes, as for their members, give New the network's OfCell.
func (c *Client) InCell(number uint32) *Client {
	c.cells.mu.Lock()
	defer c.cells.mu.Unlock()
	if c.cells.byNumber[number] == nil {
		in := *c
		in.cellNodes = New(c.network.OfCell(number), c.id)
		in.Cell, in.Standby = in.cellNodes.Cell, in.cellNodes.Standby
		c.cells.byNumber[number] = &in
	}
	return c.cells.byNumber[number]
}

// CellNodes returns a client of the cell's nodes alone.
func (c *Client) CellNodes() *Client { return c.cellNodes }

// CellHeader is on a refusal that is about a channel which has moved. It has the number of the new cell.
const CellHeader = "Tombola-Cell"

// WithdrawOutput is answered by a playlist group, in whichever cell has the channel by now.
func (c *Client) WithdrawOutput(ctx context.Context, r *pb.WithdrawOutputRequest) (*pb.WithdrawOutputResponse, error) {
	reply, err := c.cellNodes.LedgerServiceClient.WithdrawOutput(ctx, r)
	refusal, refused := errors.AsType[*connect.Error](err)
	if !refused {
		return reply, err
	}
	cell, notMoved := strconv.ParseUint(refusal.Meta().Get(CellHeader), 10, 32)
	if notMoved != nil {
		return nil, err
	}
	if err := c.network.CheckCell(uint32(cell)); err != nil {
		return nil, err // It is no refusal, so the caller keeps the verdict until its network file has the cell.
	}
	return c.InCell(uint32(cell)).WithdrawOutput(ctx, r)
}

// Close drops the connections, with every cell. Calls under way end with their contexts.
func (c *Client) Close() {
	c.cells.mu.Lock()
	defer c.cells.mu.Unlock()
	for _, in := range c.cells.byNumber {
		if in.cellNodes.transport.CloseIdleConnections(); in.cellNodes.caller != nil {
			in.cellNodes.caller.Close()
		}
	}
}
