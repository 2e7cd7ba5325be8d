package playlink

import (
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Restore is the ledger's last. Its epoch is 0 if there was none.
type Restore struct {
	playlist.Restored
	// Leaps says that the groups must leap past it. That is so since version 7.
	Leaps bool
}

// A restoreEpoch tells a ledger from the one that it replaced. It is unknown for a node that is starting, or of version 6.
type restoreEpoch struct {
	known bool
	epoch uint64
}

func (e *restoreEpoch) Fields(c *canon.Codec) {
	if c.More() {
		c.Bool(&e.known)
		canon.U64(c, &e.epoch)
	}
}

func (e restoreEpoch) differsFrom(other restoreEpoch) bool {
	return e.known && other.known && e.epoch != other.epoch
}

// Join binds the client to the ledger that its gateway has joined, since its copies and open commands are void in any other. It must come before any call.
func (c *Client) Join(epoch uint64) {
	// A publisher knows its broadcast only by number, and may hold one that a restore has forgotten. No ledger counts up to the next one's epoch.
	c.joined, c.LeastBroadcast = restoreEpoch{true, epoch}, epoch
}

// RestoreEpoch returns the one that was given to Join.
func (c *Client) RestoreEpoch() uint64 { return c.joined.epoch }

// proposingTerm is leadingTerm, once the node knows whether the group's next entry must make it leap.
func (s *Server) proposingTerm(id raft.GroupID) uint64 {
	// In a cell on nodes of its own, this node's catalog may still be of a life that the group has left.
	if r := s.restore.Load(); r == nil || r.Outlived && r.Epoch < s.groups[id-1].restoreEpoch.Load() {
		return 0
	}
	return leadingTerm(s.node.Status(id))
}

// owedLeap returns the restore that this replica has yet to leap past, if any.
func (g *hosted) owedLeap() playlist.Restored {
	if r := g.server.restore.Load(); r != nil && r.Leaps && g.restoreEpoch.Load() < r.Epoch {
		return r.Restored
	}
	return playlist.Restored{}
}

// mayBeShown is false while the replica may still have a backup's playlists.
func (g *hosted) mayBeShown() bool { return g.server.restore.Load() != nil && g.owedLeap().Epoch == 0 }

// RecentUsage gives each channel's newest hours, as far as this node has applied the logs.
func (s *Server) RecentUsage(each func(channel, account string, total playlist.Usage)) {
	for _, g := range s.groups {
		g.mu.Lock()
		histories := g.machine.Histories()
		g.mu.Unlock()
		for channel, history := range histories {
			for _, total := range history.Recent() {
				each(channel, history.Account, total)
			}
		}
	}
}

// WaitingNotices returns those of all groups that a restore could not make again.
func (s *Server) WaitingNotices() map[outbox.Notice]bool {
	all := map[outbox.Notice]bool{}
	for _, g := range s.groups {
		g.mu.Lock()
		waiting := g.machine.WaitingNotices()
		g.mu.Unlock()
		for _, n := range waiting {
			all[n] = true
		}
	}
	return all
}

// MachineOf returns that of a channel's group. It is only for a server without a node, as in a restore.
func (s *Server) MachineOf(channel string) *playlist.Machine {
	return s.groups[groupOf(channel, len(s.groups))].machine
}
