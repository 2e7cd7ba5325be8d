package segmenter

import "github.com/tombola-live/tombola/internal/ingest/repair"

// B-frames are decoded before a pause that they are shown after, so the pictures in hand may announce when it ends. If the clock leaps
// meanwhile, that time passes before the rest of their B-frames come. This file puts such pictures off until the video returns.

// announced returns when the first picture is shown that is to end a pause, of those after a time. It is forever if there is none.
func (s *Segmenter) announced(after ticks) ticks {
	v := &s.video
	from, first := max(after, v.shown, v.last+max(slack, repair.MaxDelay*v.step())), forever
	if s.open != nil {
		from = max(from, s.open.first)
	}
	if v.top <= from {
		return forever
	}
	for _, f := range v.frames {
		if f.pts > from {
			first = min(first, f.pts)
		}
	}
	return first
}

// putOffOverdue puts off the announced pictures if their time has passed, and some of their B-frames have not come.
func (s *Segmenter) putOffOverdue() error {
	first := s.announced(s.start)
	if s.flushing || s.video.awaits() == 0 || first >= s.stillUntil(s.audio.next) {
		return nil
	}
	s.video.putOffFrom(first, s.target)
	if s.open == nil {
		return nil
	}
	// A transcoder repeats the last picture only up to the time that it has been given for them.
	return s.cut(first, first)
}

// putOffFrom keeps the pictures from a time on out of a segment that has an end.
func (v *videoTrack) putOffFrom(first, end ticks) {
	v.putOff = &first
	v.keepOutOf(end)
}

// keepOutOf moves the pictures that have been put off past a segment's end.
func (v *videoTrack) keepOutOf(end ticks) {
	if v.putOff != nil {
		v.movePutOff(end + slack)
	}
}

// takeUp has the pictures that were put off shown from a time. A segment that has begun to leave has them at another, so it ends.
func (s *Segmenter) takeUp(at ticks) (err error) {
	v := &s.video
	if v.putOff == nil {
		return nil
	}
	if s.open != nil {
		end := max(min(at, s.target), s.start+ms)
		err = s.cut(end, end)
	}
	at = max(at, s.start, v.shown+1)
	v.movePutOff(at)
	// They may span another pause, which is over too.
	squeeze := func(t ticks) ticks { return min(t, at+slack+(t-at)/ms) }
	for i := range v.frames {
		v.frames[i].pts = squeeze(v.frames[i].pts)
	}
	v.top, v.putOff = squeeze(v.top), nil
	return err
}

func (v *videoTrack) movePutOff(to ticks) {
	from := *v.putOff
	for i := range v.frames {
		if f := &v.frames[i]; f.pts >= from {
			f.pts += to - from
		}
	}
	v.top, *v.putOff = v.top+to-from, to
}
