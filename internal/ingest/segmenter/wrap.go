package segmenter

// breakAfterWrap puts a discontinuity after a segment in which the timestamps have wrapped. Shaka Player loses count of wraps without one.
//
// All that follows it must be past the wrap, though a segment's sound and decoding times begin a little before its first picture.
// So if the wrap was only a moment ago, the timestamps move on by that much.
func (s *Segmenter) breakAfterWrap(end ticks) {
	sinceWrap := ticks((end - s.offset).Stamp())
	if sinceWrap >= end-s.start {
		return
	}
	s.broken = true
	s.offset -= max(slack-sinceWrap, 0)
}
