package playlist

import "github.com/tombola-live/tombola/internal/ledger/playview"

const (
	// Dates ignore signed times that are within toleranceMs of them. Shaka Player places each segment by its date, and
	// goes wrong at a later reconnect or wrap of timestamps once one date has differed from the durations before it.
	toleranceMs = 1000
	// slewMs is how far one entry's date moves toward a signed time that is further off. It is less than a frame.
	slewMs = 20
	// A signed time that is more than leapMs ahead is no passing delay, and the dates jump to it.
	leapMs = 6000
	// Dates go back only by more than rewindMs, so that two entries of a playlist do not share a moment.
	rewindMs = 60_000
	// lastDate is early in the year 9999. Later ones cannot be written.
	lastDate = 253_370_764_800_000
)

// date returns the date of the next entry to be shown. Signed times are those of arrival, so they jitter, bunch after
// a stall, and come from clocks that may be wrong. So dates run on exactly by the durations, while that keeps them near.
func (s *window) date(e *playview.Entry, version uint32) uint64 {
	signed, runOn := e.Time, s.nextDate
	switch {
	case signed == 0 || signed > lastDate:
		return runOn
	case version < version6:
		return s.dateBeforeV6(e)
	case runOn == 0, signed > runOn+leapMs:
		return signed
	}
	afterBreak := e.Discontinuity || s.infos[len(s.infos)-1].Gap
	ahead, behind := signed > runOn+toleranceMs, signed+toleranceMs < runOn
	switch {
	case afterBreak && (ahead || signed+rewindMs < runOn):
		return signed
	case ahead:
		return runOn + slewMs
	case behind:
		return runOn - slewMs
	}
	return runOn
}

// Date returns that of the last batch, in Unix ms.
func (m *Machine) Date() uint64 { return m.date }
