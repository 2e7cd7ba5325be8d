package lab

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// handoverTimeout is how long after the load a cell may hold books that it has sold. The audit fails those that the money group then lacks.
const handoverTimeout = time.Minute

var emptyStandbyQueue = regexp.MustCompile(`(?m)^tombola_ledger_standby_queued_bytes 0$`)

// cellsHoldBooks reports whether a cell may have sold books from standby money that it has yet to hand to the money group.
// Simulated nodes have no metrics of their own, and other hosts do not wait for this one.
func (h *Host) cellsHoldBooks(ctx context.Context) bool {
	return h.simulated == nil && len(h.Hosts) == 0 && slices.ContainsFunc(slices.Concat(h.Cluster.Ledgers, h.Cluster.Cells), func(n *cluster.Node) bool {
		return holdsBooks(ctx, n.OpsURL())
	})
}

// holdsBooks is true of a node that is too slow to say, and false of one that is dead.
func holdsBooks(ctx context.Context, opsURL string) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	metrics, err := get(ctx, opsURL+"/metrics")
	return !errors.Is(err, syscall.ECONNREFUSED) && !emptyStandbyQueue.Match(metrics)
}
