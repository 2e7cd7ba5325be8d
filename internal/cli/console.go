package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/tombola-live/tombola/internal/admin/api"
	"github.com/tombola-live/tombola/internal/admin/console"
)

type consoleCommand struct {
	Listen     string `help:"Address to serve on. One that is not loopback needs --url." default:"127.0.0.1:7300" placeholder:"HOST:PORT"`
	URL        string `help:"Where browsers reach the console, such as your HTTPS proxy." placeholder:"URL"`
	Moderation bool   `help:"Let moderators sign in with API tokens from the folder, and suspend and resume channels. Without it, the console only reads."`
	Access
}

type consoleResult struct {
	Link string `json:"console_url"`
}

func (r consoleResult) Print(w io.Writer) {
	fmt.Fprintf(w, "The console is at %s\nWhoever has this link can see all of it. Ctrl-C stops the console, and voids the link.\n", r.Link)
}

func (c consoleCommand) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(_ context.Context, ledger caller) error {
		config := console.Config{Network: ledger.Network, Admin: ledger.ID, Listen: c.Listen, URL: c.URL}
		if c.Moderation {
			config.Moderator = api.Tokens(c.folder().Tokens()).Moderator
		}
		view, err := console.Open(config)
		if err != nil {
			return err
		}
		err = c.print(w, consoleResult{view.Link()})
		if err == nil {
			view.Run(ctx)
		}
		return err
	})
}
