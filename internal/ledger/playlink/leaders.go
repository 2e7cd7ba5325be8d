package playlink

import (
	"sync/atomic"
	"time"
)

// This file tells a group that is slow from one that is gone. A node's heartbeats wait behind no call, so while they say that it leads,
// a late answer is in its queue, and to ask anybody else would only add to the ledger's work. See journal/decisions/ledger/slow-is-not-dead.md.

// leadsFor is how long a heartbeat's word holds.
const leadsFor = longestFollowerBeat + leastPatience

// leadsMoney is false on a leader whose disk has hung.
func (s *Server) leadsMoney() bool {
	const moneyGroup = 0
	status := s.node.Status(moneyGroup)
	return s.hasMoneyGroup && leadingTerm(status) != 0 && !status.Stalled
}

// A claim has when a node last said that it leads a group, unless it has since said that it does not.
type claim struct{ at atomic.Pointer[time.Time] }

func (c *claim) hear(leads bool) {
	if leads {
		c.at.Store(new(time.Now()))
	} else {
		c.at.Store(nil)
	}
}

func (c *claim) holds() bool {
	at := c.at.Load()
	return at != nil && time.Since(*at) < leadsFor
}

// MoneyLeader returns the address of the node that is heard to lead the money group, or "".
// A node before version 9 does not say, and neither do the nodes of another cell than the money group's.
func (c *Client) MoneyLeader() string {
	return c.claimant(func(l *link) *claim { return &l.leadsMoney })
}

// CellLeader is MoneyLeader, for the group that has the cell's own state.
func (c *Client) CellLeader() string {
	return c.claimant(func(l *link) *claim { return &l.leadsCell })
}

func (c *Client) claimant(claimOf func(*link) *claim) (address string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for at, l := range c.links {
		if l.keepaliveSender == nil || !claimOf(l).holds() {
			continue
		} else if address != "" {
			return "" // One of the two has been replaced.
		}
		address = at
	}
	return address
}
