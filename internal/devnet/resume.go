package devnet

import (
	"context"
	"errors"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// leaveOutGone forgets the nodes that could not start: those that are revoked, and those of lost cells.
func leaveOutGone(ctx context.Context, c *cluster.Cluster) error {
	state, err := c.Admin.Inspect(ctx, &tombolav1.InspectRequest{})
	if err != nil {
		return err
	}
	for _, h := range state.Revoked {
		revoked := func(n *cluster.Node) bool { return string(n.Role) == h.Role && n.Name == h.Name }
		c.Ingests, c.Recorders = slices.DeleteFunc(c.Ingests, revoked), slices.DeleteFunc(c.Recorders, revoked)
		c.Gateways, c.Referees = slices.DeleteFunc(c.Gateways, revoked), slices.DeleteFunc(c.Referees, revoked)
		c.Cells = slices.DeleteFunc(c.Cells, revoked)
	}
	for _, cell := range state.Cells {
		c.Cells = slices.DeleteFunc(c.Cells, func(n *cluster.Node) bool { return n.Cell == cell.Number && cell.State != tombolav1.Cell_STATE_ACTIVE })
	}
	if len(c.Gateways) == 0 {
		return errors.New("all of this folder's gateways are revoked; name another folder with --dir")
	}
	return nil
}
