package playlist

import "github.com/tombola-live/tombola/internal/ledger/playview"

// leavesAt returns when the listed entry i leaves the playlist, unless the playlist changes before then.
func (s *window) leavesAt(i int, version uint32) playview.Time {
	listed := s.listed()
	if version >= version6 && !s.Ended && i >= len(listed)-playview.MinEntries {
		return s.overstayEnds(listed[i].until)
	}
	return listed[i].until
}

// lingers reports whether the removed entry i may have overstayed until lately, so that players may still be fetching it.
func (s *window) lingers(i int, now playview.Time, version uint32) bool {
	replacement := i + playview.MinEntries
	stillListed := replacement >= s.removed && replacement < len(s.infos)
	return version >= version6 && stillListed && now < s.overstayEnds(s.infos[i].until)
}

func (s *window) overstayEnds(until playview.Time) playview.Time {
	return max(until, s.sendingUntil).Add(playview.Overstay + s.reconnectWindow)
}
