package lab

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/version"
)

// finalizeTimeout outlasts another fault, during which the ledger refuses.
const finalizeTimeout = 20 * time.Second

// programFor returns what a node runs after an upgrade or a downgrade.
func (h *Host) programFor(n *node, do scenario.Action) string {
	product, lab := h.Cluster.Binary, h.Self
	if do == scenario.Upgrade {
		product, lab = filepath.Join(h.Next, "tombola"), filepath.Join(h.Next, "tombola-lab")
	}
	if n.Args != nil {
		return lab
	}
	return product
}

// finalize makes the next release's version the active one.
func (h *Host) finalize(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, finalizeTimeout)
	defer cancel()
	for {
		versions, err := h.Cluster.Admin.RaiseVersion(ctx, &tombolav1.RaiseVersionRequest{Version: version.Newest + 1})
		if err == nil {
			slog.Info("the upgrade is final", "version", versions.Active, "at", h.clock.Now().Round(time.Millisecond))
			return nil
		}
		if !pace.Sleep(ctx, 250*time.Millisecond) {
			return fmt.Errorf("finalize the upgrade: %w", err)
		}
	}
}
