package segmenter

import "slices"

const (
	// A rate has surged once surgeFrames in a row have each come in under two thirds of the nominal interval, and faster than surgeRate.
	// A cap on the frame rate lets that many through.
	surgeFrames, surgeRate = 4, 33
)

// surges reports whether the video has become much faster than the open segment's header says. Its renditions, their levels
// and its price all follow from that, so the rest belongs in a segment of its own. The nominal rate then starts afresh.
func (s *Segmenter) surges() bool {
	v := &s.video
	if s.open == nil || s.open.frameRate == 0 || len(v.intervals) <= surgeFrames {
		return false
	}
	latest := v.intervals[len(v.intervals)-surgeFrames:]
	if slices.Max(latest) >= min(1000*second/ticks(s.open.frameRate)*2/3, second/surgeRate) {
		return false
	}
	v.intervals = latest
	return true
}
