package segmenter

import (
	"github.com/tombola-live/tombola/internal/ingest/repair"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// This file keeps the last picture on screen while the video pauses or thins out and the audio goes on,
// as when a shared screen is still. Players stall on a segment that lacks a track which they began with.

const (
	// pauseAfter is how much audio must come without video, and pauseMargin how far past a time, to show that no frame of that time will.
	pauseAfter  = 600 * ms
	pauseMargin = 250 * ms
)

// stillUntil returns the time before which no more video is expected, once the audio has reached now.
func (s *Segmenter) stillUntil(now ticks) ticks {
	v, a := &s.video, &s.audio
	switch {
	case !v.begun():
		return now
	case !s.videoFlows():
		return now - pauseMargin
	case a.alone-a.run < pauseAfter, s.horizon != nil:
		return -forever
	}
	return min(now-a.run, v.last+a.alone) - pauseMargin // The audio may have been ahead all along.
}

// holdPicture begins the segment with the last picture again, if its audio would otherwise begin long before its video.
// The frames from which that is decoded become its pre-roll. Its captions have been shown, and are taken out.
func (s *Segmenter) holdPicture(end ticks) {
	v := &s.video
	if s.open != nil || !v.anyShown() || s.start <= v.shown {
		return
	}
	if s.audio.before(end) == 0 && !s.soundWentAhead() && !s.soundIsInNextFile() {
		return
	}
	if p := v.plan(forever); p.kept > 0 && p.first-s.start <= validate.LongestStill {
		return
	}
	by, all := s.start-v.shown, v.unshown() == 0
	for i := range v.frames {
		f := &v.frames[i]
		if f.pts == v.shown {
			data := h26x.WithoutCaptions(h26x.Codec(v.codec), f.data)
			v.bytes, f.data = v.bytes+len(data)-len(f.data), append(f.data[:0], data...)
		}
		if f.pts <= v.shown {
			f.pts += by
		}
		if all {
			f.dts += by
		}
	}
	v.shown, v.top, v.late, v.heldAt = s.start-1, max(v.top, s.start), new(0), s.start
}

// admitLate moves a frame to the present if a picture that was held has taken its time.
func (s *Segmenter) admitLate(f *videoFrame) {
	v := &s.video
	if v.late == nil || f.pts > v.heldAt && f.dts >= s.now()-skew {
		v.late = nil
		return
	}
	if *v.late++; *v.late == repair.KeptSounds+1 && s.OnLate != nil {
		s.OnLate(false)
	}
	f.pts, f.late = max(f.pts, s.start), true
}

// spansPause reports whether a segment that ended here would run far ahead of its audio. That is so for
// reordered frames that are decoded before a pause and shown after it.
func (s *Segmenter) spansPause(f *videoFrame, here ticks) bool {
	return here-f.dts > minLocked && s.audio.begun && apart(s.audio.next, f.dts) <= videoTimeout
}
