package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tombola-live/tombola/proof/canon"
)

// An Incarnation numbers one start of a node: a count above, and chance below.
//
// Asking peers finds the promises that have been counted into a majority. One that has not
// can still be waiting at a leader or a candidate that nobody could ask. Every packet therefore
// carries all known incarnations. A majority needs a node that was asked, whose packet makes
// the counter drop the old promise before it counts the new one.
type Incarnation struct{ Node, Number uint64 }

// Fields implements canon.Value.
func (i *Incarnation) Fields(c *canon.Codec) {
	canon.U64(c, &i.Node)
	canon.U64(c, &i.Number)
}

// Incarnations has an item for each ledger node that ever ran. It is never changed in place.
type Incarnations []Incarnation

// Fields implements canon.Value.
func (k *Incarnations) Fields(c *canon.Codec) { canon.List(c, (*[]Incarnation)(k), maxListed) }

func (k Incarnations) of(node uint64) uint64 {
	for _, i := range k {
		if i.Node == node {
			return i.Number
		}
	}
	return 0
}

func (c *Core) note(i Incarnation) {
	others := slices.DeleteFunc(slices.Clone(c.known), func(old Incarnation) bool { return old.Node == i.Node })
	c.known = slices.Concat(others, Incarnations{i})
	c.next.Known = c.known
}

func (c *Core) learn(known Incarnations) {
	for _, i := range known {
		switch {
		case i.Number <= c.known.of(i.Node):
		case i.Node == c.id:
			c.reincarnate(i.Number)
		default:
			c.note(i)
			c.forget(i.Node)
		}
	}
}

// reincarnate begins recovery under a number above one that has been used.
func (c *Core) reincarnate(used uint64) {
	c.incarnation = (used>>32+1)<<32 | uint64(c.rand.Uint32())
	c.note(Incarnation{c.id, c.incarnation})
	c.packetTo("").Ask = true
	for _, g := range c.groups {
		if g.role != raft.StateFollower {
			g.follow(g.state.Term + 1)
		}
		g.recovery = &recovery{answers: map[uint64]Answer{}}
		g.weigh()
	}
}

// forget drops what an earlier start of a node promised, and all that was meant for it.
func (c *Core) forget(node uint64) {
	if p := c.peers[node]; p != nil {
		p.informed, p.fit = false, false
		c.out.Packets = slices.DeleteFunc(c.out.Packets, func(packet *Packet) bool { return packet.To == p.name })
	}
	for _, b := range []*batch{c.writing, c.next} {
		if b != nil {
			b.held = slices.DeleteFunc(b.held, func(h held) bool { return h.message.GetTo() == node })
		}
	}
	for _, g := range c.groups {
		switch {
		case !g.membership.has(node) && g.role == raft.StateLeader && g.progressOf(node).IsLearner:
			g.setLearner("")
		case !g.membership.has(node):
		case g.role == raft.StateCandidate:
			g.follow(g.state.Term + 1)
		case g.role == raft.StateLeader:
			g.resetProgress(node)
		}
	}
}

// resetProgress makes the leader forget what a follower acknowledged. Raft does so only for a member
// that leaves and joins. A stand-in that acknowledges nothing keeps the majority from shrinking meanwhile.
func (g *group) resetProgress(node uint64) {
	g.reconfigure(pb.ConfChangeAddNode, nobody)
	g.reconfigure(pb.ConfChangeRemoveNode, node)
	g.reconfigure(pb.ConfChangeAddNode, node)
	g.reconfigure(pb.ConfChangeRemoveNode, nobody)
	g.drain()
}
