package segmentstore

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"
)

// A peer is in the same site if its round trip is within sameSite of the nearest one's.
const sameSite = 20 * time.Millisecond

// ranked returns the links to other gateways in the channel's rendezvous order, on which all gateways agree.
func (s *Store) ranked(channel string) []*link {
	links, channelSeed := s.links(), seed(channel)
	slices.SortFunc(links, func(a, b *link) int { return cmp.Compare(mix(a.seed^channelSeed), mix(b.seed^channelSeed)) })
	return links
}

func seed(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}

// mix is SplitMix64's finaliser. FNV alone ranks similar names alike.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// takers returns where a new segment's copy should go, best first. Its listing waits for the copy, so this site comes first.
// Within it, the gateway that reads the channel would fetch the bytes anyway, but viewers who all read at one must not fill it.
func (s *Store) takers(seg *segment) []*link {
	links, reader, nearest := s.ranked(seg.channel), s.cache.reader(seg.channel), time.Hour
	for _, l := range links {
		nearest = min(nearest, l.distance())
	}
	preferring(links, 1, func(l *link) bool { return l.name == reader && l.fill().underHalf() })
	preferring(links, len(links), func(l *link) bool { return l.distance() <= nearest+sameSite })
	return preferring(links, searchDepth, seg.fitsAt)
}

// repairTakers keeps to the channel's order, since no playlist will name the taker.
func (s *Store) repairTakers(seg *segment) []*link {
	links := slices.DeleteFunc(s.ranked(seg.channel), func(l *link) bool { return !seg.fitsAt(l) })
	return links[:min(len(links), searchDepth)]
}

func (seg *segment) fitsAt(l *link) bool { return l.answering() && l.fill().spare() >= seg.cost() }

func (m fill) underHalf() bool { return m.used < m.limit/2 }
