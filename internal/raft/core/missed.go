package core

import (
	"math"
	"time"
)

// A leader also deals with the nodes of other clusters. So each node says how many of those it cannot reach, and one that misses more
// than another does not lead. A node that is dead is missed by all alike, and moves nothing.

// missesMoreTicks outlasts the time by which one node may notice a death, or a return, before another.
const missesMoreTicks = 5 * int(time.Second/TickInterval)

// SetMissed says how many nodes of other clusters this one cannot reach.
func (c *Core) SetMissed(nodes int) { c.missed = min(nodes, math.MaxUint8) }

// missesMore reports whether some member that could lead misses fewer nodes than this.
func (c *Core) missesMore(missed int) bool {
	for _, m := range c.wanted.Members {
		p := c.peers[idOf(m.Name)]
		if m.Name == c.name && c.willing() && c.missed < missed || p != nil && p.fit && c.alive(p) && p.missed < missed {
			return true
		}
	}
	return false
}

func (c *Core) tickMissed() {
	if c.missingMore++; !c.missesMore(c.missed) {
		c.missingMore = 0
	}
}

func (c *Core) isCutOff() bool { return c.missingMore >= missesMoreTicks }
