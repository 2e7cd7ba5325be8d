package core

// A peer that falls silent for about as long as an election takes, and then speaks again, was only short of
// CPU or packets. Electing another leader would add to that load. So after such a lapse a node is wary
// for waryTicks: its groups' time runs waryFactor times slower, and with it their elections.
const (
	waryFactor = 3
	waryTicks  = 1200
	// A longer silence would have needed an election anyway.
	longestLapse = waryFactor * (electionTicks + electionSpreadTicks)
	// never is the tick of a peer that has not spoken since it last started.
	never = -longestLapse - 1
)

func (c *Core) hear(p *peer) {
	if silence := c.ticks - p.spoke; silence >= leaseTicks && silence <= longestLapse {
		c.waryUntil = c.ticks + waryTicks
	}
	p.spoke = c.ticks
}

// Wary reports whether the node is slow to start an election, because a live peer has lately seemed dead.
func (c *Core) Wary() bool { return c.ticks < c.waryUntil && !c.retiring }

func (c *Core) tickGroups() {
	if c.Wary() && c.ticks%waryFactor != 0 {
		return
	}
	c.groupTicks++
	for _, g := range c.groups {
		g.tick()
	}
}
