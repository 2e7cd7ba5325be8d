package segmenter

import (
	"errors"
	"fmt"
	"math"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

const (
	forever ticks = math.MaxInt64
	// To meet a keyframe, and so need no pre-roll, a segment may be this short or this long.
	minLocked = 1500 * ms
	maxLocked = 2400 * ms
)

// cutBefore is called with a frame that is shown after all before it. Decoding and display agree
// just before it and just before the next such frame: it cuts here if that is nearer the target.
func (s *Segmenter) cutBefore(f *videoFrame) error {
	v := &s.video
	here, next := min(v.end(), f.pts), f.pts+v.step()
	if f.pts-here < v.step()/2 {
		here = f.pts
	}
	if err := s.cutUpTo(here); err != nil {
		return err
	}
	// Frames that follow an open GOP's keyframe, but are shown before it, need the whole GOP before.
	// After them, the next source can start at this keyframe.
	leads := f.key && here < f.pts
	switch fits := next-s.start <= maxLength; {
	case v.unshown() == 0, here < s.start+ms:
		return nil
	case s.endsSoon(f.pts, v.step()):
		return nil
	case here >= s.target, !fits && here-s.start >= minLocked:
	case !fits, leads, s.target-here > next-s.target:
		return nil
	}
	if err := s.cut(here, here); err != nil {
		return err
	}
	if f.key && !leads {
		s.target = here + length
	}
	s.aim(f)
	return nil
}

// endsSoon reports whether the rest of the upload fits the segment. Its end is then the place to cut.
func (s *Segmenter) endsSoon(now, frame ticks) bool {
	if s.horizon == nil {
		return false
	}
	last := now.near(*s.horizon)
	return last >= now && last+frame-s.start <= maxLength
}

// aim moves the target onto a keyframe, or towards one, if they come regularly and about as often as segments.
func (s *Segmenter) aim(f *videoFrame) {
	key, interval := s.video.rhythm(f)
	if interval == 0 || interval > maxLocked {
		return
	}
	nearest := key + (s.start+length-key+interval/2)/interval*interval
	s.target = min(max(nearest, s.start+minLocked), s.start+maxLocked)
}

// cutUpTo cuts, wherever the targets fall, until one segment can reach end.
func (s *Segmenter) cutUpTo(end ticks) error {
	for end-s.start > maxLength {
		if err := s.cut(s.target, s.target); err != nil {
			return err
		}
	}
	return nil
}

// cut emits the video that is shown before end, with the audio from before audioEnd.
func (s *Segmenter) cut(end, audioEnd ticks) error {
	seg := Segment{DurationMs: uint32(max(1, rounded(end)-rounded(s.start)))}
	held := s.held()
	var now tracks
	var video, audio []mpegts.Frame
	if video, seg.LeadIn, seg.Frames = s.video.take(end); seg.Frames > 0 {
		now.codec, now.picture = s.video.codec, s.video.picture
	}
	if audio, now.audio = s.audio.take(audioEnd); len(audio) == 0 && end-s.start < slack {
		now.audio = s.tracks.audio // Too short to show that the audio has stopped.
	}

	// Targets keep to a grid, so that errors do not add up.
	if s.target += length; s.target < end+minLocked || s.target > end+maxLocked {
		s.target = end + length
	}
	s.start, s.fresh = end, false
	if len(video)+len(audio) == 0 {
		s.broken = true
		return nil
	}
	seg.Discontinuity = s.broken || s.tracks != tracks{} && s.tracks != now
	s.broken, s.tracks = false, now
	if err := s.charge(held + muxedBytes(video, audio)); err != nil {
		return err
	}
	if seg.Data = mpegts.Write(now.codec, video, audio); len(seg.Data) > proof.MaxSourceBytes {
		return errTooLarge
	}
	return s.emit(seg)
}

// rounded returns whole milliseconds. Durations are differences of these, so their sum does not drift.
func rounded(t ticks) int64 { return int64(math.Round(float64(t) / float64(ms))) }

var (
	errTooLarge = fmt.Errorf("a segment would have more than %d MiB from its keyframe on; send keyframes more often, or lower the bitrate",
		proof.MaxSourceBytes>>20)
	errNoKeyframe = fmt.Errorf("%d frames came without a keyframe; send one at least every 10 s, and turn intra refresh off", maxFrames)
	errStuck      = errors.New("the timestamps do not advance")
)
