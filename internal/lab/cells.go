package lab

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/tombola-live/tombola/internal/admin/lostcell"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// loseCell kills a cell's nodes for good. When the fault ends, staff empty the cell from the archives that those have left.
func (h *Host) loseCell(ctx context.Context, f scenario.Fault) error {
	cell, began := h.Plan.CellOf(f.Nodes[0]), h.clock.Now()
	slog.Info("fault", "do", f.Do, "cell", cell, "at", began, "for", f.For)
	root, err := identity.Load(h.Cluster.NetworkKey())
	if err != nil {
		return err
	}
	request := lostcell.Request{Cell: cell, Network: root.Signer}
	for _, name := range f.Nodes {
		n := h.nodes[name]
		n.faulted.Lock()
		if n.crashed = true; h.simulated != nil {
			h.simulated[name].kill()
		} else {
			n.Kill()
		}
		n.faulted.Unlock()
		request.Archives = append(request.Archives, n.DataDir())
		defer func() {
			h.record.Write(&record.Fault{Node: name, Do: string(scenario.Kill), Began: began, Ended: h.clock.Now()})
		}()
	}
	h.clock.Sleep(ctx, began+f.For)
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := lostcell.Empty(ctx, h.Cluster.Admin, request); err != nil {
		return fmt.Errorf("empty cell %d: %w", cell, err)
	}
	h.record.Write(&record.Fault{Node: fmt.Sprint("cell-", cell), Do: string(scenario.LoseCell), Began: began, Ended: h.clock.Now()})
	slog.Info("the cell is empty", "cell", cell, "took", h.clock.Now()-began-f.For)
	return nil
}
