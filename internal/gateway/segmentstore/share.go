package segmentstore

import (
	"maps"
	"sync"
	"time"
)

const (
	// maxLead is how far ahead of real time a channel may be while the store is over half full. It allows for a backlog.
	maxLead = 10 * time.Second
	// A channel counts as new for newFor.
	newFor        = 12 * time.Second
	segmentLength = 2 * time.Second
)

// A usage is how a channel has been filling the store.
type usage struct {
	// since is when it began, and due when its next segment would come in real time.
	since, due time.Time
	// bytes is a slow average of the bounds on its segments' sizes, and heldBytes the last real size.
	bytes     int
	heldBytes int64
}

type usages struct {
	mu        sync.Mutex
	byChannel map[string]usage
	swept     time.Time
}

// held notes what a channel's latest segment really takes.
func (all *usages) held(channel string, bytes int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if u, known := all.byChannel[channel]; known {
		u.heldBytes = bytes
		all.byChannel[channel] = u
	}
}

// yields reports whether a new channel must leave the room to older ones. A channel's share grows
// until its first segment expires, so this counts what they have yet to take.
func (all *usages) yields(newcomer usage, after fill, now time.Time, kept time.Duration) bool {
	older := false
	for _, u := range all.byChannel {
		if newcomer.since.Sub(u.since) > time.Second {
			after.used += u.heldBytes * int64(max(kept-now.Sub(u.since), 0)/segmentLength)
			older = true
		}
	}
	return older && after.nearlyFull()
}

// Admits reports whether a channel may add a segment of at most this size. As the store fills, the room that is left
// goes to channels that go on as they were: not to one that is far ahead of real time, nor to one that has doubled, or is new beside older ones.
func (s *Store) Admits(channel string, bytes int, duration time.Duration) bool {
	now, all := time.Now(), &s.usages
	after := s.fill()
	after.used += 2 * s.reservation(bytes)

	all.mu.Lock()
	defer all.mu.Unlock()
	if now.Sub(all.swept) > s.cfg.Window {
		all.swept = now
		maps.DeleteFunc(all.byChannel, func(_ string, u usage) bool { return now.Sub(u.due) > s.cfg.Window })
	}
	u, known := all.byChannel[channel]
	if !known {
		u = usage{since: now, due: now, bytes: bytes}
	}
	lead, alone := max(u.due.Sub(now), 0), len(all.byChannel) == 0 || known && len(all.byChannel) == 1
	switch {
	case alone:
	case after.spare() < after.limit/2 && lead > maxLead:
		return false
	case after.used > after.limit/8 && now.Sub(u.since) < newFor && all.yields(u, after, now, 2*s.cfg.Window+lingerMargin):
		delete(all.byChannel, channel) // It gains no seniority by waiting.
		return false
	case after.nearlyFull() && bytes > 2*u.bytes:
		return false
	}
	// A sender's clock may run fast, so a segment counts for a little less than it lasts.
	u.due, u.bytes = now.Add(lead+duration*9/10), u.bytes+(bytes-u.bytes)/16
	all.byChannel[channel] = u
	return true
}
