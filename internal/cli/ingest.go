package cli

import (
	"context"

	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/ingestnode"
)

type ingestCommand struct {
	Node
	TakeOver bool   `help:"Take the ports of the running process that has the same key name, if any. That one keeps its encoders."`
	Instance uint64 `env:"TOMBOLA_INSTANCE" placeholder:"NUMBER" help:"With --take-over, replace only an instance with a lower number, and otherwise stop."`
}

func (c ingestCommand) Run(ctx context.Context) error {
	return c.runWithoutOps(ctx, "ingest", func(f *config.File) error {
		f.Ingest.Ops, f.Ingest.TakeOver, f.Ingest.Instance, f.Ingest.Leaves = f.Ops, c.TakeOver, c.Instance, f.Leaves()
		return ingestnode.Run(ctx, f.Ingest)
	})
}
