package client

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"connectrpc.com/connect"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// ResolveCell returns the cell that a node with this setting serves: that one, or its heir if it is lost. It waits for the money group.
func ResolveCell(ctx context.Context, network *identity.Network, id *identity.Identity, cell uint32) (uint32, error) {
	if cell == 0 { // It cannot be lost, and a ledger of the last release could not answer.
		return 0, nil
	}
	ledger := New(network, id)
	defer ledger.Close()
	resolved, err := ledger.LostCells.ResolveCell(ctx, &pb.ResolveCellRequest{Cell: cell})
	if err != nil {
		return cell, fmt.Errorf("ask the ledger about cell %d: %w", cell, err)
	}
	if resolved.Cell != cell {
		slog.Warn("this node's cell was lost, so it serves that one's heir; change its setting", "cell", cell, "heir", resolved.Cell)
	}
	return resolved.Cell, nil
}

// AwaitLossOfCell returns an error that is Restored once staff have declared a cell lost, or nil when ctx ends.
func (c *Client) AwaitLossOfCell(ctx context.Context, cell uint32) error {
	for cell != 0 && pace.Sleep(ctx, time.Second) {
		if resolved, err := c.LostCells.ResolveCell(ctx, &pb.ResolveCellRequest{Cell: cell}); err == nil && resolved.Cell != cell {
			return connect.NewError(connect.CodeAborted, fmt.Errorf("cell %d was declared lost", cell))
		}
	}
	return nil
}
