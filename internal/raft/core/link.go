package core

import "time"

// A leader whose link is full is still heard, so no follower stands, but every commit waits in that link's queue.
// It times one round of heartbeats after another. A large command holds up a round or two, and a standing queue holds up all.
const (
	// The link is full once slowRounds in a row, over at least fullTicks, have each taken slowRoundTicks.
	slowRoundTicks = 20
	slowRounds     = 3
	fullTicks      = 200
	// A follower's link is idle, and shows nothing. So a node is passed over for a time, which grows if it is found full again.
	firstCongestion = int(5 * time.Minute / TickInterval)
	lastCongestion  = int(24 * time.Hour / TickInterval)
	congestionGrows = 4
)

// A probe is a round of confirming that no request waits for.
type probe struct {
	// round is 0 between probes.
	round uint64
	began int
	// slow counts the slow ones in a row, of which the first began at since.
	slow, since int
}

// A congestion is in ticks. The link was last seen to be full at seen.
type congestion struct{ seen, lasts int }

func (c *Core) congested() bool { return c.ticks < c.congestion.seen+c.congestion.lasts }

func (c *Core) linkIsFull() bool { return c.congested() && c.ticks-c.congestion.seen < fullTicks }

func (c *Core) noteFullLink() {
	known := c.congested()
	if c.congestion.seen = c.ticks; !known {
		c.congestion.lasts = min(max(congestionGrows*c.congestion.lasts, firstCongestion), lastCongestion)
		c.greet() // Or the next leader would hand the groups back.
	}
}

func (g *group) tickProbe() {
	l, now := g.lead, g.core.ticks
	p := &l.probe
	switch age := now - p.began; {
	case len(l.confirming) > 0 && l.confirming[0].index <= p.round:
		if age == slowRoundTicks {
			if p.slow++; p.slow == 1 {
				p.since = p.began
			}
		}
		if age >= slowRoundTicks && p.slow >= slowRounds && now-p.since >= fullTicks {
			g.core.noteFullLink()
		}
	case p.round != 0:
		if p.round = 0; age <= slowRoundTicks {
			p.slow = 0
		}
	case age >= helloTicks && g.leading() && l.load.ticks%heartbeatTicks == 0: // It shares a heartbeat's packet.
		g.confirm()
		p.round, p.began = l.reads, now
	}
}

// shouldStepDown is for a transfer that has failed, as one does over a full link. The others must be able to commit without this node.
func (g *group) shouldStepDown() bool {
	c, others := g.core, 0
	for _, m := range g.membership.Members {
		if p := c.peers[idOf(m.Name)]; m.Name != c.name && p != nil && c.alive(p) {
			others++
		}
	}
	return c.linkIsFull() && !c.peers[g.lead.transferee].passedOver && 2*others > len(g.membership.Members)
}
