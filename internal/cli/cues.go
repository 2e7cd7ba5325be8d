package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/internal/admin/manage"
)

type channelMetadata struct {
	Name name   `arg:"" help:"The channel."`
	Text string `arg:"" help:"Up to 1,024 bytes."`
	Owned
}

type metadataResult struct{}

func (metadataResult) Print(w io.Writer) { fmt.Fprintln(w, "The next segment will have it.") }

func (c channelMetadata) Run(ctx context.Context, w io.Writer) error {
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		return c.printOrFail(w, metadataResult{}, ledger.PostMetadata(ctx, string(c.Name), c.Text))
	})
}

type channelAdBreak struct {
	Name    name    `arg:"" help:"The channel."`
	Seconds float64 `arg:"" help:"Its length, from 4 to 3600."`
	Owned
}

type adBreakResult manage.AdBreak

func (r adBreakResult) Print(w io.Writer) { lines(w, "Splice event", r.EventID) }

func (c channelAdBreak) Run(ctx context.Context, w io.Writer) error {
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		posted, err := ledger.PostAdBreak(ctx, string(c.Name), c.Seconds)
		return c.printOrFail(w, adBreakResult(posted), err)
	})
}
