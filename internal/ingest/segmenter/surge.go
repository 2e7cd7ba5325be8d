package segmenter

import "slices"

const (
	// A rate has surged once surgeFrames in a row have each come in under two thirds of the nominal interval, and faster than surgeRate.
	// A cap on the frame rate lets that many through.
	surgeFrames, surgeRate = 4, 33
)

// surges reports whether the video has become much faster than the open segment's header says, so that the segment should end here.
// Its renditions, their levels and its price all follow from the header. It is not left without audio.
func (s *Segmenter) surges(here ticks) bool {
	return s.open != nil && s.open.frameRate > 0 && (!s.open.hasAudio || s.audio.before(here) > 0) && s.video.outruns(s.open.frameRate)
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
