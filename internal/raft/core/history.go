package core

import (
	"slices"

	"github.com/tombola-live/tombola/proof/canon"
)

// A History names one life of a cluster, from its creation or from a restore. Raft takes two entries of one term
// and index for equal, which holds only within a history. So nodes of different histories tell each other nothing else.
//
// Each node's folder is made alone, so the name cannot come from the command that makes it. Each folder gets a Token, and the name
// is the tokens of a majority of the first members. Any two such majorities share a token, and those of another life share none.
type History struct {
	// Origin stands for the backup and the first members of a restore, and is 0 for a new cluster.
	Origin uint64
	// Tokens is empty in an empty folder. Until the history is Named, it has the folder's own alone.
	Tokens []Token
	Named  bool
	// Newcomer says that the folder took the name before its node was a member. So its log is not empty for having been lost.
	Newcomer bool
}

// A Token is drawn at random when a folder is made.
type Token uint64

// Fields implements canon.Value.
func (t *Token) Fields(c *canon.Codec) { canon.U64(c, t) }

// Fields implements canon.Value.
func (h *History) Fields(c *canon.Codec) {
	canon.U64(c, &h.Origin)
	canon.List(c, &h.Tokens, MaxMembers)
	c.Bool(&h.Named)
	c.Bool(&h.Newcomer)
}

func (h History) sharesToken(other History) bool {
	return slices.ContainsFunc(h.Tokens, func(t Token) bool { return slices.Contains(other.Tokens, t) })
}

func (h History) is(other History) bool { return h.Named && other.Named && h.sharesToken(other) }

// historyOf gives all folders from before there were names the same one.
func historyOf(disk Contents) History {
	if len(disk.History.Tokens) == 0 && slices.ContainsFunc(disk.Groups, func(g Saved) bool { return g.Snapshot.Index > 0 }) {
		return History{Tokens: []Token{0}, Named: true}
	}
	return disk.History
}

// blank reports whether the node holds no entry, and so has nothing to lose by taking another history.
func (c *Core) blank() bool {
	return !slices.ContainsFunc(c.groups, func(g *group) bool { return g.log.last().Index > firstIndex })
}

// recognises reports whether a packet is of this node's history, which it may just have found.
func (c *Core) recognises(sender *peer, p *Packet) bool {
	if sender.history, sender.spoke = p.History, c.ticks; p.Hello != nil {
		sender.members, sender.blank = p.Hello.Wanted.Members, p.Hello.Blank
	}
	switch theirs := p.History; {
	case c.history.is(theirs):
		return true
	case theirs.Named && theirs.sharesToken(c.history), p.Hello != nil && c.mayAdopt(theirs, p.Hello):
		theirs.Newcomer = p.Hello != nil && !p.Hello.Wanted.has(c.id)
		c.adopt(theirs)
		return true
	}
	if c.nameHistory(); p.Ask {
		c.greet() // It may need that to adopt this history.
	}
	return c.history.is(p.History)
}

// nameHistory names the history once a majority of the first members have folders that are as new as this one.
// One empty folder does not count, since its token is gone.
func (c *Core) nameHistory() {
	h := c.history
	if h.Named || len(h.Tokens) == 0 {
		return
	}
	members, lost := c.wanted.Members, 0
	for _, m := range members {
		if p := c.meet(m.Name); p.blank && len(p.history.Tokens) == 0 {
			lost = 1
		} else if !p.history.Named && p.history.Origin == h.Origin {
			h.Tokens = slices.Concat(h.Tokens, p.history.Tokens)
		}
	}
	if h.Named = len(h.Tokens) > (len(members)-lost)/2; h.Named {
		c.adopt(h)
	}
}

// mayAdopt reports whether this node's log is a prefix of another history's, and most of its members that hold anything hold that one.
// A minority may be the nodes that a restore left out.
func (c *Core) mayAdopt(h History, hello *Hello) bool {
	if c.history.Named && (hello.Blank || !c.blank()) || !h.Named || !c.blank() && h.Origin != c.history.Origin {
		return false
	}
	lead := 0
	for _, m := range hello.Wanted.Members {
		switch p := c.meet(m.Name); {
		case m.Name == c.name && c.blank():
		case p.history.is(h):
			lead++
		case !p.blank:
			lead--
		}
	}
	return lead > 0 && c.vouchedFor(h)
}

// vouchedFor reports whether the other nodes of the network file, if it has any, hold this history more than another.
// After a restore on new machines, the old ones are still most of their own history's members, and still dial this node.
func (c *Core) vouchedFor(h History) bool {
	others, lead := 0, 0
	for _, name := range c.expected {
		if name == c.name {
			continue
		}
		others++
		if p := c.peers[idOf(name)]; p != nil && p.history.is(h) {
			lead++
		} else if p != nil && p.history.Named && !p.blank {
			lead--
		}
	}
	return c.told && (lead > 0 || others == 0)
}

func (c *Core) adopt(h History) {
	left := c.history.Named
	c.history, c.next.History = h, &h
	if left {
		c.wanted = c.groups[0].membership
		c.reincarnate(c.incarnation)
	}
}

// Strangers returns the nodes within reach that hold another history, or were made from another backup.
// The last node of a new cluster has yet to take the name of the others, which hold nothing.
func (c *Core) Strangers() (names []string) {
	for _, p := range c.peers {
		apart := p.history.Origin != c.history.Origin || (c.history.Named || !p.blank) && p.history.Named && !p.history.sharesToken(c.history)
		if apart && len(p.history.Tokens) > 0 && len(c.history.Tokens) > 0 && c.ticks-p.spoke < aliveTicks {
			names = append(names, p.name)
		}
	}
	slices.Sort(names)
	return names
}
