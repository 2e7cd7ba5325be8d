package ingest

import (
	"context"
	"slices"
	"strings"
)

// A TrackFinder is a Pipeline of one channel that is no Reader, and has another way to learn what tracksOnAir asks.
type TrackFinder interface {
	TracksOnAir(ctx context.Context) (video, audio bool)
}

// tracksOnAir says which tracks the channel's viewers are playing, if its playlist is open.
func (b *Broadcast) tracksOnAir() (video, audio bool) {
	if finder, ok := b.server.Pipeline.(TrackFinder); ok {
		return finder.TracksOnAir(b.ctx)
	}
	view := b.server.ReadPlaylist(b.ctx, b.channel, rivalCheck)
	if view == nil || view.Ended {
		return false, false
	}
	for _, entry := range slices.Backward(view.Entries) {
		for _, r := range entry.Renditions {
			video, audio = video || r.Width > 0, audio || strings.Contains(r.Codecs, "mp4a")
		}
		if !entry.Gap() {
			break
		}
	}
	return video, audio
}
