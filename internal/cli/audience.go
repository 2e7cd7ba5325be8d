package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/protocol/origins"
)

// This file has the commands that show a channel's past, and that moderate it and its viewers.

type channelBroadcasts struct {
	Name  name   `arg:"" help:"The channel."`
	After string `help:"Begin after this broadcast." placeholder:"NUMBER"`
	Limit uint32 `help:"List at most so many. 0 is all." default:"20" placeholder:"N"`
	Owned
}

type broadcastsResult manage.Broadcasts

func (r broadcastsResult) Print(w io.Writer) {
	fmt.Fprintln(w, "BROADCAST\tSTARTED\tLASTED\tEND\tENCODER\tFORMAT\tRECONNECTS\tGAPS\tPEAK VIEWERS")
	for _, b := range r.Broadcasts {
		lasted, format := cmp.Or(b.EndedAt, time.Now()).Sub(b.StartedAt).Round(time.Second), "-"
		if f := b.Format; f != nil {
			format = fmt.Sprintf("%dx%d %g fps %d kbit/s %s", f.Width, f.Height, f.FrameRate, f.Kbps, f.Codecs)
		}
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%d\n",
			b.Broadcast, date(b.StartedAt), lasted, cmp.Or(b.Reason, "on air"), b.Encoder, format, b.Reconnects, b.GapSegments, b.PeakViewers)
	}
	printNext(w, r.Next)
}

func (c channelBroadcasts) Run(ctx context.Context, w io.Writer) error {
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		list, err := ledger.Broadcasts(ctx, string(c.Account), string(c.Name), manage.Page{After: c.After, Limit: c.Limit})
		return c.printOrFail(w, broadcastsResult(list), err)
	})
}

func printAudience(w io.Writer, c manage.Channel) {
	if c.State == "live" {
		lines(w, "Viewers", c.Viewers)
	}
	if p := c.Playback; p != nil {
		lines(w, "Our player", fmt.Sprintf("starts in %d ms, and stalled in %g%% of %d reports", p.StartMs, p.StalledPercent, p.Reports))
	}
	lines(w, "Allowed origins", strings.Join(c.AllowedOrigins, ","))
	if c.RevokedTokens > 0 {
		lines(w, "Revoked tokens", c.RevokedTokens)
	}
}

// Moderated holds the flags of a suspension or a resumption.
type Moderated struct {
	Reason string `help:"Why. It is kept with the name of your key, and only staff see it." placeholder:"TEXT"`
	OneChannel
}

type (
	channelSuspend     struct{ Moderated }
	channelResume      struct{ Moderated }
	channelModerations struct {
		Name name `arg:"" help:"The channel."`
		Access
	}
)

func (c Moderated) moderate(ctx context.Context, w io.Writer, suspended bool) error {
	return c.show(ctx, w, func(ctx context.Context, ledger caller) (manage.Channel, error) {
		var moderator string
		if ledger.ID.Certificate != nil {
			moderator = ledger.ID.Certificate.Name
		}
		return ledger.Moderate(ctx, string(c.Name), suspended, moderator, c.Reason)
	})
}

func (c channelSuspend) Run(ctx context.Context, w io.Writer) error { return c.moderate(ctx, w, true) }

func (c channelResume) Run(ctx context.Context, w io.Writer) error { return c.moderate(ctx, w, false) }

type moderationsResult manage.Moderations

func (r moderationsResult) Print(w io.Writer) {
	fmt.Fprintln(w, "TIME\tACTION\tBY\tREASON")
	for _, m := range r.Moderations {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", date(m.Time), m.Action, m.By, strconv.Quote(m.Reason))
	}
}

func (c channelModerations) Run(ctx context.Context, w io.Writer) error {
	return c.asAdmin(ctx, func(ctx context.Context, ledger caller) error {
		list, err := ledger.Moderations(ctx, string(c.Name))
		return c.printOrFail(w, moderationsResult(list), err)
	})
}

type playbackRevokeToken struct {
	Channel name      `arg:"" help:"The channel."`
	Token   string    `help:"The token. It is refused until it expires." xor:"which" required:"" placeholder:"TOKEN"`
	ID      string    `help:"Refuse every token of the channel with this jti." xor:"which" required:"" placeholder:"JTI"`
	Until   time.Time `help:"With --id: until when, such as 2027-03-01T00:00:00Z. The default is 30 days from now." placeholder:"TIME"`
	Owned
}

type revokedTokenResult manage.Revoked

func (r revokedTokenResult) Print(w io.Writer) {
	fmt.Fprintf(w, "Gateways refuse it until %s.\n", date(r.Until))
}

func (c playbackRevokeToken) Run(ctx context.Context, w io.Writer) error {
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		revocation := manage.Revocation{Token: manage.Secret(strings.TrimSpace(c.Token)), ID: c.ID, Until: c.Until}
		revoked, err := ledger.RevokeToken(ctx, string(c.Account), string(c.Channel), revocation)
		return c.printOrFail(w, revokedTokenResult(revoked), err)
	})
}

// allowedOrigins is a channel's setting.
type allowedOrigins string

func (o *allowedOrigins) UnmarshalText(text []byte) error {
	var given []string
	if string(text) != "any" {
		given = strings.Split(string(text), ",")
	}
	list, err := origins.Parse(given)
	*o = allowedOrigins(list)
	return err
}
