package segmenter

import (
	"slices"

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
	// Video below slowRate, in frames for 1,000 s, is mostly from a screen, whose rate may rise at any moment.
	slowRate = 20_000
)

func withinCap(rate uint32) bool {
	return (&proof.Profile{MaxFrameRate: usualCap}).FrameStep(rate) == 1
}

// surges reports whether the video is becoming faster than the open segment's header says, so that the segment should end here, before f.
// It is not left without audio.
func (s *Segmenter) surges(f *videoFrame, here ticks) bool {
	if s.open == nil || s.open.frameRate == 0 || s.open.hasAudio && s.audio.before(here) == 0 {
		return false
	}
	return s.video.outruns(s.open.frameRate) || withinCap(s.open.frameRate) && s.video.mayCrowd(f)
}

// rateInDoubt reports whether a header should wait for more frames, since it might prove wrong before its segment could end.
func (s *Segmenter) rateInDoubt() bool {
	v := &s.video
	switch rate := v.declaredRate(); {
	case !withinCap(rate):
		return false
	case v.top < s.start-bunched, rate < slowRate && s.expectsAudio() && s.audio.before(s.target) == 0:
		return true
	}
	var room [128]ticks
	times := v.unshownTimes(append(room[:0], v.shown))
	latest := (v.top - times[len(times)-2]) / ticks(v.awaits()+1)
	return v.top-s.start < slack && latest >= bunched && latest < second/surgeRate || v.awaits() > 0 && v.mayCrowd(nil)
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

// mayCrowd reports whether the cap could drop one of the unshown frames, with f if that is set, and with the B-frames that are awaited.
func (v *videoTrack) mayCrowd(f *videoFrame) bool {
	var room [128]ticks
	times, awaits := v.unshownTimes(room[:0]), v.awaits()
	if f != nil {
		times, awaits = append(times, f.pts), f.awaits
	}
	if awaits == 0 || len(times) == 0 {
		return crowding(times) > 0
	}
	if len(times) == 1 {
		times = slices.Insert(times, 0, v.shown)
	}
	// Where the rate changes among them, the B-frames may come close together anywhere in the space that is left for them.
	last, latest := len(times)-1, v.step()
	if last > 1 {
		latest = times[last-1] - times[last-2]
	}
	from := times[last-1]
	step := (times[last] - from) / ticks(awaits+1)
	if apart(step, latest) > max(step, latest)/8 {
		step = min(step, latest, second/usualTop)
	}
	times = times[:last]
	for i := range ticks(awaits) {
		times = append(times, from+(i+1)*step)
	}
	return crowding(append(times, from+ticks(awaits+1)*step)) > 0
}

// crowding returns the mean interval of the first frames that come too fast for the cap, or 0 if none do. Frames that are bunched have no rate.
func crowding(times []ticks) ticks {
	const period = second / usualCap
	var ahead, span, frames ticks
	for i := 1; i < len(times); i++ {
		step := times[i] - times[i-1]
		if step < bunched {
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
