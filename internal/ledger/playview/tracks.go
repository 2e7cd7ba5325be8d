package playview

import (
	"cmp"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/media/aac"
)

// Tracks are those of a source, or of a playlist's sources. They are zero if unknown.
type Tracks struct {
	Video bool
	// Sound is zero without any.
	Sound aac.Format
}

// Then returns a playlist's after one more source. Only a discontinuity drops a track, since a short source may lack either.
func (t Tracks) Then(source Tracks, discontinuity bool) Tracks {
	if discontinuity {
		return cmp.Or(source, t)
	}
	return Tracks{t.Video || source.Video, cmp.Or(source.Sound, t.Sound)}
}

// Proto returns nil if they are unknown.
func (t Tracks) Proto() *pb.Tracks {
	if t == (Tracks{}) {
		return nil
	}
	return &pb.Tracks{Video: t.Video, Sound: uint32(t.Sound)}
}

// TracksOf is the inverse of Proto.
func TracksOf(m *pb.Tracks) Tracks { return Tracks{m.GetVideo(), aac.Format(m.GetSound())} }
