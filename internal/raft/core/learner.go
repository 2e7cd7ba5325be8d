package core

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A member counts towards every majority from the moment that it is added, but acknowledges nothing until it has copied the ledger.
// So it first copies as a learner. A learner is in no majority, and so nobody need agree that there is one: no entry records it.
// Group 0's leader names it in its hellos, and each group's leader sends it the log meanwhile. See journal/decisions/ledger/learners.md.

const (
	// learnerTicks is how long a node stays a learner after staff last asked for it.
	learnerTicks = int(time.Minute / TickInterval)
	// It has caught up once it has got, within lapTicks, to where this node was before that.
	lapTicks = 4 * helloTicks
)

type learner struct {
	Member
	// until is a tick. own says that this node was asked for it, and did not only hear of it.
	until int
	own   bool
	// goals has what each group had applied here when the present lap began, and committed what the learner last said that it has.
	goals, committed []EntryID
	lapBegan         int
}

// Teach has a node copy the ledger with no vote, and reports whether it has caught up, so that AddMember stops nothing.
// Call it on group 0's leader until then. It refuses what AddMember would.
func (c *Core) Teach(m Member) (caughtUp bool, err error) {
	g, l := c.groups[0], &c.learner
	if !g.leading() {
		return false, g.notLeader()
	}
	if g.membership.has(idOf(m.Name)) {
		return true, nil
	}
	if err := g.vet(m, true, g.membership.with(m, true)); err != nil {
		return false, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	if l.Member != m || !l.own {
		*l = learner{Member: m, own: true, goals: c.applied(), lapBegan: c.ticks}
	}
	l.until = c.ticks + learnerTicks
	if !l.hasReachedGoals() || !c.meet(m.Name).fit {
		return false, nil
	}
	if c.ticks-l.lapBegan <= lapTicks {
		return true, nil
	}
	l.goals, l.committed, l.lapBegan = c.applied(), nil, c.ticks
	return false, nil
}

func (l *learner) hasReachedGoals() bool {
	for i, goal := range l.goals {
		if i >= len(l.committed) || l.committed[i].Index < goal.Index {
			return false
		}
	}
	return true
}

// applied returns the last entry that each group has applied.
func (c *Core) applied() []EntryID {
	all := make([]EntryID, len(c.groups))
	for i, g := range c.groups {
		all[i] = g.applied
	}
	return all
}

// ownLearner returns the one that this node names in its hellos, if any.
func (c *Core) ownLearner() Member {
	if !c.learner.own {
		return Member{}
	}
	return c.learner.Member
}

func (c *Core) hearOfLearner(from *peer, hello *Hello) {
	switch l := &c.learner; {
	case l.own && from.name == l.Name:
		l.committed = hello.Committed
	case !l.own && hello.Learner.Name != "":
		*l = learner{Member: hello.Learner, until: c.ticks + aliveTicks}
	}
}

func (c *Core) tickLearner() {
	if l := &c.learner; c.ticks >= l.until || l.own && c.groups[0].lead == nil || c.followedBy(l.Name) {
		*l = learner{}
	}
}

// followedBy reports whether every group has the named member.
func (c *Core) followedBy(name string) bool {
	return name != "" && !slices.ContainsFunc(c.groups, func(g *group) bool { return !g.membership.has(idOf(name)) })
}

// setLearner has a leader send its log to the named node, if that is no member, and to no other that is none. The name may be empty.
func (g *group) setLearner(name string) {
	var wanted uint64
	if name != "" {
		wanted = idOf(name)
	}
	var others []uint64
	tracked := wanted == 0
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if tracked = tracked || id == wanted; pr.IsLearner && id != wanted {
			others = append(others, id)
		}
	})
	for _, id := range others {
		g.reconfigure(pb.ConfChangeRemoveNode, id)
	}
	if !tracked {
		g.reconfigure(pb.ConfChangeAddLearnerNode, wanted)
	}
}

// reconfigure changes whom Raft tracks on this node alone.
func (g *group) reconfigure(kind pb.ConfChangeType, id uint64) {
	g.raft.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: &id})
}

// learnFrom lets Raft take a snapshot whose members this node is not among.
func (g *group) learnFrom(m Message) {
	if !m.snapshot.Membership.has(g.core.id) {
		m.raft.Snapshot.Metadata.ConfState.Learners = []uint64{g.core.id}
	}
}
