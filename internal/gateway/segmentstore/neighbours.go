package segmentstore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/zones"
)

// A gateway has a link to every other, since any may hold what a viewer asks for. But it leaves its copies with a few, its neighbours,
// so that what it spends on choosing and watching them does not grow with the network. See journal/decisions/gateways/neighbours.md.

const (
	// With fewer, each peer that stutters has more of the copies sent twice. A gateway that dies leaves its repairs to twice as many others.
	neighbourCount = 12
	// Distances settle within chooseEvery of a link's start.
	chooseEvery = time.Second
)

// A neighbourhood never changes.
type neighbourhood struct {
	// takers are the best places for copies. standIns are for when the takers' zone falls silent.
	takers, standIns []*link
	// all has both.
	all []*link
	// callers are the connections on which other gateways have most lately sent anything, as those do whose neighbour this one is.
	callers  []*transport.Conn
	chosenAt time.Time
	// linkChanges is the store's count when it was chosen.
	linkChanges uint64
}

func (s *Store) neighbours() *neighbourhood {
	changes := s.linkChanges.Load()
	if n := s.neighbourhood.Load(); n != nil && n.linkChanges == changes && time.Since(n.chosenAt) < chooseEvery {
		return n
	}
	links := s.inRingOrder(s.links())
	preferring(links, len(links), nearAmong(links))
	sortAwayFrom(s.cfg.Location, links)
	n := &neighbourhood{takers: slices.Clone(links[:min(len(links), neighbourCount)]), chosenAt: time.Now(), linkChanges: changes}
	for _, l := range zonesInTurn(links)[:min(len(links), searchDepth)] {
		if !slices.Contains(n.takers, l) {
			n.standIns = append(n.standIns, l)
		}
	}
	n.all, n.callers = slices.Concat(n.takers, n.standIns), s.latestCallers()
	s.neighbourhood.Store(n)
	return n
}

func (s *Store) latestCallers() (conns []*transport.Conn) {
	for conn := range s.served.Range {
		conns = append(conns, conn.(*transport.Conn))
	}
	slices.SortFunc(conns, func(a, b *transport.Conn) int { return b.Heard().Compare(a.Heard()) })
	return conns[:min(len(conns), neighbourCount)]
}

// inRingOrder sorts links by how far they follow this gateway on a ring. Each zone's gateways are spaced evenly around it, so
// every gateway is the neighbour of about as many others. Chosen by hash, some would have twice their share of the copies.
func (s *Store) inRingOrder(links []*link) []*link {
	self := rendezvous.NodeOf(s.cfg.Self)
	byZone := map[zones.Location][]rendezvous.Node{s.cfg.Location: {self}}
	for _, l := range links {
		byZone[l.location] = append(byZone[l.location], l.node)
	}
	// A place wraps around, as the ring does.
	places := make(map[rendezvous.Node]uint64, len(links)+1)
	for _, nodes := range byZone {
		slices.Sort(nodes)
		for i, node := range nodes {
			places[node] = uint64(nodes[0]) + uint64(i)*(math.MaxUint64/uint64(len(nodes)))
		}
	}
	slices.SortFunc(links, func(a, b *link) int { return cmp.Compare(places[a.node]-places[self], places[b.node]-places[self]) })
	return links
}

// candidates returns the links among which a new segment's copy is placed, in the channel's order. Those are the neighbours, and the
// gateways that have a use for this segment. While most of the neighbours cannot take it, they are all links.
func (s *Store) candidates(seg *segment, partner incarnation, reader string) []*link {
	n, able := s.neighbours(), 0
	for _, l := range n.takers {
		if seg.fitsAt(l) && l.hasBandwidth() {
			able++
		}
	}
	if 2*able <= len(n.takers) {
		return s.ranked(seg.channel)
	}
	links := slices.Clone(n.all)
	sortFor(seg.channel, links[:len(n.takers)])
	for _, p := range s.others() {
		if l := p.link.Load(); l != nil && (l.incarnation == partner || l.name == reader) && !l.closed.Load() && !slices.Contains(links, l) {
			links = append(links, l)
		}
	}
	return links
}
