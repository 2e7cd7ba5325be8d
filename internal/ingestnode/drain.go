package ingestnode

import (
	"context"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/ports"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// drain follows the order to stop. It takes no new encoder, and returns once the last has left or had its time.
func (n *node) drain(ctx context.Context, bound *ports.Ports) {
	if n.config.DrainTime == 0 || ctx.Err() != nil {
		return
	}
	bound.Drain(n.server)
	if n.ownsName() {
		n.showsDraining.Store(true)
		n.mustList.Store(true)
	}
	slog.Info("draining: no new encoder is taken", "encoders", n.server.Limits.Encoders(), "drain_time", n.config.DrainTime)
	n.awaitEncoders(ctx, n.config.DrainTime)
}

// awaitEncoders returns once the last has left, the limit has passed, or ctx has ended.
func (n *node) awaitEncoders(ctx context.Context, limit time.Duration) {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for pace.Sleep(limited, time.Second) {
		if n.server.Limits.Connections() == 0 {
			return
		}
	}
	if ctx.Err() == nil {
		slog.Warn("the last encoders are disconnected", "encoders", n.server.Limits.Encoders())
	}
}
