package segmentstore

import "slices"

// InTouch reports whether this gateway is alone, or another answers it just now. CanHold is slower to turn false.
func (s *Store) InTouch() bool {
	peers := s.others()
	return len(peers) == 0 || slices.ContainsFunc(peers, func(p *peer) bool {
		l := p.link.Load()
		return l != nil && l.answering()
	})
}
