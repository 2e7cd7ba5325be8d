package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/tombola-live/tombola/internal/recording/library"
)

type recordingOrphans struct {
	Channel name `arg:"" help:"A channel with the lost one's name and account."`
	Access
}

type orphansResult struct {
	Orphans []library.Orphan `json:"orphans"`
}

func (r orphansResult) Print(w io.Writer) {
	fmt.Fprintln(w, "LOST CHANNEL\tRECORDINGS\tCLIPS\tSIZE\tFIRST STARTED\tLAST STARTED")
	for _, o := range r.Orphans {
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%s\t%s\n", o.CreationID, o.Recordings, o.Clips, megabytes(o.Bytes), o.First.Format(time.RFC3339), o.Last.Format(time.RFC3339))
	}
}

func (c recordingOrphans) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		orphans, err := admin.Orphans(ctx, string(c.Channel))
		return c.printOrFail(w, orphansResult{append([]library.Orphan{}, orphans...)}, err)
	})
}

type recordingAdopt struct {
	Channel name   `arg:"" help:"A channel with the lost one's name and account."`
	Lost    string `arg:"" help:"The lost channel's ID, as \"recording orphans\" lists it."`
	Access
}

type adoptedResult struct {
	Channel string `json:"channel"`
	Adopted string `json:"adopted"`
}

func (r adoptedResult) Print(w io.Writer) {
	fmt.Fprintf(w, "%s now has the recordings of %s. They are private, and its retention applies to them.\n", r.Channel, r.Adopted)
}

func (c recordingAdopt) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, admin caller) error {
		return c.printOrFail(w, adoptedResult{string(c.Channel), c.Lost}, admin.AdoptOrphan(ctx, string(c.Channel), c.Lost))
	})
}
