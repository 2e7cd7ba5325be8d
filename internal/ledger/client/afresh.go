package client

import (
	"context"
	"log/slog"
)

// Afresh runs a node again after each restore of the ledger, or loss of its cell. Either voids all that the node holds in memory.
func Afresh(ctx context.Context, run func() error) error {
	for again := true; again; again = ctx.Err() == nil {
		err := run()
		if !Restored(err) {
			return err
		}
		slog.Warn("starting afresh", "cause", err)
	}
	return nil
}
