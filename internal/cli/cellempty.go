package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/lostcell"
	"github.com/tombola-live/tombola/internal/identity"
)

type cellEmpty struct {
	Number         uint32   `arg:"" help:"The cell. It can never be used again."`
	Archives       []string `arg:"" optional:"" name:"folder" help:"Its nodes' archives. Give all that are left." placeholder:"FOLDER"`
	WithoutArchive bool     `help:"Go on though no archive is left. Its channels' usage is then lost, and all that the cell took while the money group was away."`
	Heir           *uint32  `help:"The cell that takes over. The default is the one with the most gateways." placeholder:"N"`
	Dead           []string `help:"One of its gateways that you know to have stopped. Any other that is silent is waited for, for 340 s." placeholder:"NAME"`
	NetworkKey     string   `help:"The network's secret key, in place of the folder's." placeholder:"FILE"`
	Access
}

type emptiedResult struct{ *lostcell.Outcome }

func (r emptiedResult) Print(w io.Writer) {
	fmt.Fprintf(w, "Cell %d is empty. Cell %d has its gateways and workers. Channels moved: %d.\n", r.Cell, r.Heir, r.Channels)
	if !r.ArchiveTime.IsZero() {
		fmt.Fprintf(w, "Its archives end at %s. They had %d books, %d verdicts, %d orders of staff's and %d open disputes to hand over.\n",
			r.ArchiveTime.Format(time.RFC3339), r.Books, r.Verdicts, r.Orders, r.Disputes)
	}
	section(w, "Warnings", r.Warnings)
	fmt.Fprintf(w, "\nWipe its nodes, and take cell %d out of the network file.\n", r.Cell)
}

func (c cellEmpty) Run(ctx context.Context, w io.Writer) error {
	if c.WithoutArchive == (len(c.Archives) > 0) {
		return misuse("give the folders of the cell's archives, or --without-archive if none is left")
	}
	request := lostcell.Request{Cell: c.Number, Heir: c.Heir, Archives: c.Archives, Dead: c.Dead, Waiting: func(gateways []string, left time.Duration) {
		slog.Warn("waiting for the cell's silent gateways; if you know that they have stopped, run this again with --dead "+strings.Join(gateways, ","), "for", left.Round(time.Second))
	}}
	return c.asAdmin(ctx, func(soon context.Context, ledger caller) error {
		if !c.WithoutArchive {
			path := cmp.Or(c.NetworkKey, c.folder().NetworkKey())
			secret, err := identity.Load(path)
			if err != nil {
				return fmt.Errorf("%w; name the network's secret key with --network-key, or its folder with --dir", err)
			}
			if request.Network = secret.Signer; secret.Key() != ledger.Network.Key {
				return fmt.Errorf("%s is not the secret key of the network in %s", path, c.networkFile())
			}
		}
		if err := c.refuseLiving(soon, ledger); err != nil {
			return err
		}
		outcome, err := lostcell.Empty(ctx, ledger.Client, request)
		return c.printOrFail(w, emptiedResult{outcome}, err)
	})
}

// refuseLiving guards against a wrong number. A cell that still has a leader would also go on past its archives' copies.
func (c cellEmpty) refuseLiving(ctx context.Context, ledger caller) error {
	if c.Number == 0 {
		return misuse("cell 0 is on the ledger's own nodes; if those are lost, run `tombola ledger restore`")
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := ledger.InCell(c.Number).Cell.InspectCell(ctx, &tombolav1.InspectCellRequest{}); err == nil {
		return fmt.Errorf("cell %d has a quorum, and answers; to give it up all the same, stop its nodes first", c.Number)
	}
	return nil
}
