package devnet

import (
	"context"
	"errors"
	"slices"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// leaveOutRevoked forgets the gateways and referees that could not start.
func leaveOutRevoked(ctx context.Context, c *cluster.Cluster) error {
	state, err := c.Admin.Inspect(ctx, &tombolav1.InspectRequest{})
	if err != nil {
		return err
	}
	for _, h := range state.Revoked {
		revoked := func(n *cluster.Node) bool { return string(n.Role) == h.Role && n.Name == h.Name }
		c.Gateways, c.Referees = slices.DeleteFunc(c.Gateways, revoked), slices.DeleteFunc(c.Referees, revoked)
	}
	if len(c.Gateways) == 0 {
		return errors.New("all of this folder's gateways are revoked; name another folder with --dir")
	}
	return nil
}

// outwait waits until the last run's segments have left the playlists. Their bytes
// went with its gateways, so until then a player would be sent to fetch nothing.
func outwait(ctx context.Context, c *cluster.Cluster, tell func(Event)) error {
	admin, err := identity.Load(c.AdminKey())
	if err != nil {
		return err
	}
	stale := func(s playlist.Summary) bool { return uint64(s.Next-s.First) > uint64(s.Gaps) }
	for told := false; ; told = true {
		all, err := playlink.Inspect(ctx, c.Network, admin)
		if err != nil || !slices.ContainsFunc(all, stale) {
			return err
		}
		if !told {
			tell(notice("Waiting for the last run's segments to leave the playlists"))
		}
		time.Sleep(200 * time.Millisecond)
	}
}
