package core

import "time"

// A leader that freezes, or waits for its CPU, holds up every channel. So a node whose ticks come late is passed over for a while,
// like one whose link was full. Where all are late nothing moves. See journal/decisions/ledger/frozen-leaders.md.
const (
	// Each tick may be late by tickLeeway. The rest adds up, and wears off at the same rate. From frozenFrom it counts as a freeze.
	tickLeeway = 10 * time.Millisecond
	frozenFrom = 90 * time.Millisecond
	// Each freeze adds freezeTicks to the time for which the node is passed over, up to mostFreezeTicks.
	freezeTicks     = int(5 * time.Second / TickInterval)
	mostFreezeTicks = int(30 * time.Second / TickInterval)
	// A leader first waits hearPeersTicks, in which peers that froze with it say so.
	hearPeersTicks = 2
)

type freezes struct {
	lost time.Duration
	// The node is passed over from the tick began to until. lasts is what its last freeze earned, at the tick last.
	began, until, last, lasts int
}

// TickIsLate says how much more than a TickInterval has passed since the last Tick. A driver calls it before each.
func (c *Core) TickIsLate(by time.Duration) {
	f := &c.freezes
	if f.lost = max(f.lost+by-tickLeeway, 0); f.lost < frozenFrom {
		return
	}
	if c.ticks-f.last > mostFreezeTicks {
		f.lasts = 0
	}
	known := c.froze()
	f.lost, f.last, f.lasts = 0, c.ticks, min(f.lasts+freezeTicks, mostFreezeTicks)
	if f.until = c.ticks + f.lasts; !known {
		f.began = c.ticks
		c.greet()
	}
}

func (c *Core) froze() bool { return c.ticks < c.freezes.until }

// yieldsForFreeze ends before froze does, so that a leader does not hand over to a peer that is cleared a moment sooner.
func (c *Core) yieldsForFreeze() bool {
	return c.ticks >= c.freezes.began+hearPeersTicks && c.ticks < c.freezes.until-2*helloTicks
}

// PassedOver says why this node leads only if no other is better off, or returns "".
func (c *Core) PassedOver() string {
	switch {
	case c.disk.lagging:
		return "its disk is slow"
	case c.isCutOff():
		return "it cannot reach nodes of the ledger or of a cell that its peers can"
	case c.congested():
		return "its link was full"
	case c.froze():
		return "it froze, or is short of CPU"
	}
	return ""
}
