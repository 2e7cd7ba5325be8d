package ingestnode

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/ports"
	"github.com/tombola-live/tombola/internal/process/handover"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file takes the ports from an older process, and gives them to a newer one.

// linkWithin is how long a successor tries to reach a gateway, before it leaves the ports where they are.
const linkWithin = 10 * time.Second

// claim makes this the process that listens for an ingest node, or prepares to take that over.
func claim(network proof.Key, name string, config Config) (*handover.Ports, error) {
	sockets, err := handover.Open("ingest/"+proof.Sum(append(network[:], name...)).String(), config.TakeOver)
	if errors.Is(err, handover.ErrRunning) {
		return nil, fmt.Errorf("%s: %w; to replace it and drop no encoder, add --take-over", name, err)
	} else if err != nil {
		return nil, err
	}
	if err := sockets.SetInstance(config.Instance); err != nil {
		sockets.Close()
		return nil, err
	}
	return sockets, nil
}

// takePorts never replaces a process that works with one that cannot.
func (n *node) takePorts(ctx context.Context, bound *ports.Ports) error {
	ctx, cancel := context.WithTimeout(ctx, linkWithin)
	defer cancel()
	for n.sockets.HasPredecessor() && n.reach.health() != nil {
		if !pace.Sleep(ctx, 20*time.Millisecond) {
			return fmt.Errorf("the ports stay with the running process, because of this one: %w", errors.Join(n.reach.health(), ctx.Err()))
		}
	}
	succeeds := n.sockets.HasPredecessor()
	return n.sockets.Take(func(state string) error {
		defer n.probe.Ready() // Before the ops port is this process's, so that a balancer sees no failed check.
		return errors.Join(bound.ListenSRT(state), bound.ListenWHIP(succeeds))
	})
}

// retire returns once a successor has the ports and the last encoder has left or had its time, or when ctx ends.
func (n *node) retire(ctx context.Context, bound *ports.Ports) {
	if !n.sockets.AwaitSuccessor(ctx, bound.PrepareHandOver) {
		return
	}
	slog.Info("a new process has the ports; this one keeps its encoders", "encoders", n.server.Limits.Encoders(), "drain_limit", n.config.DrainLimit)
	n.awaitEncoders(ctx, n.config.DrainLimit)
}

// ownsName is false once a successor has taken over, and with it the ledger's record.
func (n *node) ownsName() bool {
	select {
	case <-n.sockets.HandedOver():
		return false
	default:
		return true
	}
}
