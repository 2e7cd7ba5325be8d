package cluster

import (
	"context"
	"fmt"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// ApproveEngine approves this machine's engine. Without it, the workers wait for a referee to approve its own.
func (c *Cluster) ApproveEngine(ctx context.Context) error {
	_, build, err := engine.Open(ctx, c.Network)
	if err != nil {
		return err
	}
	if _, err := c.Admin.ApproveEngine(ctx, &tombolav1.ApproveEngineRequest{Id: build.ID, Description: build.Description}); err != nil {
		return fmt.Errorf("approve engine %s: %w", build.ID, err)
	}
	return nil
}
