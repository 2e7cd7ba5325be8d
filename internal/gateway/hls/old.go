package hls

import (
	"context"
	"net/http"
)

// NewHandler returns a Handler whose answers do not wait for their turns.
func NewHandler(playlists Playlists, bytes Bytes, known func(ctx context.Context, channel string) bool, _ any) http.Handler {
	return &Handler{Playlists: playlists, Bytes: bytes, Known: known, Turn: func(*http.Request, string, int) error { return nil }}
}
