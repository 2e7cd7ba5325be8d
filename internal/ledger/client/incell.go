package client

import (
	"context"
	"sync"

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

// WithdrawOutput is answered by a playlist group.
func (c *Client) WithdrawOutput(ctx context.Context, r *pb.WithdrawOutputRequest) (*pb.WithdrawOutputResponse, error) {
	return c.cellNodes.LedgerServiceClient.WithdrawOutput(ctx, r)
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
