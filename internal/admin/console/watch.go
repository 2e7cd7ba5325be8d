package console

import (
	"context"
	"net/http"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
)

const staffTokenSeconds = 3600

// serveToken lets staff watch a private channel.
func (c *Console) serveToken(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), ledgerTimeout)
	defer cancel()
	made, err := c.ledger.CreatePlaybackToken(ctx, &tombolav1.CreatePlaybackTokenRequest{Channel: r.PathValue("name"), Seconds: staffTokenSeconds})
	if err != nil {
		http.Error(w, "the ledger gave no playback token: "+describeFailure(err), http.StatusServiceUnavailable)
		return
	}
	reply(w, made.Token)
}
