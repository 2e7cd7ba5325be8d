package ingest

import (
	"slices"
	"strings"
)

// tracksOnAir says which tracks the channel's viewers are playing, if its playlist is open.
func (b *Broadcast) tracksOnAir() (video, audio bool) {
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
