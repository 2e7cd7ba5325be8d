package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tombola-live/tombola/proof/canon"
)

// A recovery follows every start, since an old disk looks like a good one from inside.
//
// The node is silent until enough peers have answered that every majority it was ever part
// of has a voice among them. It then takes their highest term, and never votes in that term
// or an earlier one. Until its log is level with theirs, it votes only for one that is.
type recovery struct {
	answers map[uint64]Answer
	// membership is the newest that the node or an answer has shown.
	membership Membership
	// informed is set once enough have answered. No log behind floor is sure to hold all that was committed.
	informed bool
	floor    EntryID
	level    bool
}

// An Answer tells a recovering node how far a peer has come in one group.
type Answer struct {
	Term       uint64
	Last       EntryID
	Membership Membership
}

// Fields implements canon.Value.
func (a *Answer) Fields(c *canon.Codec) {
	canon.U64(c, &a.Term)
	canon.U64(c, &a.Last.Term)
	canon.U64(c, &a.Last.Index)
	a.Membership.Fields(c)
}

// Recovered reports whether the node has caught up in all groups. Until then, no other node's disk may be lost.
func (c *Core) Recovered() bool {
	return !slices.ContainsFunc(c.groups, func(g *group) bool { return g.recovery != nil })
}

func (c *Core) informed() bool {
	return !slices.ContainsFunc(c.groups, func(g *group) bool { return g.recovery != nil && !g.recovery.informed })
}

// Unanswered returns the members that have shown no log, while the node needs more answers.
func (c *Core) Unanswered() (names []string) {
	for _, g := range c.groups {
		if r := g.recovery; r != nil && !r.informed {
			for _, m := range r.membership.Members {
				if r.answers[idOf(m.Name)].Last.Index == 0 && m.Name != c.name && !slices.Contains(names, m.Name) {
					names = append(names, m.Name)
				}
			}
		}
	}
	return names
}

// answer waits until the asker's incarnation is on disk. A node answers even while it recovers
// itself: if its own disk is the bad one, the asker's is good and needs nothing from it.
func (c *Core) answer(to string) {
	asker := c.known.of(idOf(to))
	answers := make([]Answer, len(c.groups))
	for i, g := range c.groups {
		answers[i] = Answer{Term: g.state.Term, Last: g.log.last(), Membership: g.committedMembership()}
	}
	c.whenDurable(func() {
		if c.known.of(idOf(to)) == asker {
			c.packetTo(to).Answers = answers
		}
	})
}

func (g *group) answered(from uint64, a Answer) {
	if g.recovery != nil {
		g.recovery.answers[from] = a
		g.weigh()
	}
}

func (g *group) weigh() {
	r := g.recovery
	r.membership = g.committedMembership()
	term := g.state.Term
	for _, a := range r.answers {
		if term = max(term, a.Term); a.Membership.Index > r.membership.Index {
			r.membership = a.Membership
		}
	}
	var lasts []EntryID
	size, others, stocked := len(r.membership.Members), 0, 0
	for _, m := range r.membership.Members {
		if m.Name != g.core.name {
			others++
			if a, ok := r.answers[idOf(m.Name)]; ok {
				lasts = append(lasts, a.Last)
				stocked += int(min(a.Last.Index, 1))
			}
		}
	}
	// Of an even membership this is one more than it needs, which covers the memberships before and after it.
	needed := min(others, size/2+1)
	if size == 0 || len(lasts) < needed {
		return
	}
	// Two lost disks are more than the rule can make up for, so one empty disk does not vouch for another.
	if g.log.last().Index == 0 && stocked < min(others, (size+1)/2) {
		return
	}
	// Any set of that size will do. The lowest keeps a dead node's uncommitted tail from blocking elections.
	var floor EntryID
	if slices.SortFunc(lasts, EntryID.compare); needed > 0 {
		floor = lasts[needed-1]
	}
	if !r.informed {
		r.informed, r.floor, g.fence = true, floor, term
		g.follow(term)
	} else if floor.compare(r.floor) < 0 {
		r.floor = floor
	}
}

// admits reports whether Raft may see a message.
func (g *group) admits(m *pb.Message) bool {
	r := g.recovery
	if r != nil && !r.informed {
		return false
	}
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		behind := r != nil && (EntryID{m.GetLogTerm(), m.GetIndex()}).compare(r.floor) < 0
		// Raft itself refuses a pre-vote for a past term, and tells the asker the present one.
		return !behind && (m.GetTerm() > g.fence || m.GetType() == pb.MsgPreVote)
	case pb.MsgTimeoutNow:
		return g.mayStand()
	}
	return true
}

func (g *group) checkCaughtUp() {
	r := g.recovery
	if r == nil || !r.informed || r.level || g.log.last().compare(r.floor) < 0 {
		return
	}
	r.level = true
	g.core.whenDurable(func() {
		if g.recovery != r {
			return
		}
		g.recovery = nil
		if g.leader == 0 && len(g.membership.Members) > 0 && g.membership.Members[0].Name == g.core.name {
			g.quiet, g.timeout = 0, eagerTicks
		}
	})
}
