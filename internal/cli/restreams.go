package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
)

type restreamCommands struct {
	Add    restreamAdd    `cmd:"" help:"Send a channel's source to another service too."`
	List   restreamList   `cmd:"" help:"List a channel's restreams. Their states need the admin key."`
	Remove restreamRemove `cmd:"" help:"Stop a restream, and forget its URL."`
}

type restreamAdd struct {
	Name name   `arg:"" help:"The channel."`
	URL  string `arg:"" help:"An rtmp, rtmps or srt URL, with the service's stream key. With -, it is read from standard input."`
	Owned
}

type restreamResult vitals.Restream

func (r restreamResult) Print(w io.Writer) { lines(w, "Restream", r.ID, "Server", r.Server) }

func (c restreamAdd) Run(ctx context.Context, w io.Writer) error {
	if c.URL == "-" {
		const enough = 4 << 10
		text, err := io.ReadAll(io.LimitReader(os.Stdin, enough))
		if c.URL = string(text); err != nil {
			return err
		}
	}
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		added, err := ledger.AddRestream(ctx, string(c.Name), c.URL)
		return c.printOrFail(w, restreamResult(added), err)
	})
}

type restreamList struct{ OneChannel }

type restreamsResult manage.Restreams

func (r restreamsResult) Print(w io.Writer) {
	fmt.Fprintln(w, "ID\tSERVER\tSTATE\tCAUSE")
	for _, one := range r.Restreams {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", one.ID, one.Server, one.State, one.Detail)
	}
}

func (c restreamList) Run(ctx context.Context, w io.Writer) error {
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		var gateways *vitals.Client
		if certificate := ledger.ID.Certificate; certificate != nil && certificate.Role == proof.RoleAdmin {
			gateways = vitals.NewClient(ledger.Network.Key, ledger.ID)
			defer gateways.Close()
		}
		listed, err := ledger.Restreams(ctx, gateways, "", string(c.Name))
		return c.printOrFail(w, restreamsResult(listed), err)
	})
}

type restreamRemove struct {
	Name name   `arg:"" help:"The channel."`
	ID   string `arg:"" help:"The restream's id."`
	Owned
}

type removedResult struct{}

func (removedResult) Print(w io.Writer) { fmt.Fprintln(w, "It is removed.") }

func (c restreamRemove) Run(ctx context.Context, w io.Writer) error {
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		return c.printOrFail(w, removedResult{}, ledger.RemoveRestream(ctx, string(c.Name), c.ID))
	})
}
