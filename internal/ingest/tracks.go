package ingest

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// tracksWait bounds the read of the playlist. A wrong answer stops players for good, so it outlasts a busy machine or an election.
const tracksWait = 2 * time.Second

// A TrackFinder is a Pipeline of one channel that is no Reader, and has another way to learn what tracksOnAir asks.
type TrackFinder interface {
	TracksOnAir(ctx context.Context) (video, audio bool)
}

// tracksOnAir says which tracks the channel's viewers are playing, if its playlist is open.
func (e *encoder) tracksOnAir() (video, audio bool) {
	if finder, ok := e.server.Pipeline.(TrackFinder); ok {
		ctx, cancel := context.WithTimeout(e.ctx, tracksWait)
		defer cancel()
		return finder.TracksOnAir(ctx)
	}
	return e.server.TracksOnAir(e.ctx, e.channel)
}

// TracksOnAir reads them from a channel's playlist.
func (s *Server) TracksOnAir(ctx context.Context, channel string) (video, audio bool) {
	view := s.ReadPlaylist(ctx, channel, tracksWait)
	if view == nil || view.Ended {
		return false, false
	}
	return TracksOf(view)
}

// TracksOf returns the tracks of a playlist's sources. A group of version 8 does not keep those, so they are then
// guessed from the listings since the last discontinuity. The very last may be too short to have both.
func TracksOf(view *playview.View) (video, audio bool) {
	if t := view.Tracks; t != (playview.Tracks{}) {
		return t.Video, t.Sound != 0
	}
	for _, entry := range slices.Backward(slices.Concat(view.Removed, view.Entries)) {
		for _, r := range entry.Renditions {
			video, audio = video || r.Width > 0, audio || strings.Contains(r.Codecs, "mp4a")
		}
		if entry.Discontinuity && (video || audio) {
			break
		}
	}
	return video, audio
}
