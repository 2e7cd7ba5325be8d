package publisher

import (
	"context"
	"encoding/json"

	"github.com/tombola-live/tombola/internal/protocol/push"
)

// TracksOnAir implements ingest.TrackFinder. It finds none if no gateway answers in time.
func (r remote) TracksOnAir(ctx context.Context) (video, audio bool) {
	got, err := r.sender.call(ctx, &request{path: push.PathTracks, question: true, authorization: r.sender.bearer})
	var tracks push.Tracks
	if err != nil || json.Unmarshal(got.answer, &tracks) != nil {
		return false, false
	}
	return tracks.Video, tracks.Audio
}
