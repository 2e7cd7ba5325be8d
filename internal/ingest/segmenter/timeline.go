package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/validate"
)

// This file puts frames on one timeline. The video's clock rules it, and the audio's does without video.

const (
	// A track that slips back by less than jitter is nudged forward. More is a jump.
	jitter = 200 * ms
	// A pause of all tracks is a jump once it exceeds pause by two frames.
	pause = second
	// Tracks that are further apart than skew are not on one clock.
	skew = 8 * second
	// Video has stopped once this much audio has come without it.
	videoTimeout = 2 * second
	// strayTimeout is how much audio waits for the video to jump with it.
	strayTimeout = second
	// parametersTimeout is how long keyframes may come without parameter sets, which some encoders repeat only now and then.
	parametersTimeout = 10 * second
	// keyframeTimeout is how long video may come that cannot be decoded. It names the cause before the connection counts as idle.
	keyframeTimeout = 18 * second
)

// now returns the latest time that any track has reached.
func (s *Segmenter) now() ticks {
	switch {
	case !s.audio.begun:
		return s.video.last
	case !s.video.begun():
		return s.audio.next
	}
	return max(s.video.last, s.audio.next)
}

func (s *Segmenter) videoFlows() bool { return s.video.begun() && s.audio.alone < videoTimeout }

func apart(a, b ticks) ticks { return max(a-b, b-a) }

func (s *Segmenter) addVideo(in picture) (err error) {
	v := &s.video
	f := videoFrame{dts: s.now().near(in.dts), key: in.Key, data: in.Data}
	if f.pts = f.dts.near(in.pts); apart(f.pts, f.dts) > maxReorder {
		f.pts = f.dts
	}
	// A few encoders show frames before they decode them, which only the decoding time can put right.
	f.dts = min(f.dts, f.pts)

	// A transcoder sets itself up by a source's first frame.
	changed := !v.begun() || in.codec != v.codec || in.Picture != v.picture || in.Coding != v.coding
	if changed && !in.Key {
		return s.skipVideo(f.dts)
	}
	// No worker would take it, so it must not take the channel from another encoder.
	if !v.begun() {
		if err := validate.CheckVideo(in.Picture, in.Coding); err != nil {
			return err
		}
	}
	jumped := !s.admitLate(&f) && s.videoJumped(&f)
	switch {
	case jumped:
		err = s.followVideo(&f)
	case changed:
		err = s.joinVideo(&f)
	case s.open == nil && f.pts < v.frames[0].pts && v.shown < v.frames[0].pts:
		return nil // It leads the first keyframe, and needs a GOP that never came.
	default:
		if v.unshown() > 0 {
			f.pts = max(f.pts, s.start-slack)
		}
		if s.open != nil && s.open.hasVideo {
			f.pts = max(f.pts, s.open.keyTime) // It is too late to send the GOP before.
		}
		v.unsteady = v.unsteady || s.cutEarly && f.pts <= v.shown
		if v.order(&f); f.pts > v.top {
			err = s.cutBefore(&f)
		}
	}
	if err == nil && v.unshown() == 0 {
		err = s.resumeVideo(&f)
	}
	if err != nil {
		return err
	}
	if in.Key {
		v.codec, v.picture, v.coding = in.codec, in.Picture, in.Coding
	}
	s.audio.alone, s.cutEarly = 0, false
	if s.retimer.active && s.open == nil && v.begun() && v.frames[0].dts == v.frames[0].pts {
		v.frames[0].dts-- // It passed before the fault showed. A transcoder tells by it whether frames are reordered.
	}
	if err := v.append(f); err != nil || !jumped {
		return err
	}
	return s.placeStrays()
}

// skipVideo drops a frame that cannot be decoded. Before the first segment, its audio goes too:
// players that start without video never add it.
func (s *Segmenter) skipVideo(at ticks) error {
	v := &s.video
	if v.skipped++; v.skipped == 1 {
		v.skippedFor = 0
	} else if step := at - v.skippedAt; step > 0 && step <= pause { // A jump of the clock is no wait.
		v.skippedFor += step
	}
	v.skippedAt = at
	if !v.sequence.LacksParameters() {
		v.bareSince = nil
	} else if v.bareSince == nil {
		v.bareSince = new(at)
	}
	switch {
	case v.bareSince != nil && (at.near(v.bareSince.stamp()) < at-parametersTimeout || v.skipped > maxFrames):
		return errNoParameters
	case v.skipped > maxFrames, v.skippedFor > keyframeTimeout:
		return errNoKeyframe
	}
	if a := &s.audio; s.fresh && s.open == nil && s.tracks == (tracks{}) {
		a.frames = slices.DeleteFunc(a.frames, func(f audioFrame) bool { return f.pts < a.next-slack/2 })
		if len(a.frames) > 0 {
			s.start, s.target = a.frames[0].pts, a.frames[0].pts+length
		}
	}
	return nil
}

func (s *Segmenter) videoJumped(f *videoFrame) bool {
	v := &s.video
	switch {
	case !s.running:
		return false
	case !v.begun():
		return apart(f.dts, s.now()) > skew
	case f.dts < v.last-jitter, f.dts < s.now()-skew:
		return true
	case v.steps[1] == 0:
		return f.dts-s.now() > maxLength
	}
	return f.dts-s.now() > pause+2*v.step()
}

// followVideo ends the timeline and starts another at f. Audio that is still on the old clock moves with it.
func (s *Segmenter) followVideo(f *videoFrame) error {
	v, a := &s.video, &s.audio
	from := s.now()
	if s.videoFlows() {
		from = v.last + v.step()
	}
	tail := s.takeTail()
	if err := s.drain(); err != nil {
		return err
	}
	for i := range tail {
		tail[i].pts += f.dts - from
	}
	a.frames = tail
	a.next, a.offset = a.next+f.dts-from, a.offset+f.dts-from
	if f.key {
		v.restart(f)
	} else {
		v.shift(f.dts - v.last - v.step())
		v.order(f)
	}
	s.begin(f.pts)
	return nil
}

// joinVideo starts the video at the keyframe f, after ending what it had of another shape.
func (s *Segmenter) joinVideo(f *videoFrame) error {
	if f.pts-s.start > validate.LongestStill {
		s.holdPicture(min(f.pts, s.target))
	}
	if v := &s.video; v.unshown() > 0 {
		end := max(v.top+1, min(v.end(), f.pts))
		if f.pts-end > validate.LongestStill && s.audio.next > end+validate.LongestStill {
			end = f.pts
		} else if a := &s.audio; a.before(f.pts) > 0 {
			end = max(end, a.frames[0].pts+1) // The picture may have been held for that audio.
		}
		if err := s.cutUpTo(end); err != nil {
			return err
		}
		end = max(end, s.start+ms)
		if err := s.cut(end, end); err != nil {
			return err
		}
		s.target = s.start + length
	}
	s.video.restart(f)
	return nil
}

// resumeVideo makes room in the segment for its first frame.
func (s *Segmenter) resumeVideo(f *videoFrame) error {
	if s.open != nil { // It was declared to have no picture.
		end := max(min(f.pts, s.target), s.start+ms)
		if err := s.cut(end, end); err != nil {
			return err
		}
		s.target = s.start + length
	}
	switch {
	case !s.running, f.pts < s.start-slack:
		s.begin(f.pts)
	case s.fresh && f.pts < s.start+slack:
		s.start, s.target = f.pts, f.pts+length
	}
	return nil
}

// placeAudio takes a frame with the sender's timestamp.
func (s *Segmenter) placeAudio(f audioFrame) error {
	a := &s.audio
	if !s.running {
		s.begin(f.pts)
		a.next, a.begun = f.pts, true
	}
	switch late := f.pts + a.offset - a.next; {
	case len(a.strays) > 0:
	case a.begun && late >= -jitter && late <= pause:
		return s.appendAudio(f)
	case s.videoFlows() && apart(f.pts, s.video.last) <= skew && (!a.begun || a.offset != 0 || f.pts > a.next && f.pts <= s.video.last+pause):
		// It has started, resumed, or followed the video's jump.
		a.offset = 0
		return s.appendAudio(f)
	case !s.videoFlows():
		if err := s.drain(); err != nil {
			return err
		}
		s.video.shift(f.pts - a.next)
		s.begin(f.pts)
		a.next, a.offset = f.pts, 0
		return s.appendAudio(f)
	case !a.begun || a.next < s.video.last-skew:
		a.next = s.video.last
	}
	if a.strays = append(a.strays, f); ticks(len(a.strays))*f.duration < strayTimeout {
		return nil
	}
	return s.placeStrays()
}

// placeStrays puts audio that jumped on the timeline: as it is if it fits the video, or else moved.
func (s *Segmenter) placeStrays() error {
	a := &s.audio
	strays := a.strays
	a.strays = nil
	for i, f := range strays {
		switch {
		case i == 0 && apart(f.pts, s.video.last) <= skew && (s.fresh || f.pts > a.next):
			a.offset = 0
		case apart(f.pts+a.offset, a.next) > jitter:
			a.offset = a.next - f.pts
		}
		if err := s.appendAudio(f); err != nil {
			return err
		}
	}
	return nil
}

func (s *Segmenter) appendAudio(f audioFrame) error {
	a := &s.audio
	f.pts += a.offset
	n := len(a.frames)
	if n > 0 {
		f.pts = max(f.pts, a.frames[n-1].pts+1)
	}
	// Audio that this segment cannot take ends it soon.
	if n > 0 && f.format != a.frames[n-1].format || s.open != nil && !s.open.hasAudio {
		s.target = max(min(s.target, f.pts), s.start+ms)
	}
	for f.pts >= s.target && !s.endsSoon(f.pts, f.duration) && (s.stillUntil(f.pts) >= s.target || f.pts >= s.target+2*skew) {
		if err := s.cut(s.target, s.target); err != nil {
			return err
		}
	}
	if len(a.frames) == maxAudioFrames {
		return errStuck
	}
	a.frames, a.begun, a.next, a.alone = append(a.frames, f), true, f.pts+f.duration, a.alone+f.duration
	return nil
}
