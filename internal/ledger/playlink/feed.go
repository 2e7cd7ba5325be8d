package playlink

import (
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// These read this node's replicas, which may be behind.

// Active returns the channels that are on air, or still have entries.
func (s *Server) Active() (names []string) {
	for _, g := range s.groups {
		g.mu.Lock()
		names = g.machine.AppendActive(names)
		g.mu.Unlock()
	}
	return names
}

// Heard returns the other channels that were on air within that time.
func (s *Server) Heard(within time.Duration) (names []string) {
	for _, g := range s.groups {
		g.mu.Lock()
		names = g.machine.AppendHeard(names, within)
		g.mu.Unlock()
	}
	return names
}

// Feed returns what a channel has listed from next on.
func (s *Server) Feed(channel string, next proof.Position) playlist.Feed {
	g := s.groups[groupOf(channel, len(s.groups))]
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.mayBeShown() {
		return playlist.Feed{Now: g.machine.Now()}
	}
	return g.machine.Feed(channel, next)
}

// MeanClock returns the mean of the groups' clocks.
func (s *Server) MeanClock() playview.Time {
	var sum uint64
	for _, g := range s.groups {
		sum += g.clock.Load()
	}
	return playview.Time(sum / uint64(len(s.groups)))
}
