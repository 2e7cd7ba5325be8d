package core

// A leader that is short of CPU falls silent for longer than an election takes, and is still working. To depose it has every gateway
// send its commands and watches again, which silences the next leader in turn. So a follower waits longer for a leader that has
// no CPU to spare and has lately missed ticks. It waits no longer for any other. See journal/bugs/ledger/full-leader-is-deposed.md.
const (
	starvedPercent = 90
	// Each tick that it has missed between two hellos earns patiencePerMissedTick, but for the first few.
	usuallyMissedTicks, patiencePerMissedTick = 4, 8
	// With mostPatienceTicks, an election still ends before gateways give up on the group.
	mostPatienceTicks = 60
)

// noteMissedTicks takes a hello, before peer.heard is moved on. Each that earns nothing takes one tick of patience away.
func (c *Core) noteMissedTicks(p *peer, hello *Hello) {
	earned := 0
	if counted := int(hello.Tick) - p.helloTick; p.informed && counted >= 0 { // Otherwise it has just started.
		earned = patiencePerMissedTick * (c.ticks - p.heard - counted - usuallyMissedTicks)
	}
	p.helloTick = int(hello.Tick)
	p.patience = min(max(p.patience-1, earned, 0), mostPatienceTicks)
}

// patienceWith returns how many more ticks than usual a leader may be silent.
func (c *Core) patienceWith(leader uint64) int {
	if p := c.peers[leader]; p != nil && p.busy >= starvedPercent {
		return p.patience
	}
	return 0
}
