package gateway

import (
	"context"
	"log/slog"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// leaveLostCell closes the books, if it is the loss of its cell that ends this run, and not a restore.
func (g *gateway) leaveLostCell() {
	asking, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	if resolved, err := g.ledger.LostCells.ResolveCell(asking, &pb.ResolveCellRequest{Cell: g.config.Cell}); err != nil || resolved.Cell == g.config.Cell {
		return
	}
	if err := g.Fleet.CloseBooksWithoutCell(context.Background()); err != nil {
		slog.Warn("this gateway's cell is lost, and the money group did not take its last voids and tickets", "error", err)
	}
}
