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

// soundLeads reports whether the sound in hand runs past the pictures only because it was sent sooner, and the segment can say so.
func (s *Segmenter) soundLeads() bool {
	v := &s.video
	return v.unshown() > 0 && s.videoFlows() && s.clock.video.idle <= slack && v.lastIDR() != nil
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
func (s *Segmenter) stopper(p plan, audioFrames int) []mpegts.Frame {
	// A cap on the frame rate may drop the last pictures.
	const margin = 100 * ms
	v := &s.video
	if p.kept == 0 || p.shown < v.top || s.audio.frames[audioFrames-1].pts-v.top <= validate.LongestStill-margin || !s.soundLeads() {
		return nil
	}
	at := (max(v.top+min(v.step(), margin), v.frames[len(v.frames)-1].dts+1) - s.offset).stamp()
	return []mpegts.Frame{{PTS: at, DTS: at, Key: true, Data: v.lastIDR()}}
}
