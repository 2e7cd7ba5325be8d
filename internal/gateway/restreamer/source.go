package restreamer

import (
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A source is one segment as it was broadcast.
type source struct {
	*proof.Source
	mpegts.Info
}

func readSource(statement *proof.Source, data []byte) (*source, error) {
	info, err := mpegts.Scan(data)
	if err != nil {
		return nil, err
	}
	return &source{statement, info}, nil
}

// tracks is what a connection declares at its start. A change takes a new connection. Zero means that there is no such track.
type tracks struct {
	video mpegts.Codec
	audio aac.Format
}

func (s *source) tracks() (t tracks) {
	if s.Frames > 0 {
		t.video = s.Video.Codec
	}
	if len(s.Audio.Units) > 0 {
		t.audio = aac.ReadHeader(s.Audio.Head(0, aac.HeaderBytes)).Format
	}
	return t
}

// covers reports whether a connection that declared t can carry a source with those tracks. A short one may lack either.
func (t tracks) covers(other tracks) bool {
	return (other.video == 0 || other.video == t.video) && (other.audio == 0 || other.audio == t.audio)
}

// A frame is one picture, or one frame of ADTS. Its times count from the start of its connection.
type frame struct {
	video, key bool
	pts, dts   mpegts.Ticks
	data       []byte
	// frameRate is that of a picture's source.
	frameRate uint32
}
