package raft

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/transport"
)

// silentAfter is three pings.
const silentAfter = 3 * pingInterval

// SilentMembers returns the addresses of the other members from which nothing has come lately.
func (n *Node) SilentMembers() (addresses []string) {
	members := n.Members()
	n.links.mu.Lock()
	defer n.links.mu.Unlock()
	for _, m := range members {
		heard := slices.ContainsFunc(n.links.open[m.Name], func(c *transport.Conn) bool { return time.Since(c.Heard()) < silentAfter })
		if m.Name != n.name && !heard {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}
