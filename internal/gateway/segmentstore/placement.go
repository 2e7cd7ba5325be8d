package segmentstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/zones"
)

// ranked returns the links to other gateways in the channel's rendezvous order, on which all gateways agree.
func (s *Store) ranked(channel string) []*link {
	links := s.links()
	sortFor(channel, links)
	return links
}

func sortFor(channel string, links []*link) {
	rendezvous.Sort(links, channel, func(l *link) rendezvous.Node { return l.node })
}

// nearAmong returns a test of whether a link is in the nearest region, among those of links that are as safe a place for a copy.
func nearAmong(links []*link) func(*link) bool {
	var nearest [zones.SameZone + 1]time.Duration
	for i := range nearest {
		nearest[i] = time.Hour
	}
	for _, l := range links {
		nearest[l.placement] = min(nearest[l.placement], l.distance())
	}
	return func(l *link) bool { return l.distance() <= nearest[l.placement]+zones.SameRegion }
}

// Near returns the other gateways of this site to which there is a link, less those that have asked to be spared if they are few.
func (s *Store) Near() (near []Peer) {
	links := slices.DeleteFunc(s.links(), func(l *link) bool { return l.distance() > zones.SameRegion })
	for _, l := range links[:passOverFew(links, (*link).hasBandwidth)] {
		near = append(near, l.peer)
	}
	return near
}

// IsFar reports whether another gateway is in a farther region than the nearest that is linked.
func (s *Store) IsFar(name string) bool {
	nearest, its := time.Hour, time.Duration(0)
	for _, l := range s.links() {
		distance := l.distance()
		if nearest = min(nearest, distance); l.name == name {
			its = distance
		}
	}
	return its > nearest+zones.SameRegion
}

// takers returns where a new segment's copy should go, best first. Above all that is another zone, which must not fail together with this one.
// Next comes the partner that has the segment's earlier parts, if any. Its listing waits for the copy, so then come the nearest, and of them the quick.
// The gateway that reads the channel would fetch the bytes anyway, but viewers who all read at one must not fill it.
func (s *Store) takers(seg *segment, partner incarnation) []*link {
	reader := s.cache.reader(seg.channel)
	links := s.candidates(seg, partner, reader)
	preferring(links, 1, func(l *link) bool { return l.name == reader && l.fill().underHalf() })
	isNear := nearAmong(links)
	preferring(links, len(links), (*link).prompt)
	preferring(links, len(links), isNear)
	sortAwayFrom(s.cfg.Location, links)
	for rest := links; len(rest) > 0; {
		alike := 1
		for alike < len(rest) && rest[alike].placement == rest[0].placement && isNear(rest[alike]) == isNear(rest[0]) {
			alike++
		}
		passOverFew(rest[:alike], (*link).hasBandwidth, (*link).quick)
		rest = rest[alike:]
	}
	preferring(links, 1, func(l *link) bool { return l.incarnation == partner })
	sortAwayFrom(s.cfg.Location, links)
	return preferring(zonesInTurn(preferring(links, len(links), seg.fitsAt)), searchDepth, seg.fitsAt)
}

// passOverFew moves the links that fail each test to the back, unless that would leave fewer than half, and returns how many are left.
// So no gateway gets over twice its share. Otherwise, when most are busy, all that they send would fill the rest, one after another.
// See journal/decisions/gateways/passing-over-few.md.
func passOverFew(links []*link, tests ...func(*link) bool) (left int) {
	left = len(links)
	for _, test := range tests {
		var passed, failed []*link
		for _, l := range links[:left] {
			if test(l) {
				passed = append(passed, l)
			} else {
				failed = append(failed, l)
			}
		}
		if 2*len(passed) >= len(links) {
			left = copy(links, passed)
			copy(links[left:], failed)
		}
	}
	return left
}

// sortAwayFrom puts first the links that are best for the copy of something at a location. It keeps the order of equals.
func sortAwayFrom(first zones.Location, links []*link) {
	slices.SortStableFunc(links, func(a, b *link) int { return cmp.Compare(first.PlacementAt(a.location), first.PlacementAt(b.location)) })
}

// zonesInTurn lets no zone have more than triesInAZone links ahead of another's.
// A zone falls silent all at once, and its gateways must not be waited for one after another.
func zonesInTurn(links []*link) []*link {
	const triesInAZone = 2
	ahead := map[zones.Location]int{}
	return preferring(links, len(links), func(l *link) bool {
		ahead[l.location]++
		return !l.location.Known() || ahead[l.location] <= triesInAZone
	})
}

// repairTakers keeps to the channel's order within each kind of zone, since no playlist will name the taker.
func (s *Store) repairTakers(seg *segment) []*link {
	links := slices.DeleteFunc(s.ranked(seg.channel), func(l *link) bool { return !seg.fitsAt(l) })
	passOverFew(links, (*link).hasBandwidth)
	sortAwayFrom(s.cfg.Location, links)
	return links[:min(len(links), searchDepth)]
}

// heirs returns who should get this gateway's copy when it stops. The other holder is the last resort: with no third gateway, it at least has the bytes.
func (s *Store) heirs(seg *segment) []*link {
	links := s.ranked(seg.channel)
	if i := slices.IndexFunc(links, func(l *link) bool { return l.incarnation == seg.partner }); i >= 0 {
		sortAwayFrom(links[i].location, links)
	}
	return preferring(links, searchDepth, func(l *link) bool { return l.incarnation != seg.partner && seg.fitsAt(l) })
}

func (seg *segment) fitsAt(l *link) bool { return l.answering() && l.fill().spare() >= seg.cost() }

func (m fill) underHalf() bool { return m.used < m.limit/2 }
