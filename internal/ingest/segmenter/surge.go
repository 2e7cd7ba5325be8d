package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ingest/repair"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps a segment's header true of a frame rate that rises. Its renditions, their levels and its price all follow from the header.
// In particular, a small source that is within the usual cap has its capped rendition listed for the uncapped one, and must lose no frame to the cap.

const (
	// A rate has surged once surgeFrames in a row have each come in under two thirds of the nominal interval, and faster than surgeRate.
	surgeFrames, surgeRate = 4, 33
	// usualCap is the cap of the default ladder, and usualTop the rate to which a source most often rises.
	usualCap, usualTop = 30, 60
)

func withinCap(rate uint32) bool {
	return (&proof.Profile{MaxFrameRate: usualCap}).FrameStep(rate) == 1
}

// surges reports whether the video is becoming faster than the open segment's header says, so that the segment should end before f.
func (s *Segmenter) surges(f *videoFrame) bool {
	if s.open == nil || s.open.frameRate == 0 || s.open.hasAudio && len(s.audio.frames) == 0 {
		return false
	}
	return f.pts > s.video.top && s.video.outruns(s.open.frameRate) || withinCap(s.open.frameRate) && s.video.crowds(f)
}

// cutForSurge ends the segment at a time, and does not leave it without audio.
func (s *Segmenter) cutForSurge(end ticks) error {
	if a := &s.audio; len(a.frames) > 0 {
		return s.cut(end, max(end, a.frames[0].pts+1))
	}
	return s.cut(end, end)
}

// cutAmongBFrames ends the segment if a B-frame shows a surge. The frames that are shown after the last decoding time have not been promised to it.
func (s *Segmenter) cutAmongBFrames(f *videoFrame) error {
	if !s.surges(f) {
		return nil
	}
	sure := s.video.plan(max(s.video.last+1, s.open.floor))
	switch end := max(sure.shown+1, s.open.floor, s.start+ms); {
	case end-s.start > maxLength:
		return s.cutUpTo(end)
	case end <= f.pts:
		return s.cutForSurge(end)
	}
	return nil
}

// rateInDoubt reports whether a header should wait for more frames, since it might prove wrong before its segment could end.
func (s *Segmenter) rateInDoubt(first ticks) bool {
	v := &s.video
	switch {
	case !withinCap(v.declaredRate()):
		return false
	case first < s.start-repair.Bunched && v.last < s.start, s.expectsAudio() && s.audio.before(s.target) == 0:
		return true
	case v.awaits() > 0 && first > v.last+1 && first-v.shown >= repair.Bunched && first != v.frames[v.keyFor(first)].pts:
		return true // B-frames may come before its first picture, and it could not end among those.
	}
	var room [128]ticks
	times := v.unshownTimes(append(room[:0], v.shown))
	latest := (v.top - times[len(times)-2]) / ticks(v.awaits()+1)
	return v.top-s.start < slack && latest >= repair.Bunched && latest < second/surgeRate
}

// declaredRate is the nominal rate, or that of the frames in hand if the cap would drop some of them.
func (v *videoTrack) declaredRate() uint32 {
	rate := v.rate()
	if withinCap(rate) {
		var room [128]ticks
		if interval := crowding(v.unshownTimes(room[:0])); interval > 0 {
			return 1000 * uint32(max((second+interval/2)/interval, surgeRate))
		}
	}
	return rate
}

// crowds reports whether the cap would drop one of the unshown frames, with f among them.
func (v *videoTrack) crowds(f *videoFrame) bool {
	var room [128]ticks
	return crowding(v.unshownTimes(append(room[:0], f.pts))) > 0
}

// crowding returns the mean interval of the first frames that come too fast for the cap, or 0 if none do. Frames that are bunched have no rate.
func crowding(times []ticks) ticks {
	const period = second / usualCap
	var ahead, span, frames ticks
	for i := 1; i < len(times); i++ {
		step := times[i] - times[i-1]
		if step < repair.Bunched {
			continue
		}
		if ahead, span, frames = ahead+period-step, span+step, frames+1; ahead <= 0 {
			ahead, span, frames = 0, 0, 0
		} else if ahead > ticks(validate.Burst(int64(period))) {
			return span / frames
		}
	}
	return 0
}

// outruns reports whether the last few frames came much faster than a rate. The nominal rate then starts afresh.
func (v *videoTrack) outruns(rate uint32) bool {
	if len(v.intervals) <= surgeFrames {
		return false
	}
	latest := v.intervals[len(v.intervals)-surgeFrames:]
	if slices.Max(latest) >= min(1000*second/ticks(rate)*2/3, second/surgeRate) {
		return false
	}
	v.intervals = latest
	return true
}
