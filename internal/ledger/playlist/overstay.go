package playlist

// Stock players stop for good at a live playlist that is empty. So while it is open, its last MinEntries stay listed
// past their Until, for up to Overstay: until later ones replace them, or the encoder's silence ends the broadcast.
// Their holders keep the bytes for that long.
const (
	MinEntries = 3
	Overstay   = Silence
)

// leavesAt returns when the listed entry i leaves the playlist, unless the playlist changes before then.
func (s *window) leavesAt(i int, version uint32) Time {
	listed := s.listed()
	if version >= version6 && !s.ended && i >= len(listed)-MinEntries {
		return listed[i].until.Add(Overstay)
	}
	return listed[i].until
}

// lingers reports whether the removed entry i may have overstayed until lately, so that players may still be fetching it.
func (s *window) lingers(i int, now Time, version uint32) bool {
	replacement := i + MinEntries
	stillListed := replacement >= s.removed && replacement < len(s.infos)
	return version >= version6 && stillListed && now < s.infos[i].until.Add(Overstay)
}
