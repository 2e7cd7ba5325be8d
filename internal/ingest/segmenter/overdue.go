package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ingest/repair"
)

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
	v.movePutOff(max(at, s.start, v.shown+1))
	at = *v.putOff
	// They may span another pause, which is over too.
	squeeze := func(t ticks) ticks { return min(t, at+slack+(t-at)/ms) }
	for i := range v.frames {
		v.frames[i].pts = squeeze(v.frames[i].pts)
	}
	v.top, v.putOff = squeeze(v.top), nil
	return err
}

// movePutOff has the pictures that were put off begin at a time, or else just after all the others.
func (v *videoTrack) movePutOff(to ticks) {
	from := *v.putOff
	for _, f := range v.frames {
		if f.pts < from {
			to = max(to, f.pts+1)
		}
	}
	for i := range v.frames {
		if f := &v.frames[i]; f.pts >= from {
			f.pts += to - from
		}
	}
	v.top, *v.putOff = v.top+to-from, to
}

// showAgainAfter takes a B-frame that belongs before pictures which a segment has shown. A decoder puts it first all the same,
// so it would fall among the lead-in. Those pictures are therefore shown again, with it.
func (s *Segmenter) showAgainAfter(late *picture) error {
	v := &s.video
	shownEarly := func(f videoFrame) bool { return f.pts <= v.shown && f.order > late.Order }
	if v.awaits() == 0 || !late.Ordered || late.Key || late.Order < v.frames[0].order || !slices.ContainsFunc(v.frames, shownEarly) {
		return nil
	}
	if s.open != nil { // Its header has counted them as lead-in.
		end := max(s.open.reached, s.start+ms)
		if err := s.cut(end, end); err != nil {
			return err
		}
	}
	at, shown := max(s.start, v.top+1), v.frames[0].pts-1
	for i, f := range v.frames {
		if shownEarly(f) {
			v.frames[i].pts, v.top = at, at
			at++
		} else if f.pts <= v.shown {
			shown = max(shown, f.pts)
		}
	}
	v.shown, v.late, v.heldAt = shown, new(0), v.top
	return nil
}
