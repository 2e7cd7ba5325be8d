package segmenter

import "slices"

// This file keeps cuts on the encoder's keyframes, where those come about as often as segments. Such a segment needs
// no pre-roll, and can be listed as the source rendition. Encoders count frames, so a dropped one delays the next keyframe.

// keptKeys is how many keyframes' times are kept. They give three intervals, so one odd GOP does not change the median.
const keptKeys = 4

// Two keyframes that were asked for are a segment's length apart, within askedJitter. A segment ends at any within twice that of its target.
const askedJitter = 150 * ms

// ExpectAskedKeyframes says that the sender is asked for a keyframe once in a segment's length, whatever others it makes.
func (s *Segmenter) ExpectAskedKeyframes() { s.video.asked = true }

// aim sets the target of a segment that begins with f. It moves it onto a keyframe, or towards one.
func (s *Segmenter) aim(f *videoFrame, leads bool) {
	if f.key && !leads {
		s.target = s.withinReach(f.pts + length)
	}
	if key, interval := s.rhythm(f); interval > 0 {
		s.target = s.withinReach(key + (s.start+length-key+interval/2)/interval*interval)
	}
}

// withinReach returns the time nearest to t at which the segment may end.
func (s *Segmenter) withinReach(t ticks) ticks {
	return min(max(t, s.start+minLocked), s.start+maxLocked)
}

// awaitsKeyframe reports whether a keyframe that could end the segment has yet to come, as of f, which is none.
func (s *Segmenter) awaitsKeyframe(f *videoFrame) bool {
	v := &s.video
	if key, interval := s.rhythm(f); interval > 0 {
		return key+interval > s.start && key+interval <= s.start+maxLocked
	}
	// A stream that is too young to have a rhythm is taken to have the usual GOP, if the segment began with a keyframe. Dropped frames delay the next.
	beganWithKey := slices.ContainsFunc(v.keys, func(key ticks) bool { return key > s.start-v.step() && key < s.start+slack })
	return len(v.keys) < keptKeys-1 && beganWithKey && f.pts < s.target+v.missing(f.pts)-v.step()/2
}

// isLastKeyframeInReach reports whether the segment can end at the keyframe f, and could not at the next.
func (s *Segmenter) isLastKeyframeInReach(f *videoFrame) bool {
	if s.video.lastAsked(f) != nil {
		return f.pts >= max(s.start+minLocked, s.target-2*askedJitter)
	}
	_, interval := s.video.rhythm(f)
	return interval > 0 && f.pts >= s.start+minLocked && f.pts+interval > s.start+maxLocked
}

// rhythm is the video's, unless keyframes are asked for and come. A change of scene brings others between them, which have none.
func (s *Segmenter) rhythm(f *videoFrame) (key, interval ticks) {
	asked := s.video.lastAsked(f)
	if asked == nil {
		return s.video.rhythm(f)
	}
	return *asked + max(s.start+maxLocked-length-*asked, 0)/length*length, length
}

// lastAsked returns the latest keyframe, counting f, that came a segment's length after another. It returns nil if none has of late.
func (v *videoTrack) lastAsked(f *videoFrame) *ticks {
	switch {
	case !v.asked:
		return nil
	case f.key && slices.ContainsFunc(v.keys, func(key ticks) bool { return apart(f.pts-key, length) <= askedJitter }):
		return new(f.pts)
	case v.askedKey != nil && apart(f.pts, *v.askedKey) < keptKeys*length:
		return v.askedKey
	}
	return nil
}

// rhythm returns the latest keyframe, counting f, and the usual interval. That is 0 unless the last two were alike, and each could be a segment.
func (v *videoTrack) rhythm(f *videoFrame) (key, interval ticks) {
	var room [keptKeys]ticks
	intervals := room[:0]
	key = v.keys[0]
	for _, next := range v.keys[1:] {
		intervals, key = append(intervals, next-key), next
	}
	if f.key {
		intervals, key = append(intervals[max(0, len(intervals)+2-keptKeys):], f.pts-key), f.pts
	}
	n := len(intervals)
	if n < 2 || apart(intervals[n-1], intervals[n-2]) > maxLocked-length {
		return key, 0
	}
	if slices.Sort(intervals); intervals[n/2] > maxLocked {
		return key, 0
	}
	return key, intervals[n/2]
}

// missing returns the time of the frames that are missing among those that are unshown, and the one that follows them at next.
func (v *videoTrack) missing(next ticks) (total ticks) {
	var room [128]ticks
	times := append(v.unshownTimes(room[:0]), next)
	for i := 1; i < len(times); i++ {
		if wait := times[i] - times[i-1]; wait >= v.step()*3/2 {
			total += wait - v.step()
		}
	}
	return total
}
