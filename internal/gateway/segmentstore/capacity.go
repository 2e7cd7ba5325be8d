package segmentstore

import (
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

// A fill says how full a store is. A link's greeting and each of its answers carry one.
type fill struct {
	// used counts held bytes and those reserved for segments in flight.
	used, limit int64
}

func (m *fill) Fields(c *canon.Codec) {
	canon.U64(c, &m.used)
	canon.U64(c, &m.limit)
}

func (m fill) spare() int64 { return m.limit - m.used }

func (s *Store) fill() fill {
	return fill{s.cache.heldBytes.Load() + s.reserved.Load(), s.cfg.LimitBytes}
}

// offered is the fill that peers are told of. A store that is draining has no room for them.
func (s *Store) offered() fill {
	if s.draining.Load() {
		return fill{}
	}
	return s.fill()
}

// Reserve sets aside room for a segment of at most this size, or reports that it could not be held twice.
// The caller gives reserved to Release once Hold has returned or will not be called.
func (s *Store) Reserve(bytes int) (reserved int64, ok bool) {
	if reserved = s.Overdraw(bytes); !s.roomFor(s.reserved.Load(), reserved) {
		s.Release(reserved)
		return 0, false
	}
	return reserved, true
}

// Overdraw is Reserve for a segment that is mostly paid for, and so is worth a try at the room that others' reservations leave.
func (s *Store) Overdraw(bytes int) (reserved int64) {
	// The loose bound on a large segment might shut it out of an empty store. Half still covers its outputs, since roomFor counts it twice.
	reserved = min(int64(bytes), max(s.cfg.LimitBytes/8, int64(bytes)/2))
	s.reserved.Add(reserved)
	return reserved
}

// Release ends a reservation.
func (s *Store) Release(reserved int64) { s.reserved.Add(-reserved) }

// roomFor reports whether the bytes in flight, with the newest segment's among them, fit here and on peers.
// All gateways decide at once, so each counts on half of its own spare room, and a store's peers share a third of it.
// The rest allows for old news, and for copies that fall unevenly.
func (s *Store) roomFor(inFlight, newest int64) bool {
	// A store stops its own segments before it stops copies, so that publishers move to the emptier gateway.
	if s.cache.heldBytes.Load()+2*inFlight > s.cfg.LimitBytes-s.cfg.LimitBytes/32 {
		return false
	}
	links, shares := s.links(), int64(0)
	for _, l := range links {
		if spare := l.fill().spare(); spare > newest {
			if shares += spare / int64(3*max(len(s.others()), 1)); shares >= inFlight {
				return true
			}
		}
	}
	return len(links) == 0 // Having no link is for CanHold to report.
}

// Room returns how many bytes this store has for segments, and how many are free. Where its peers together have fewer, it returns theirs.
func (s *Store) Room() (size, spare int64) {
	own, peers := s.fill(), fill{}
	for _, l := range s.links() {
		told := l.fill()
		peers = fill{peers.used + told.used, peers.limit + told.limit}
	}
	if peers.limit == 0 {
		return own.limit, own.spare()
	}
	return min(own.limit, peers.limit), min(own.spare(), peers.spare())
}

// Keeps returns how long a segment's bytes stay in memory, summed over its two holders.
func (s *Store) Keeps() time.Duration { return 2 * (2*s.cfg.Window + lingerMargin) }
