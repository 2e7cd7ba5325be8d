package segmentstore

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/rendezvous"
)

// A peer is in the same site if its round trip is within sameSite of the nearest one's.
const sameSite = 20 * time.Millisecond

// ranked returns the links to other gateways in the channel's rendezvous order, on which all gateways agree.
func (s *Store) ranked(channel string) []*link {
	links := s.links()
	rendezvous.Sort(links, channel, func(l *link) rendezvous.Node { return l.node })
	return links
}

// Near returns the other gateways of this site to which there is a link.
func (s *Store) Near() (near []Peer) {
	for _, p := range s.others() {
		if l := p.link.Load(); l != nil && !l.closed.Load() && l.distance() <= sameSite {
			near = append(near, p.Peer)
		}
	}
	return near
}

// takers returns where a new segment's copy should go, best first. Its listing waits for the copy, so this site comes first.
// Within it come those that are quick. Of them, the gateway that reads the channel would fetch the bytes anyway, but viewers who all read at one must not fill it.
// Before both comes the partner that has the segment's earlier parts, if any.
func (s *Store) takers(seg *segment, partner incarnation) []*link {
	links, reader, nearest := s.ranked(seg.channel), s.cache.reader(seg.channel), time.Hour
	for _, l := range links {
		nearest = min(nearest, l.distance())
	}
	preferring(links, 1, func(l *link) bool { return l.name == reader && l.fill().underHalf() })
	preferring(links, len(links), (*link).quick)
	preferring(links, len(links), func(l *link) bool { return l.distance() <= nearest+sameSite })
	preferring(links, 1, func(l *link) bool { return l.incarnation == partner })
	return preferring(links, searchDepth, seg.fitsAt)
}

// repairTakers keeps to the channel's order, since no playlist will name the taker.
func (s *Store) repairTakers(seg *segment) []*link {
	links := slices.DeleteFunc(s.ranked(seg.channel), func(l *link) bool { return !seg.fitsAt(l) })
	return links[:min(len(links), searchDepth)]
}

func (seg *segment) fitsAt(l *link) bool { return l.answering() && l.fill().spare() >= seg.cost() }

func (m fill) underHalf() bool { return m.used < m.limit/2 }
