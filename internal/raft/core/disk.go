package core

import "time"

// Every commit waits for the leader's own write. So a node whose writes take several times as long as a peer's
// does not lead. It is a comparison and not a limit, since where every disk is slow a move would gain nothing.
const (
	// A write is slow from slowTicks, and a peer's are much faster if the longest of late took under 1/fasterBy of it.
	slowTicks = 6
	fasterBy  = 4
	// A node lags once it has been outrun for lagTicks more than not, and until that has worn off, in at most maxOutrun.
	// That outlasts one long write, and the age of the peers' figures when all disks slow down at once.
	lagTicks  = 40
	maxOutrun = 200
	// The longest write of late fades by 1/fadeTicks at each tick.
	fadeTicks = 80
)

// A diskSpeed is in ticks.
type diskSpeed struct {
	began, last int
	// other is the age of a write to the node's other disk, once that has stalled.
	other   int
	longest float64
	outrun  int
	lagging bool
}

// writeTicks is how long the last write took, or the present one if that is longer.
func (c *Core) writeTicks() int { return max(c.disk.last, c.presentWrite(), c.disk.other) }

func (c *Core) presentWrite() int {
	if c.writing == nil {
		return 0
	}
	return c.ticks - c.disk.began
}

func (c *Core) stalled() bool { return max(c.presentWrite(), c.disk.other) >= stallTicks }

// SetOtherWrite says for how long a write to another of the node's disks has been out. No commit waits for that,
// so it counts only as a stall, and the node still leads if no peer is better off.
func (c *Core) SetOtherWrite(waited time.Duration) {
	if c.disk.other = int(waited / TickInterval); c.disk.other < stallTicks {
		c.disk.other = 0
	}
}

// fastestPeer returns the least writeTicks of the peers that could lead in this node's place, if there are any.
func (c *Core) fastestPeer() (ticks int, found bool) {
	for _, m := range c.wanted.Members {
		if p := c.peers[idOf(m.Name)]; p != nil && p.fit && c.alive(p) && 2*p.reach >= c.reach && (!found || p.writeTicks < ticks) {
			ticks, found = p.writeTicks, true
		}
	}
	return ticks, found
}

func muchSlower(ticks, than int) bool { return ticks >= slowTicks && ticks > fasterBy*than }

// outrun reports whether a peer is about to lag, so that it should not be handed a group.
func (c *Core) outrun(p *peer) bool {
	fastest, found := c.fastestPeer()
	return found && muchSlower(p.writeTicks, fastest)
}

func (c *Core) tickDisk() {
	d, own := &c.disk, c.writeTicks()
	d.longest = max(float64(own), d.longest-d.longest/fadeTicks)
	switch fastest, found := c.fastestPeer(); {
	case !found:
		d.outrun = 0
	case muchSlower(own, fastest):
		d.outrun = min(d.outrun+1, maxOutrun)
	default:
		d.outrun = max(d.outrun-1, 0)
	}
	d.lagging = d.outrun >= lagTicks || d.lagging && d.outrun > 0
}
