package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/validate"
)

// This file adds frames to the segment in the making, and ends it where the video changes shape or the sender's clock has jumped.

const (
	// Video has stopped once this much audio has come without it.
	videoTimeout = 2 * second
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

func (s *Segmenter) addVideo(in picture) (err error) {
	v := &s.video
	f := videoFrame{dts: s.now().Near(in.dts), key: in.Key, idr: in.Key && in.IDR, order: in.Order, awaits: in.awaits, counted: in.repeat, data: in.Data}
	f.pts = f.dts.Near(in.pts)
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
	if err := s.takeUp(f.dts); err != nil {
		return err
	}
	if err := s.showAgainAfter(&in); err != nil {
		return err
	}
	s.admitLate(&f)
	jumped := s.followClock(&in, &f)
	afterBreak := jumped || v.skippedTo && v.unshown() == 0
	switch {
	case changed, afterBreak && in.Key && !v.leadsTo(&in, &f):
		err = s.joinVideo(&f)
	case jumped, s.outgrown(&in, &f):
		v.order(&f)
		err = s.endVideo(&f)
	case s.open == nil && v.leadsFirstKey(&f) && v.inFirstGOP(&f) && !v.followsFirstKey(&in):
		s.drop(onePicture, BeforeKeyframe) // It needs a GOP that never came.
		return nil
	default:
		err = s.continueVideo(&in, &f)
	}
	if err == nil && v.unshown() == 0 {
		err = s.resumeVideo(&f)
	}
	if err != nil {
		return err
	}
	if jumped {
		s.clock, s.offset = in.Clock, in.Offset
		s.broken = s.broken || s.tracks != tracks{}
	}
	s.cues.offset = in.Offset
	return s.keepFrame(&in, f)
}

// followClock notes which of the sender's clocks a frame is on, and reports whether the timeline must jump to that.
func (s *Segmenter) followClock(in *picture, f *videoFrame) (jumped bool) {
	v := &s.video
	if in.Clock == s.clock {
		v.clock = in.Clock
		return false
	}
	// B-frames that are shown before an earlier frame stay with it, on the old clock.
	shownEarlier := !in.Key && f.pts <= v.top
	if v.begun() && (in.Clock == v.clock || shownEarlier) {
		return false
	}
	v.clock = in.Clock
	return true
}

// continueVideo moves a frame to a time at which it can still be shown, and makes the cuts that are due before it.
func (s *Segmenter) continueVideo(in *picture, f *videoFrame) error {
	v := &s.video
	if v.leadsFirstKey(f) && (!v.inFirstGOP(f) || v.followsFirstKey(in)) {
		f.pts = v.frames[0].pts
	}
	if v.unshown() > 0 {
		f.pts = max(f.pts, s.start-slack)
	}
	if s.open != nil && s.open.hasVideo {
		f.pts = max(f.pts, s.open.keyTime) // It is too late to send the GOP before.
	}
	if s.cutEarly && f.pts <= v.shown {
		v.unsteady = true
	}
	v.order(f)
	if f.pts > v.top {
		return s.cutBefore(f)
	}
	return s.cutAmongBFrames(f)
}

// keepFrame adds a frame to the track, once the cuts before it are made.
func (s *Segmenter) keepFrame(in *picture, f videoFrame) error {
	v := &s.video
	if v.begun() {
		v.order(&f) // A cut may have held a picture.
	}
	if in.Key {
		v.codec, v.picture, v.coding = in.codec, in.Picture, in.Coding
	}
	s.audio.alone, s.cutEarly = 0, false
	if in.advanced && !v.advanced {
		v.advanceKeys()
	}
	v.advanced, v.skippedTo = in.advanced, false
	return v.append(f)
}

// outgrown reports whether the segment in the making cannot take f. Late frames may have filled it, or it may have told a transcoder that no frames are reordered.
func (s *Segmenter) outgrown(in *picture, f *videoFrame) bool {
	v := &s.video
	if v.late != nil && *v.late%(validate.MaxFrames/2) == 0 && *v.late > 0 {
		return true
	}
	return in.advanced && !v.advanced && s.open != nil && v.coding.Unstated && v.frames[0].dts == v.frames[0].pts && f.pts > v.top
}

// skipTo ends a segment with the frames from before a pause of all tracks, and begins the next where that ends.
func (s *Segmenter) skipTo(t ticks) error {
	v, a := &s.video, &s.audio
	// Frames that announced the pause may have ended the segment already.
	if !s.running || t < s.start || s.broken && len(a.frames) == 0 && v.plan(t-pause).kept == 0 {
		return nil
	}
	// B-frames may have been decoded before the pause, to be shown after it.
	videoHadPaused := a.next >= v.last+slack || v.awaits() > 0
	if first := s.announced(max(a.next, s.start)); first < t && videoHadPaused || first < t-slack {
		v.putOffFrom(first, t)
	}
	end, p := s.start, v.plan(t)
	if p.kept > 0 {
		end = max(end, p.shown+v.step())
	}
	// The moment of audio that an early cut has left goes with the next picture.
	if len(a.frames) > 0 && (a.next > end+slack || p.kept == 0 && !s.cutEarly) {
		end = a.next
	}
	if end = min(end, t); end > s.start || p.kept > 0 || s.open != nil {
		if err := s.cutUpTo(end); err != nil {
			return err
		}
		if err := s.cut(max(end, s.start+ms), t); err != nil {
			return err
		}
	}
	for i := range a.frames {
		a.frames[i].pts += max(t-a.next, 0)
	}
	s.begin(t)
	v.keepOutOf(s.target)
	v.skippedTo = true
	return nil
}

// skipVideo drops a frame that cannot be decoded. Before the first segment, its audio goes too:
// players that start without video never add it.
func (s *Segmenter) skipVideo(at ticks) error {
	v := &s.video
	s.drop(onePicture, BeforeKeyframe)
	if v.skipped++; v.skipped == 1 {
		v.skippedFor = 0
	} else if step := at - v.skippedAt; step > 0 && step <= pause {
		v.skippedFor += step
	}
	v.skippedAt = at
	if !v.sequence.LacksParameters() {
		v.bareSince = nil
	} else if v.bareSince == nil {
		v.bareSince = new(at)
	}
	switch {
	case v.bareSince != nil && (at.Near(v.bareSince.Stamp()) < at-parametersTimeout || v.skipped > maxFrames):
		return errNoParameters
	case v.skipped > maxFrames, v.skippedFor > keyframeTimeout:
		return errNoKeyframe
	}
	if a := &s.audio; s.fresh && s.open == nil && s.tracks == (tracks{}) {
		had := sendersOwn(a.frames)
		a.frames = slices.DeleteFunc(a.frames, func(f audioFrame) bool { return f.pts < a.next-slack/2 })
		s.drop(Count{Sounds: had - sendersOwn(a.frames)}, BeforeKeyframe)
		if len(a.frames) > 0 {
			s.start, s.target = a.frames[0].pts, a.frames[0].pts+length
		}
	}
	return nil
}

// joinVideo starts the video at the keyframe f, after ending what it had of another shape.
func (s *Segmenter) joinVideo(f *videoFrame) error {
	err := s.endVideo(f)
	s.video.restart(f)
	return err
}

// endVideo ends a segment with the video in hand, so that f begins the next.
func (s *Segmenter) endVideo(f *videoFrame) error {
	if f.pts-s.start > validate.LongestStill {
		s.holdPicture(min(f.pts, s.target))
	}
	if v := &s.video; v.unshown() > 0 {
		end := max(v.top+1, min(v.end(), f.pts))
		if f.pts-end > validate.LongestStill && s.audio.next > end+validate.LongestStill {
			end = f.pts
		} else if a := &s.audio; a.before(f.pts) > 0 || f.late && a.before(s.target) > 0 {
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

func (s *Segmenter) placeAudio(f audioFrame) error {
	a := &s.audio
	// Segments follow the audio's clock only while there is no video.
	if !s.running {
		s.begin(f.pts)
		s.clock, s.offset = f.Clock, f.Offset
	} else if f.Jumped && f.Clock != s.clock && !s.videoFlows() {
		if err := s.skipTo(max(f.pts, s.start)); err != nil {
			return err
		}
		s.clock, s.offset = f.Clock, f.Offset
	}
	n := len(a.frames)
	if n > 0 {
		f.pts = max(f.pts, a.frames[n-1].pts+1)
	}
	// Audio that this segment cannot take ends it soon.
	if n > 0 && f.format != a.frames[n-1].format || s.open != nil && !s.open.hasAudio {
		s.target = max(min(s.target, f.pts), s.start+ms)
	}
	for now := f.pts - s.soundLead(); now >= s.target && !s.endsSoon(now, f.duration) && (s.stillUntil(now) >= s.target || now >= s.target+2*skew); {
		if err := s.cut(s.target, s.target); err != nil {
			return err
		}
	}
	if len(a.frames) == maxAudioFrames {
		return errStuck
	}
	if !s.videoFlows() {
		s.cues.offset = f.Offset
	}
	a.frames, a.begun, a.next, a.alone = append(a.frames, f), true, f.pts+f.duration, a.alone+f.duration
	return s.putOffOverdue()
}
