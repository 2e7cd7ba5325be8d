package segmenter

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tombola-live/tombola/proof"
)

const (
	forever ticks = math.MaxInt64
	// To meet a keyframe, and so need no pre-roll, a segment may be this short or this long.
	minLocked = 1500 * ms
	maxLocked = 2400 * ms
	// A segment that is being sent runs this far past its target, rather than stop short where only the next frame shows the cut.
	overshoot = 150 * ms
)

// cutBefore is called with a frame that is shown after all before it. Decoding and display agree
// just before it and just before the next such frame: it cuts here if that is nearer the target.
func (s *Segmenter) cutBefore(f *videoFrame) error {
	v := &s.video
	here, next := min(v.end(), f.pts), f.pts+v.step()
	if even := (f.pts - v.top) / ticks(f.awaits+1); f.awaits > 0 && even < v.step()*7/8 {
		here = v.top + min(even, second/usualTop) // The rate has risen, and the next B-frame may be shown at any moment.
	} else if f.pts-here < v.step()/2 {
		here = f.pts
	}
	if s.spansPause(f, here) {
		return s.cutWhile(func() bool { return s.target <= f.dts })
	}
	if err := s.cutUpTo(here); err != nil {
		return err
	}
	// Frames that follow an open GOP's keyframe, but are shown before it, need the whole GOP before.
	// After them, the next source can start at this keyframe.
	leads := f.key && here < f.pts && (!f.idr || f.awaits > 0)
	cut := func() error { return s.cut(here, here) }
	switch fits := next-s.start <= maxLength; {
	case s.cutEarly:
		s.aim(f, leads)
		return nil
	case v.unshown() == 0, here < s.start+ms:
		return nil
	case s.surges(f):
		cut = func() error { return s.cutForSurge(here) }
	case s.endsSoon(f.pts, v.step()), !f.key && next > s.target && next-s.start <= maxLocked && s.awaitsKeyframe(f):
		return nil
	case f.key && !leads && s.isLastKeyframeInReach(f), here >= s.target, !fits && here-s.start >= minLocked:
	case !fits, leads, s.target-here > next-s.target, s.open != nil && !f.key && next-s.target <= overshoot:
		return nil
	}
	if err := cut(); err != nil {
		return err
	}
	s.aim(f, leads)
	return nil
}

// endsSoon reports whether the rest of the upload fits the segment. Its end is then the place to cut.
func (s *Segmenter) endsSoon(now, frame ticks) bool {
	if s.horizon == nil {
		return false
	}
	last := now.Near(s.horizon.Add(int64(s.repairer.Offset())))
	return last >= now && last+frame-s.start <= maxLength
}

// cutUpTo cuts, wherever the targets fall, until one segment can reach end.
func (s *Segmenter) cutUpTo(end ticks) error {
	return s.cutWhile(func() bool { return end-s.start > maxLength })
}

func (s *Segmenter) cutWhile(more func() bool) error {
	for more() {
		if err := s.cut(s.target, s.target); err != nil {
			return err
		}
	}
	return nil
}

// cut ends the segment with the video that is shown before end, and the audio from before audioEnd.
func (s *Segmenter) cut(end, audioEnd ticks) error {
	if s.open != nil {
		end = max(end, s.open.floor)
	}
	s.holdPicture(max(end, audioEnd))
	var now tracks
	p := s.video.plan(end)
	if p.kept > 0 {
		now = s.video.in(now)
	}
	audio := s.audio.before(s.audioEnd(max(end, audioEnd)))
	if audio > 0 {
		now.audio = s.audio.frames[0].format
	} else if end-s.start < minLocked || s.soundWentAhead() || s.soundIsInNextFile() {
		now.audio = s.tracks.audio // Nothing shows that the audio has stopped.
	}
	var err error
	if p.kept == 0 && audio == 0 {
		s.broken = true
	} else {
		if s.open == nil {
			s.openSegment(p.preRoll, p.kept > 0, audio > 0, end)
		}
		err = s.send(p, audio, Chunk{Frames: p.kept, Ms: max(1, s.msUntil(end)), Last: true, Discontinuity: s.discontinuous(now)})
		s.broken, s.tracks = false, now
		if err == nil {
			s.countOut(p.shown, audio)
		}
	}
	s.video.drop(p)
	if audio > 0 && s.soundLead() > 0 {
		s.audio.noteAhead(audio)
	}
	s.audio.frames = slices.Delete(s.audio.frames, 0, audio)

	// Targets keep to a grid, so that errors do not add up.
	if s.target += length; s.target < end+minLocked || s.target > end+maxLocked {
		s.target = end + length
	}
	s.breakAfterWrap(end)
	s.start, s.open, s.fresh, s.cutEarly = end, nil, false, false
	s.video.keepOutOf(s.target)
	return err
}

// rounded returns whole milliseconds. Durations are differences of these, so their sum does not drift.
func rounded(t ticks) int64 { return int64(math.Round(float64(t) / float64(ms))) }

var (
	errTooLarge = fmt.Errorf("a segment would have more than %d MiB with the frames that it is decoded from; send keyframes more often, or lower the bitrate",
		proof.MaxSourceBytes>>20)
	errNoKeyframe = errors.New("the video has gone on too long without a keyframe; send one at least every 10 s, and turn intra refresh off")
	errStuck      = errors.New("the timestamps do not advance")

	errNoParameters = errors.New("the video's keyframes have no parameter sets (SPS and PPS), so it cannot be decoded; " +
		"have the encoder repeat them at each keyframe, or send the stream from its start")
	errNeverBegan = errors.New("the video ended before its first keyframe, so none of it can be decoded; send keyframes, and turn intra refresh off")
)
