package admission

import (
	"slices"
	"time"
)

// A newcomer that was sent away for lack of workers has listed segments, so at the next gateway it would pass for
// an established channel that moves. That gateway has the same workers. So gateways tell each other the names.

// mostEvicted bounds what a gateway tells. More are sent away only in a shortage that every gateway sees for itself.
const mostEvicted = 64

// Evicted names the newcomers that were sent away for lack of workers, and have lately asked again.
func (c *Controller) Evicted() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, s := range c.slots {
		if s.refused && s.short == Fleet && !s.sentAwayAt.IsZero() && !s.established() && len(names) < mostEvicted {
			names = append(names, name)
		}
	}
	return names
}

// EvictedElsewhere takes what other gateways' Evicted returned. One of those that has just got in here becomes a newcomer again.
func (c *Controller) EvictedElsewhere(now time.Time, names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		if s := c.slots[name]; s != nil && !s.refused && now.Sub(s.since) < dwell && s.established() {
			s.calm, s.onTrial = 0, true
		}
	}
	c.evictedElsewhere = names
}

// wasEvicted reports whether another gateway has sent a channel away. This one then remembers it too.
func (c *Controller) wasEvicted(now time.Time, s *admissionSlot) bool {
	if !slices.Contains(c.evictedElsewhere, s.Name) {
		return false
	}
	s.sentAwayAt = now.Add(-dwell)
	return true
}
