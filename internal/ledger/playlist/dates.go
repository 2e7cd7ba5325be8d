package playlist

const (
	// slewMs is how far one entry's date moves toward its signed time. It is less than a frame.
	slewMs = 20
	// A signed time that is more than leapMs ahead is no passing delay, and the dates jump to it.
	leapMs = 6000
	// Dates go back only by more than rewindMs, so that two entries of a playlist do not share a moment.
	rewindMs = 60_000
	// lastDate is early in the year 9999. Later ones cannot be written.
	lastDate = 253_370_764_800_000
)

// date returns the date of the next entry to be shown. Signed times are those of arrival, so they jitter, bunch after
// a stall, and come from clocks that may be wrong. Dates run on by the durations, and follow the signed times slowly.
func (s *window) date(e *Entry) uint64 {
	signed, runOn := e.Time, s.nextDate
	switch {
	case signed == 0 || signed > lastDate:
		return runOn
	case runOn == 0, signed > runOn+leapMs:
		return signed
	case e.Discontinuity || s.infos[len(s.infos)-1].gap:
		if signed > runOn || signed+rewindMs < runOn {
			return signed
		}
	}
	return min(max(signed, runOn-slewMs), runOn+slewMs)
}
