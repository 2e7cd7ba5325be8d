package registry

import (
	"log/slog"
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// This file lets a shelf that has no room for all channels do without the money group. The cell sends the channels that it lacks,
// and names those that are on air, so that it has those even when the cell has failed too.
// See journal/decisions/gateways/channels-that-do-not-fit.md.

func (s *shelf) isPartial() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.partial
}

// askCell adds to a read the channels that the money group would be asked for.
func (s *shelf) askCell(r *v1.ReadCellRequest) {
	if !s.isPartial() {
		return
	}
	r.ImportedKeyHashes = s.wantedKeys()
	s.mu.RLock()
	defer s.mu.RUnlock()
	lacked := slices.DeleteFunc(s.sought(), func(name string) bool { return s.held[name] != nil })
	r.Channels, r.LackedVersion = lacked[:min(len(lacked), mostAsked)], s.lackedVersion
}

// takeFromCell stores the channels that a read has brought. They are as at the version that it named, which must still be the copy's.
func (s *shelf) takeFromCell(asked *v1.ReadCellRequest, records []*v1.Channel, withoutSecrets bool) {
	channels, err := parseChannels(records)
	if err != nil {
		slog.Warn("the cell has sent a channel that cannot be read", "error", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(channels) == 0 || s.lackedVersion != asked.GetLackedVersion() {
		return
	}
	for _, c := range channels {
		if c.withoutSecrets = withoutSecrets; s.held[c.name] == nil {
			s.put(c, asked.GetLackedVersion(), nil)
		}
	}
	s.makeRoom()
}

// setLive keeps as many of the channels that are on air as half of the shelf holds, and first those that it had kept.
func (s *shelf) setLive(names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	live := map[string]bool{}
	for _, name := range names {
		if had, kept := s.live[name]; kept {
			live[name] = had
		}
	}
	for _, name := range names {
		if _, kept := live[name]; !kept && len(live) < s.most/2 {
			live[name] = s.held[name] != nil
		}
	}
	s.live = live
}

// noteHad keeps a channel on air from being asked for again and again, if there is no room for it after all.
func (s *shelf) noteHad(name string) {
	if _, isLive := s.live[name]; isLive {
		s.live[name] = true
	}
}
