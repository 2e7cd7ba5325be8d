package playlist

import "github.com/tombola-live/tombola/internal/ledger/playview"

// dateBeforeV6 is how logs before version 6 dated an entry with a signed time. It is frozen.
func (s *window) dateBeforeV6(e *playview.Entry) uint64 {
	signed, runOn := e.Time, s.nextDate
	switch {
	case runOn == 0, signed > runOn+6000:
		return signed
	case e.Discontinuity || s.infos[len(s.infos)-1].Gap:
		if signed > runOn || signed+60_000 < runOn {
			return signed
		}
	}
	return min(max(signed, runOn-20), runOn+20)
}
