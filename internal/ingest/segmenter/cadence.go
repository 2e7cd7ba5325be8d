package segmenter

import (
	"math"
	"slices"
)

// This file tells what it can of frames that have yet to come, from the pace of those that have.

// rateWindow is how many intervals between frames make the nominal frame rate.
const rateWindow = 64

func (v *videoTrack) window() (total ticks) {
	for _, interval := range v.intervals {
		total += interval
	}
	return total
}

// rateKnown reports whether there are enough frames to tell their rate, though RTMP counts whole milliseconds.
func (v *videoTrack) rateKnown() bool { return len(v.intervals) == rateWindow || v.window() >= slack }

// rate returns the nominal frames in 1,000 s. So that it holds still, it is a whole number a second,
// except for a slide show and for such as 12.5.
func (v *videoTrack) rate() uint32 {
	perSecond := float64(second) / float64(v.step())
	if len(v.intervals) > 0 {
		perSecond = float64(second) * float64(len(v.intervals)) / float64(v.window())
	}
	if half := math.Floor(perSecond) + 0.5; perSecond >= 5 && perSecond < 20 && math.Abs(perSecond-half) < 0.1 {
		perSecond = half
	} else if perSecond >= 5 {
		perSecond = math.Round(perSecond)
	}
	return uint32(math.Round(perSecond * 1000))
}

// preRollKnown is false while the segment has only a keyframe, and frames that lead it and need the GOP before may follow.
func (v *videoTrack) preRollKnown() bool {
	i := slices.IndexFunc(v.frames, func(f videoFrame) bool { return f.pts > v.shown })
	return i < len(v.frames)-1 || !v.frames[i].key || v.frames[i].pts <= v.last+1
}

// unshownTimes appends when the unshown frames are shown, in order.
func (v *videoTrack) unshownTimes(times []ticks) []ticks {
	for i := range v.frames {
		if pts := v.frames[i].pts; pts > v.shown {
			times = append(times, pts)
		}
	}
	slices.Sort(times)
	return times
}

// steadyEnd returns where the unshown frames end, if they are evenly spaced and so have no room for another between them.
func (v *videoTrack) steadyEnd() (end ticks, steady bool) {
	var room [128]ticks
	times := v.unshownTimes(room[:0])
	step := v.step()
	if v.unsteady || v.awaits() > 0 || len(times) < 2 || times[0]-v.shown >= step*3/2 {
		return 0, false
	}
	for i, t := range times[1:] {
		if apart(t-times[i], step) > step/3 {
			return 0, false
		}
	}
	return v.top + (v.top-times[0])/ticks(len(times)-1), true
}
