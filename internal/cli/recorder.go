package cli

import (
	"context"

	"github.com/tombola-live/tombola/internal/admin/ops"
	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/recorder"
)

type recorderCommand struct{ Node }

func (c recorderCommand) Run(ctx context.Context) error {
	return c.run(ctx, "recorder", func(f *config.File, probe *ops.Probe) error {
		f.Recorder.Ready, f.Recorder.Health = probe.Ready, probe.Health
		return recorder.Run(ctx, f.Recorder)
	})
}
