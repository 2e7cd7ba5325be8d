package cli

import (
	"cmp"
	"context"
	"io"
	"runtime/debug"

	"github.com/tombola-live/tombola/internal/admin/status"
)

type statusCommand struct {
	Rows uint32 `help:"The most rows of each table, worst first. JSON has all of them." default:"10"`
	Access
}

type statusResult struct {
	*status.Summary
	rows int
}

func (r statusResult) Print(w io.Writer) { r.WriteText(w, r.rows) }

func (c statusCommand) Run(ctx context.Context, w io.Writer) error {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // Nearly all that it reads stays in use, so collections would only take time.
	return c.asAdmin(ctx, func(_ context.Context, ledger caller) error {
		reader := status.NewReader(ledger.Network, ledger.ID)
		defer reader.Close()
		summary, err := reader.Read(ctx, c.Timeout)
		if err != nil && !unanswered(err) {
			return err
		}
		return cmp.Or(c.print(w, statusResult{summary, int(c.Rows)}), err)
	})
}
