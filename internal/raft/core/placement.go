package core

import (
	"slices"
	"time"
)

// One node leads all groups, since one packet and one sync then commit for all of them. It is the first member that can,
// so the order of the members says in which site the leader is. Only a group that is busy enough to be worth a node moves to its own.
const loadTicks = 80

// What a leader writes in its first takeoverTicks is not load: its machine's opening entry, and the commands that clients send again.
// If it counted, each move would be the reason for the next.
const takeoverTicks = 20

// A load is how much log a leader has written lately.
type load struct {
	// ticks counts from the election, and bytes from the last measurement.
	ticks, bytes int
	// rate is the bytes a second of the last whole loadTicks, if measured.
	rate     int
	measured bool
}

func (l *load) tick() {
	l.ticks++
	switch counted := l.ticks - takeoverTicks; {
	case counted <= 0:
		l.bytes = 0
	case counted%loadTicks == 0:
		l.rate, l.measured = l.bytes/int(loadTicks*TickInterval/time.Second), true
		l.bytes = 0
	}
}

// candidates returns the members in the order in which they should lead the group, as its leader sees it.
func (g *group) candidates() []Member {
	members, load := g.ranked(), g.lead.load
	if g.lead.passedTo && !load.measured {
		// The last leader knew more of the load. To hand the group straight on would bring it back.
		self := max(slices.IndexFunc(members, func(m Member) bool { return m.Name == g.core.name }), 0)
		return slices.Concat(members[self:self+1], members[:self], members[self+1:])
	}
	own := g.ownPlace(members)
	limit := g.core.leastSpreadRate()
	busy, ifBusy := load.rate >= limit, slices.Concat(members[own:], members[:own])
	// A node that stands in for the group's own holds on to it as that would.
	if members[own].Name == g.core.name || g.firstReady(ifBusy) == 0 {
		busy = load.rate >= limit/2
	}
	if !busy {
		return members
	}
	return ifBusy
}

// ownPlace returns which of the ranked members leads the group when it is busy.
func (g *group) ownPlace(members []Member) int { return int(g.id) % len(members) }

// leastSpreadRate is the lowest of all members', so that unlike machines do not pass a group back and forth.
// One that has failed still counts, or its failure would bring all groups back to one node.
func (c *Core) leastSpreadRate() int {
	least := c.ownSpreadRate()
	for _, m := range c.wanted.Members {
		if p := c.peers[idOf(m.Name)]; p != nil {
			least = min(least, p.spreadRate)
		}
	}
	return least
}

// isHeir reports whether this node is the first live member besides the leader. It stands before the others, so all groups elect the same one.
func (g *group) isHeir() bool {
	for _, m := range g.ranked() {
		if m.Name == g.core.name {
			return true
		}
		if id := idOf(m.Name); id != g.leader && g.core.alive(g.core.meet(m.Name)) {
			return false
		}
	}
	return false
}

// turn returns how many members stand for election before this one. No two share a turn, so a vote that has split does not split again.
// The order moves on with each term, or a member whose disk is too slow to win would stand first for ever.
func (g *group) turn() int {
	members := g.ranked()
	place := slices.IndexFunc(members, func(m Member) bool { return m.Name == g.core.name })
	if place < 0 {
		return 0
	}
	return int((uint64(place) + g.state.Term) % uint64(len(members)))
}
