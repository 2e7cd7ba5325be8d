package segmentstore

import (
	"slices"
	"time"
)

// InTouch reports whether this gateway is alone, or another answers it just now. CanHold is slower to turn false.
func (s *Store) InTouch() bool {
	peers := s.others()
	return len(peers) == 0 || slices.ContainsFunc(peers, func(p *peer) bool {
		l := p.link.Load()
		return l != nil && l.answering()
	})
}

// Heard returns when another gateway last sent anything on its link, or zero. An idle link is pinged every second.
func (s *Store) Heard(name string) time.Time {
	for _, p := range s.others() {
		if l, last := p.link.Load(), p.lastHeard.Load(); p.Name == name && l != nil {
			return l.conn.Heard()
		} else if p.Name == name && last != nil {
			return *last
		}
	}
	return time.Time{}
}

// Silent reports whether every other gateway owes an answer, and has sent nothing for that long. A full link is never silent for long.
func (s *Store) Silent(limit time.Duration) bool {
	return !s.InTouch() && !slices.ContainsFunc(s.others(), func(p *peer) bool {
		l := p.link.Load()
		return l != nil && time.Since(l.conn.Heard()) < limit
	})
}
