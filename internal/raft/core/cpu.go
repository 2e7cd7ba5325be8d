package core

import "slices"

// Bytes of log are only a guess at a leader's work, which also depends on its gateways, their viewers and the machine.
// So a node that is short of CPU, while another has plenty, takes the rate of its busiest group for more than it can lead, and
// lowers its spread rate below that. Groups then move and return by the usual rule. See journal/decisions/ledger/spread-by-cpu.md.

const (
	// A node is full from fullPercent of its CPU. It lowers its rate each time that it has been so for fullCPUTicks.
	fullPercent  = 70
	fullCPUTicks = 2 * loadTicks
	// It goes back to the rate that was set once, for roomyTicks, one node could have done the work of all.
	roomyTicks = 30 * loadTicks
)

type cpuUse struct {
	busy int
	// full and roomy count the ticks in a row.
	full, roomy int
	// learnedRate is 0 until the node has been full.
	learnedRate int
}

// SetBusy says what percentage of the node's CPU is in use, by its own process or by others.
func (c *Core) SetBusy(percent int) { c.cpu.busy = min(max(percent, 0), 100) }

// QuorumBusy returns the percentage for the busiest node that a commit must wait for: this one, or a follower of the least busy majority.
func (c *Core) QuorumBusy() int {
	var followers []int
	for _, m := range c.wanted.Members {
		if p := c.peers[idOf(m.Name)]; p != nil && m.Name != c.name && c.alive(p) {
			followers = append(followers, p.busy)
		}
	}
	slices.Sort(followers)
	return slices.Max(append(followers[:min(len(c.wanted.Members)/2, len(followers))], c.cpu.busy))
}

func (c *Core) ownSpreadRate() int {
	if c.cpu.learnedRate == 0 || c.keepsSpreadRate {
		return c.spreadRate
	}
	return min(c.spreadRate, c.cpu.learnedRate)
}

func (c *Core) tickCPU() {
	u := &c.cpu
	if u.roomy++; c.totalBusy() >= fullPercent {
		u.roomy = 0
	} else if u.roomy >= roomyTicks {
		u.learnedRate = 0
	}
	if u.full++; u.busy < fullPercent {
		u.full = 0
	} else if u.full%fullCPUTicks == 0 {
		if rate := c.busiestMovableRate(); rate > 0 {
			u.learnedRate = max(rate*3/4, 1)
		}
	}
}

func (c *Core) totalBusy() int {
	total := c.cpu.busy
	for _, m := range c.wanted.Members {
		if p := c.peers[idOf(m.Name)]; p != nil && c.alive(p) {
			total += p.busy
		}
	}
	return total
}

// busiestMovableRate is the highest among the groups that this node leads, and whose own nodes are much less busy.
// Nodes that share their cores all look alike, and to spread would only add to their work.
func (c *Core) busiestMovableRate() (rate int) {
	for _, g := range c.groups {
		if g.lead == nil {
			continue
		}
		members := g.ranked()
		if p := c.peers[idOf(members[g.ownPlace(members)].Name)]; p != nil && p.fit && c.alive(p) && 3*p.busy < 2*c.cpu.busy {
			rate = max(rate, g.lead.load.rate)
		}
	}
	return rate
}
