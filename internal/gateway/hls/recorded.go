package hls

import (
	"net/http"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// This file has what a recording's playlists share with live ones.

// RenderIndex returns a view's index.m3u8, or nil if there is nothing to play.
func RenderIndex(view *playview.View, forChromium bool) []byte {
	if forChromium {
		return renderMultivariant(view, chromium)
	}
	return renderMultivariant(view, standard)
}

// IndexFor names the file that answers a request for index.m3u8. It depends on Accept-Encoding.
func IndexFor(r *http.Request) string { return "index" + formFor(r).suffix() + ".m3u8" }
