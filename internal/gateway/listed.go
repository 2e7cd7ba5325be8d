package gateway

import (
	"context"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

var (
	_ ingest.Lister = (*gateway)(nil)
	_ ingest.Reader = (*gateway)(nil)
)

// ReadPlaylist implements ingest.Reader.
func (g *gateway) ReadPlaylist(ctx context.Context, channel string) (*playlist.View, error) {
	return g.playlists.Read(ctx, channel, nil)
}

// AwaitListed implements ingest.Lister.
func (g *gateway) AwaitListed(ctx context.Context, channel string, position proof.Position) (*playlist.View, error) {
	view, err := g.playlists.Read(ctx, channel, &position)
	return view, passing(err)
}
