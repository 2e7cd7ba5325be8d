package cli

import (
	"context"

	"github.com/tombola-live/tombola/internal/admin/ops"
	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/ingestnode"
)

type ingestCommand struct{ Node }

func (c ingestCommand) Run(ctx context.Context) error {
	return c.run(ctx, "ingest", func(f *config.File, probe *ops.Probe) error {
		f.Ingest.Ready, f.Ingest.Health = probe.Ready, probe.Health
		return ingestnode.Run(ctx, f.Ingest)
	})
}
