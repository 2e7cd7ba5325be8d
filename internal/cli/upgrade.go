package cli

import (
	"context"
	"fmt"
	"io"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

type upgradeCommands struct {
	Finalize upgradeFinalize `cmd:"" help:"Turn on the new release's formats and features. After it, no node can go back. Needs the admin key."`
}

type upgradeFinalize struct{ Access }

type finalizeResult struct {
	Active  uint32 `json:"active_version"`
	Changed bool   `json:"changed"`
}

func (r finalizeResult) Print(w io.Writer) {
	if r.Changed {
		fmt.Fprintf(w, "The upgrade is final. The active version is %d.\n", r.Active)
	} else {
		fmt.Fprintf(w, "There is nothing to finalize. The active version is %d, and no node knows a later one.\n", r.Active)
	}
}

func (c upgradeFinalize) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		before, err := ledger.GetVersions(ctx, &tombolav1.GetVersionsRequest{})
		if err != nil {
			return err
		}
		// Staff's own program may be of either release.
		newest := uint32(version.Newest)
		for _, node := range before.Nodes {
			newest = max(newest, node.Knows)
		}
		after, err := ledger.RaiseVersion(ctx, &tombolav1.RaiseVersionRequest{Version: newest})
		return c.printOrFail(w, finalizeResult{after.GetActive(), after.GetActive() > before.Active}, err)
	})
}
