package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
)

type playbackCommands struct {
	Token       playbackToken       `cmd:"" help:"Make a token that lets a viewer watch a private channel, and print its URLs."`
	RevokeToken playbackRevokeToken `cmd:"" help:"Revoke one viewer's token."`
	CreateKey   playbackCreateKey   `cmd:"" help:"Make a key with which a backend signs its own tokens, and print its secret."`
	ListKeys    playbackListKeys    `cmd:"" help:"List an account's signing keys."`
	RevokeKey   playbackRevokeKey   `cmd:"" help:"Revoke a signing key, and all tokens that it signed."`
}

type playbackToken struct {
	Channel   name    `arg:"" help:"The channel."`
	Seconds   uint32  `help:"How long it lasts." default:"3600" placeholder:"N"`
	Recording *string `help:"Open only this recording of the channel." placeholder:"ID"`
	Review    bool    `help:"Also open the recordings of a suspended channel. Needs the admin key."`
	Owned
}

type playbackTokenResult manage.PlaybackToken

func (r playbackTokenResult) Print(w io.Writer) {
	lines(w, "Token", r.Token, "ID", r.ID, "Expires", r.Expires.Format(time.RFC3339), "Playlist", r.Playlist, "Low-latency playlist", r.LowLatencyURL, "Watch", r.Watch, "Thumbnail", r.Thumbnail)
}

func (c playbackToken) Run(ctx context.Context, w io.Writer) error {
	request := &tombolav1.CreatePlaybackTokenRequest{Channel: string(c.Channel), Seconds: c.Seconds, ForReview: c.Review}
	if c.Recording != nil {
		if *c.Recording == "" {
			return misuse("--recording is empty; leave it out to open the whole channel")
		}
		request.Recording = *c.Recording
	}
	return c.as(ctx, func(ctx context.Context, ledger caller) error {
		token, err := ledger.NewPlaybackToken(ctx, string(c.Account), request)
		return c.printOrFail(w, playbackTokenResult(token), err)
	})
}

type playbackCreateKey struct {
	Account name `arg:"" help:"The account whose channels it opens."`
	Name    name `arg:"" help:"Your label for it."`
	Access
}

type signingKeyResult manage.SigningKey

func (r signingKeyResult) Print(w io.Writer) {
	lines(w, "ID", r.ID, "Name", r.Name, "Secret", r.Secret)
	fmt.Fprintln(w, "\nThe secret cannot be shown again.")
}

func (c playbackCreateKey) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOwner(ctx, c.Account, func(ctx context.Context, ledger caller) error {
		key, err := ledger.NewSigningKey(ctx, string(c.Account), string(c.Name))
		return c.printOrFail(w, signingKeyResult(key), err)
	})
}

type playbackListKeys struct {
	Account name `arg:"" help:"The account."`
	Access
}

type signingKeysResult manage.SigningKeys

func (r signingKeysResult) Print(w io.Writer) {
	fmt.Fprintln(w, "ID\tNAME\tCREATED")
	for _, key := range r.Keys {
		fmt.Fprintf(w, "%s\t%s\t%s\n", key.ID, key.Name, key.Created.Format(time.RFC3339))
	}
}

func (c playbackListKeys) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOwner(ctx, c.Account, func(ctx context.Context, ledger caller) error {
		keys, err := ledger.SigningKeys(ctx, string(c.Account))
		return c.printOrFail(w, signingKeysResult(keys), err)
	})
}

type playbackRevokeKey struct {
	Account name `arg:"" help:"The account."`
	ID      name `arg:"" help:"The key's ID."`
	Access
}

func (c playbackRevokeKey) Run(ctx context.Context, w io.Writer) error {
	return c.asAdminOrOwner(ctx, c.Account, func(ctx context.Context, ledger caller) error {
		_, err := ledger.RevokeSigningKey(ctx, &tombolav1.RevokeSigningKeyRequest{Account: string(c.Account), Id: string(c.ID)})
		return c.printOrFail(w, deletedResult{string(c.ID)}, err)
	})
}
