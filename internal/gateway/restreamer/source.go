package restreamer

import (
	"iter"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file joins sources into one stream. Each begins at a keyframe, and so may repeat frames of those before it.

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
	if t.video = s.Video.Codec; len(s.Audio.Units) > 0 {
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
}

const (
	// maxLeap is the longest hole that a connection's timestamps keep. Gaps in the playlist make such holes.
	maxLeap = 10 * mpegts.Second
	// joinStep separates the frames on either side of a discontinuity.
	joinStep = 40 * mpegts.Millisecond
)

// A timeline gives one connection timestamps that never go back, and each frame once.
type timeline struct {
	begun     bool
	broadcast uint64
	// The source's timestamp origin is at the connection's time originAt.
	origin   mpegts.Time
	originAt mpegts.Ticks
	// These are the decoding times of the last frames that were sent.
	video, audio mpegts.Ticks
}

func (t *timeline) at(stamp mpegts.Time) mpegts.Ticks {
	return t.originAt + mpegts.Ticks(stamp.Sub(t.origin))
}

// place fits a source in, and returns when its last frame is decoded.
func (t *timeline) place(s *source) (end mpegts.Ticks) {
	first, last := s.span()
	sent := max(t.video, t.audio)
	switch {
	case !t.begun:
		t.originAt, t.video, t.audio = 0, -1, -1
	case s.Discontinuity || s.Broadcast != t.broadcast || t.at(first) > sent+maxLeap || t.at(last) < sent-maxLeap:
		t.originAt = sent + joinStep
	default:
		t.originAt = t.at(first)
	}
	t.begun, t.broadcast, t.origin = true, s.Broadcast, first
	return t.at(last)
}

// span returns the decoding times of its first and last frames.
func (s *source) span() (first, last mpegts.Time) {
	found := false
	for _, units := range [][]mpegts.AccessUnit{s.Video.Units, s.Audio.Units} {
		if len(units) == 0 {
			continue
		}
		if !found || units[0].DTS.Sub(first) < 0 {
			first = units[0].DTS
		}
		if end := units[len(units)-1].DTS; !found || end.Sub(last) > 0 {
			last = end
		}
		found = true
	}
	return first, last
}

// frames yields those of a source that has been placed, in decoding order, but for any that were sent before.
func (t *timeline) frames(s *source) iter.Seq[frame] {
	return func(yield func(frame) bool) {
		pictures, sounds := s.Video.Units, t.sounds(s)
		for i := 0; i < len(pictures) || len(sounds) > 0; {
			var f frame
			if i == len(pictures) || len(sounds) > 0 && sounds[0].dts < t.at(pictures[i].DTS) {
				if f, sounds = sounds[0], sounds[1:]; f.dts <= t.audio {
					continue
				}
				t.audio = f.dts
			} else {
				if i++; t.at(pictures[i-1].DTS) <= t.video {
					continue
				}
				picture := s.Video.Frame(i - 1)
				f = frame{video: true, key: picture.Key, pts: t.at(picture.PTS), dts: t.at(picture.DTS), data: picture.Data}
				t.video = f.dts
			}
			if !yield(f) {
				return
			}
		}
	}
}

// sounds takes apart the units that have several frames.
func (t *timeline) sounds(s *source) (all []frame) {
	for _, sound := range s.Audio.Sounds() {
		at := t.at(sound.PTS)
		all = append(all, frame{pts: at, dts: at, data: sound.Data})
	}
	return all
}
