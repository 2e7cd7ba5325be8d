package segmentstore

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// A peer is in the same site if its round trip is within sameSite of the nearest one's.
	sameSite = 20 * time.Millisecond
	// A channel's reader is forgotten once the channel has had no segment and no fetch for readerMemory.
	readerMemory = time.Minute
)

// readers remembers which gateway last fetched each channel from this one. Its zero value is ready.
type readers struct {
	mu        sync.Mutex
	byChannel map[string]reader
	swept     time.Time
}

type reader struct {
	name string
	used time.Time
}

func (rs *readers) note(channel, name string, now time.Time) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.byChannel == nil {
		rs.byChannel = map[string]reader{}
	}
	if now.Sub(rs.swept) > readerMemory {
		rs.swept = now
		maps.DeleteFunc(rs.byChannel, func(_ string, r reader) bool { return now.Sub(r.used) > readerMemory })
	}
	rs.byChannel[channel] = reader{name, now}
}

// of returns a channel's reader, or "". One that gets the copies fetches no more, so asking keeps it.
func (rs *readers) of(channel string, now time.Time) string {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r, ok := rs.byChannel[channel]
	if ok {
		rs.byChannel[channel] = reader{r.name, now}
	}
	return r.name
}

// takers returns where a new segment's copy should go, best first. Its listing waits for the copy, so this site comes first.
// Within it, the gateway that reads the channel would fetch the bytes anyway.
func (s *Store) takers(seg *segment) []*link {
	links, reader := s.ranked(seg.channel), s.readers.of(seg.channel, time.Now())
	// Viewers who all read at one gateway must not fill it.
	if i := slices.IndexFunc(links, func(l *link) bool { return l.name == reader }); i > 0 && links[i].fill().underHalf() {
		first := links[i]
		copy(links[1:], links[:i])
		links[0] = first
	}
	nearest := time.Hour
	for _, l := range links {
		nearest = min(nearest, l.distance())
	}
	return willing(preferring(links, len(links), func(l *link) bool { return l.distance() <= nearest+sameSite }), seg)
}

// repairTakers keeps to the channel's order, since no playlist will name the taker.
func (s *Store) repairTakers(seg *segment) []*link { return willing(s.ranked(seg.channel), seg) }

func willing(links []*link, seg *segment) []*link {
	bytes := cost(seg.blobs...)
	return preferring(links, searchDepth, func(l *link) bool { return l.takesCopies() && l.fill().spare() >= bytes })
}

func (m fill) underHalf() bool { return m.used < m.limit/2 }
