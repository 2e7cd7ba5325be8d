package gateway

import (
	"context"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// afterDrainTime returns a context that ends drain_time after ctx. Meanwhile the gateway fails its balancers' checks and takes
// no new encoder, but does all else. So viewers and encoders that can move only by themselves have the time to.
func (g *gateway) afterDrainTime(ctx context.Context, bound listeners) (context.Context, context.CancelCauseFunc) {
	if g.config.DrainTime == 0 {
		return context.WithCancelCause(ctx)
	}
	serving, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	release := context.AfterFunc(ctx, func() {
		bound.encoders.Drain(g.encoders)
		slog.Info("draining: no new encoder is taken", "encoders", g.encoders.Limits.Encoders(), "drain_time", g.config.DrainTime)
		pace.Sleep(serving, g.config.DrainTime)
		stop(context.Cause(ctx))
	})
	return serving, func(cause error) { release(); stop(cause) }
}

// leaveNetwork comes last. A gateway whose folder still has debts or disputes stays listed, so that staff see it and start it again.
func (g *gateway) leaveNetwork() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second) // The fleet has flushed them already, if it could.
	defer cancel()
	if !g.booksClosed || g.disputes.Flush(ctx) != nil {
		slog.Warn("this gateway has not left the network, because the ledger lacks some of its tickets or disputes; start it again with its folder", "dir", g.config.dir())
		return
	}
	run := g.Incarnation.Key()
	enrolment.Leave(g.ledger, run[:])
}
