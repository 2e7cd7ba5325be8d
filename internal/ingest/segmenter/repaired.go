package segmenter

import (
	"github.com/tombola-live/tombola/internal/ingest/repair"
)

// This file takes frames from timestamp repair. From here on, both tracks are on one timeline.

func (s *Segmenter) takeRepaired(f repair.Frame) error {
	s.inheritTracks()
	if f.AwaitedSound > 0 {
		s.noteLateSound(f.AwaitedSound)
	}
	if f.Picture != nil {
		return s.passPicture(&picture{Unit: *f.Picture, Notes: f.Notes, codec: f.Codec, pts: f.PTS, dts: f.DTS, untimed: f.Untimed})
	}
	sound, _ := readADTS(f.Sound)
	sound.pts, sound.data, sound.Notes = ticks(f.PTS), f.Sound, f.Notes
	return s.queueAudio(sound)
}

// noteLateSound has sound awaited for longer, since each time that it comes too late makes the stream longer.
func (s *Segmenter) noteLateSound(by ticks) {
	sound := &s.interleaver.audio
	sound.lag = min(sound.lag+by+jitter, skew)
	if s.OnLate != nil {
		s.OnLate(true)
	}
}
