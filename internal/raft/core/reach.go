package core

// A leader that its peers reach and gateways do not would keep its groups, and serve nobody. So each node says
// how many gateways it is in touch with, and one with under half as many as another does not lead.

// unreachedTicks outlasts the age of the peers' counts, which fall later than a node's own when a gateway stops.
const unreachedTicks = 2 * helloTicks

// SetReach says how many gateways this node is in touch with.
func (c *Core) SetReach(gateways int) { c.reach = gateways }

// tooFew reports whether some member that could lead is in touch with over twice this many gateways.
func (c *Core) tooFew(reach int) bool {
	for _, m := range c.wanted.Members {
		p := c.peers[idOf(m.Name)]
		if m.Name == c.name && c.willing() && c.reach > 2*reach || p != nil && p.fit && c.alive(p) && p.reach > 2*reach {
			return true
		}
	}
	return false
}

func (c *Core) tickReach() {
	if c.unreached++; !c.tooFew(c.reach) {
		c.unreached = 0
	}
}
