package segmenter

import (
	"sync"

	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file stands in for a track that the channel's viewers are playing, and that a new stream lacks.
// Players stop for good at a segment without a track that they began with.

// usualSound is an ADTS header of AAC-LC in stereo at 48 kHz.
var usualSound = []byte{0xff, 0xf1, 0x4c, 0x80}

// inheritTracks is called before the stream's first frame is queued. It has the segmenter wait for the tracks that are on air.
func (s *Segmenter) inheritTracks() {
	m := &s.interleaver
	if m.inherited || s.TracksOnAir == nil {
		return
	}
	m.inherited, s.TracksOnAir = true, sync.OnceValues(s.TracksOnAir)
	if m.video.declared && m.audio.declared {
		// Only a track that never comes needs a stand-in, and there is time to ask then.
		return
	}
	video, audio := s.TracksOnAir()
	m.video.expected, m.audio.expected = m.video.expected || video, m.audio.expected || audio
}

// standIn is called when the wait for a track has run out. If the track has not begun and is on air, it begins as silence or as a black picture.
// Either then goes on as after any pause.
func (s *Segmenter) standIn(absent *lane) error {
	m := &s.interleaver
	if absent.begun || absent.stoodIn {
		return nil
	}
	if absent.stoodIn = true; s.running || s.TracksOnAir == nil {
		return nil
	}
	switch video, audio := s.TracksOnAir(); {
	case absent == &m.audio && audio && len(m.video.queue) > 0:
		silence := aac.SilenceLike(usualSound)
		m.mute.like, _ = readADTS(silence)
		m.mute.like.data, m.mute.next, m.mute.filling = silence, m.video.queue[0].at, true
		absent.absent = true
	case absent == &m.video && video && len(m.audio.queue) > 0:
		unit, err := new(h26x.Sequence).Complete(h26x.H264, h26x.BlackKeyframe())
		if err != nil {
			return err
		}
		first := m.audio.queue[0]
		black := picture{Unit: unit, Notes: first.sound.Notes, codec: mpegts.H264, pts: first.at.Stamp(), dts: first.at.Stamp(), repeat: true}
		m.push(&m.video, queued{at: first.at, picture: &black})
	}
	return nil
}
