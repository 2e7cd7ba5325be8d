package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// This file deals with sound that is sent ahead of its pictures, when all must be listed, as at the end of an upload.
// Holding the last picture under that sound would take the time of the next file's. So the sound runs past its segment's end.
//
// A transcoder repeats the last picture for as long as there is sound, or until a frame that is not kept. So the source ends with one.
// It is a copy of an IDR picture, which can be decoded anywhere, and disturbs no frame before it.

// soundLead returns how much of the sound is being listed before the pictures of its time can have come. It is 0 if a segment cannot say so.
func (s *Segmenter) soundLead() ticks {
	// A stream that ends in a pause has no pictures to come.
	if !s.flushing || !s.fileEnds && s.repairer.VideoIdle() > slack || s.video.lastIDR() == nil {
		return 0
	}
	return s.interleaver.behind(&s.interleaver.video)
}

// soundWentAhead reports whether earlier segments have had the sound with which this one begins.
func (s *Segmenter) soundWentAhead() bool {
	return s.tracks.audio != 0 && s.audio.ahead > s.start+slack && s.audio.aheadFrom < s.start+slack
}

// noteAhead says that the first so many frames in hand are being listed before their pictures.
func (a *audioTrack) noteAhead(frames int) {
	if first := a.frames[0].pts; first > a.ahead+slack {
		a.aheadFrom = first
	}
	a.ahead = a.frames[frames-1].pts
}

// soundIsInNextFile reports whether a file ends in slow B-frames. They are sent, with the sound of that moment, long before they are shown.
func (s *Segmenter) soundIsInNextFile() bool {
	v := &s.video
	return s.fileEnds && s.tracks.audio != 0 && v.top-v.last > slack
}

// lastIDR returns the data of the latest IDR picture, or nil.
func (v *videoTrack) lastIDR() []byte {
	for _, f := range slices.Backward(v.frames) {
		if f.idr {
			return f.data
		}
	}
	return v.oldIDR
}

// stopper returns the frame that ends a source whose sound outlasts the last of all its pictures, if it needs one.
func (s *Segmenter) stopper(p plan, audioFrames int, end ticks) []mpegts.Frame {
	// A cap on the frame rate may drop the last pictures.
	const margin = 100 * ms
	v := &s.video
	last := s.audio.frames[audioFrames-1].pts
	if p.kept == 0 || p.shown < v.top || last-v.top <= validate.LongestStill-margin || last <= end+margin || s.soundLead() == 0 {
		return nil
	}
	at := (max(v.top+min(v.step(), margin), end-v.step(), v.frames[len(v.frames)-1].dts+1) - s.offset).Stamp()
	return []mpegts.Frame{{PTS: at, DTS: at, Key: true, Data: v.lastIDR()}}
}
