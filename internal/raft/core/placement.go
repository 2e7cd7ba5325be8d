package core

import "slices"

// One node leads all groups, since one packet and one sync then commit for all of them. It is the first member that can,
// so the order of the members says in which site the leader is. Only a group that is busy enough to be worth a node moves to its own.
const (
	loadTicks = 200
	// A group is busy above busyBytes of log in loadTicks, and until it has fallen to half of that.
	busyBytes = 10 << 20
)

// A load is how much log a leader has written lately.
type load struct {
	ticks, bytes int
	// last is the bytes of the last whole loadTicks, if measured.
	last     int
	measured bool
}

func (l *load) tick() {
	if l.ticks++; l.ticks == loadTicks {
		*l = load{last: l.bytes, measured: true}
	}
}

// candidates returns the members in the order in which they should lead the group, as its leader sees it.
func (g *group) candidates() []Member {
	members, load := g.membership.Members, g.lead.load
	own := int(g.id) % len(members)
	busy := load.last > busyBytes
	if members[own].Name == g.core.name {
		busy = load.last > busyBytes/2 || g.lead.passedTo && !load.measured
	}
	if !busy {
		return members
	}
	return slices.Concat(members[own:], members[:own])
}

// isHeir reports whether this node is the first live member besides the leader. It stands before the others, so all groups elect the same one.
func (g *group) isHeir() bool {
	for _, m := range g.membership.Members {
		if m.Name == g.core.name {
			return true
		}
		if id := idOf(m.Name); id != g.leader && g.core.alive(g.core.meet(m.Name)) {
			return false
		}
	}
	return false
}
