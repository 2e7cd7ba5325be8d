package core

import "slices"

// A ledger's only member can add others by itself. So if its disk says that it is alone, no member can tell it otherwise.
// It asks every node of its network file, and waits aloneTicks for any other, since the file may be as old as the disk.
const aloneTicks = 20

// Expect names the other nodes of the network file. One that has not been reached goes by its address.
func (c *Core) Expect(names []string) {
	c.expected, c.told = names, true
}

func (c *Core) aloneIn(m Membership) bool { return len(m.Members) == 1 && m.has(c.id) }

// unheard returns the nodes that a lone member still waits for.
func (g *group) unheard() (names []string) {
	c := g.core
	names = slices.Clone(c.expected)
	for _, m := range c.wanted.Members {
		names = append(names, m.Name)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		_, answered := g.recovery.answers[idOf(name)]
		return answered || name == c.name
	})
}

func (g *group) heardAll() bool {
	return g.core.told && g.core.ticks >= aloneTicks && len(g.unheard()) == 0
}

// compare takes a peer's word of group 0's newest committed members.
func (c *Core) compare(theirs Membership) {
	money := c.groups[0]
	if c.aloneIn(money.committedMembership()) && theirs.Version > money.newestMembership().Version {
		c.outgrown = true
	}
}

// Outgrown reports that the disk is from when this node was alone, and that the ledger has had other members since. The node may have
// decided things by itself on this disk, under terms that the others have used too. It must stop, and start again on an empty disk.
func (c *Core) Outgrown() bool { return c.outgrown }
