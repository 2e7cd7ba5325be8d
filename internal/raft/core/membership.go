package core

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tombola-live/tombola/proof/canon"
)

// MaxMembers is the most ledger nodes that a network can have.
const MaxMembers = 9

// ErrRefused reports a change of members that was not made, and says why in the error that wraps it.
var ErrRefused = errors.New("the members were not changed")

// A Member is one ledger node. Name is the name in its certificate.
type Member struct{ Name, Address string }

// Fields implements canon.Value.
func (m *Member) Fields(c *canon.Codec) {
	c.String(&m.Name)
	c.String(&m.Address)
}

// nobody is a Raft id that no member has.
const nobody = 1

// idOf derives a Raft id from a name, so that a node with an empty disk knows its own.
func idOf(name string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(name)) // A hash takes everything.
	return h.Sum64()>>2 + nobody + 1
}

// A Membership is a group's members. Group 0's is changed by command, and the other groups follow it.
type Membership struct {
	// Index is that of the entry that set it.
	Index uint64
	// Version counts group 0's changes. Another group has the version that it last matched.
	Version uint64
	Members []Member
}

// Fields implements canon.Value.
func (r *Membership) Fields(c *canon.Codec) {
	canon.U64(c, &r.Index)
	canon.U64(c, &r.Version)
	canon.List(c, &r.Members, 2*MaxMembers)
}

func (r Membership) member(id uint64) Member {
	for _, m := range r.Members {
		if idOf(m.Name) == id {
			return m
		}
	}
	return Member{}
}

func (r Membership) has(id uint64) bool { return r.member(id).Name != "" }

func (r Membership) confState() *pb.ConfState {
	state := pb.EnsureConfState(nil)
	for _, m := range r.Members {
		state.Voters = append(state.Voters, idOf(m.Name))
	}
	return state
}

// Members returns the ledger nodes, as far as this node knows.
func (c *Core) Members() []Member { return slices.Clone(c.wanted.Members) }

// Changed reports whether the change with this version is complete: the named node is gone or has caught
// up, and the members that are up have it on disk in all groups. Before that, they may need a removed node.
func (c *Core) Changed(version uint64, name string) bool {
	up := 0
	for _, m := range c.wanted.Members {
		p := c.meet(m.Name)
		switch {
		case m.Name == c.name && c.followed >= version:
			up++
		case m.Name == c.name, m.Name == name && !p.fit, c.alive(p) && p.followed < version:
			return false
		case c.alive(p):
			up++
		}
	}
	return c.wanted.Version >= version && up > len(c.wanted.Members)/2
}

// Contacts returns the nodes that a driver should keep links to. It may repeat some.
func (c *Core) Contacts() []Member {
	contacts := slices.Clone(c.wanted.Members)
	for _, g := range c.groups {
		contacts = append(contacts, g.membership.Members...)
		if g.recovery != nil {
			for _, m := range g.recovery.memberships {
				contacts = append(contacts, m.Members...)
			}
		}
	}
	if c.learner.Name != "" {
		contacts = append(contacts, c.learner.Member)
	}
	if !c.history.Named {
		for _, p := range c.peers {
			contacts = append(contacts, p.members...) // It takes a history only on the word of most of them.
		}
	}
	return slices.DeleteFunc(contacts, func(m Member) bool { return m.Name == c.name })
}

// AddMember adds a node, which should have caught up by Teach. The result for done is the Version that holds it. Repeating it is safe.
func (c *Core) AddMember(m Member, done func(any, error)) {
	c.changeMembers(m, true, done)
}

// RemoveMember is the opposite of AddMember.
func (c *Core) RemoveMember(name string, done func(any, error)) {
	c.changeMembers(Member{Name: name}, false, done)
}

func (c *Core) changeMembers(m Member, add bool, done func(any, error)) {
	defer c.settle()
	g, requests := c.groups[0], []Request{{Done: done}}
	if !g.leading() || g.lead.transferee != 0 {
		g.finish(requests, nil, g.notLeader())
		return
	}
	next := g.membership
	next.Members = g.ranked()
	next = next.with(m, add)
	if err := g.vet(m, add, next); err != nil {
		g.finish(requests, nil, fmt.Errorf("%w: %w", ErrRefused, err))
	} else if g.membership.has(idOf(m.Name)) == add {
		g.finish(requests, g.membership.Version, nil)
	} else {
		next.Version++
		g.proposeMembership(m, next, requests)
	}
}

func (r Membership) with(m Member, add bool) Membership {
	r.Members = slices.DeleteFunc(slices.Clone(r.Members), func(old Member) bool { return old.Name == m.Name })
	if add {
		r.Members = append(r.Members, m)
	}
	return r
}

func (g *group) vet(m Member, add bool, next Membership) error {
	c, old := g.core, g.membership.member(idOf(m.Name))
	// A newcomer does not count, since it may fail to copy. But a lone node has no other way to grow.
	early := add && old.Name == "" && len(g.membership.Members) > 1
	up := 0
	for _, member := range next.Members {
		if early && member == m {
			continue
		}
		// A node whose disk has hung still says hello, but acknowledges nothing.
		if p := c.meet(member.Name); member.Name == c.name || c.alive(p) && p.writeTicks < stallTicks {
			up++
		}
	}
	switch {
	case g.lead.membershipAt > g.applied.Index:
		return errors.New("another change is under way; try again")
	case add && old.Name != "" && old != m:
		return fmt.Errorf("%s is a member at %s; remove it before adding it at another address", old.Name, old.Address)
	case len(next.Members) > MaxMembers:
		return fmt.Errorf("a network has at most %d ledger nodes; remove one first", MaxMembers)
	case len(next.Members) == 0:
		return fmt.Errorf("%s is the last ledger node", m.Name)
	case add && slices.Contains(c.Strangers(), m.Name):
		return fmt.Errorf("%s holds another history of the ledger; start it on an empty folder", m.Name)
	case add && m.Name != c.name && !c.alive(c.meet(m.Name)):
		// As a member it would need more answers than it does now, perhaps from a node that is dead.
		return fmt.Errorf("%s has not reached the other ledger nodes; check that it runs, and its network file", m.Name)
	case up <= len(next.Members)/2 && early:
		return fmt.Errorf("only %d of the %d members would be up until %s has caught up, which is no majority; start the others, or remove the dead ones first", up, len(next.Members), m.Name)
	case up <= len(next.Members)/2:
		return fmt.Errorf("only %d of the %d members would be up, which is no majority; start the others, or remove the dead ones first", up, len(next.Members))
	}
	return nil
}

// discount keeps the member that is leaving a cluster of three from acknowledging its own removal, or anything after it.
// Nobody asks a node that was removed, so each of the two that stay must hold all that the other could lose.
func (g *group) discount(ack *pb.Message) {
	if len(g.membership.Members) != 3 || ack.GetReject() {
		return
	}
	if next := g.newestMembership(); len(next.Members) == 2 && !next.has(ack.GetFrom()) {
		ack.Index = new(min(ack.GetIndex(), next.Index-1))
	}
}

// hearOfCommit ends a change of members that only a peer knows to be committed. If that peer is the one that left, it cannot
// lead, and its longer log keeps it from voting. So the last member would wait for ever for a vote that it no longer needs.
func (g *group) hearOfCommit(committed EntryID) {
	if g.leader != 0 || committed.Index <= g.state.Commit || g.newestMembership().Index <= g.state.Commit {
		return
	}
	// Raft commits the entry only if its log has it. The reply goes to nobody.
	g.step(&pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(nobody)), Term: new(g.state.Term),
		LogTerm: &committed.Term, Index: &committed.Index, Commit: &committed.Index,
	})
	g.follow(g.state.Term)
}

// followWanted takes a playlist group one member closer to group 0.
func (g *group) followWanted() {
	wanted := g.core.wanted
	if g.id == 0 || g.membership.Version >= wanted.Version || !g.leading() || g.lead.transferee != 0 || g.lead.membershipAt > g.applied.Index {
		return
	}
	// With no difference in names, the entry adds a member that is there, and only carries the version.
	m, next := wanted.Members[0], wanted
	var steps []Member
	for _, either := range slices.Concat(wanted.Members, g.membership.Members) {
		if id := idOf(either.Name); wanted.has(id) != g.membership.has(id) {
			steps = append(steps, either)
		}
	}
	if len(steps) > 0 {
		m = steps[0]
	}
	if len(steps) > 1 {
		next = g.membership.with(m, wanted.has(idOf(m.Name)))
	}
	g.proposeMembership(m, next, nil)
}

// proposeMembership proposes next, which differs from the membership by m alone.
func (g *group) proposeMembership(m Member, next Membership, requests []Request) {
	id, kind := idOf(m.Name), pb.ConfChangeRemoveNode
	if next.has(id) {
		kind = pb.ConfChangeAddNode
	}
	next.Index = g.log.last().Index + 1
	err := g.raft.ProposeConfChange(&pb.ConfChange{Type: &kind, NodeId: &id, Context: canon.Marshal(&next)})
	if err == nil {
		g.lead.membershipAt = next.Index
	}
	g.lead.open += len(requests)
	g.track(requests, err)
}

func decodeMembership(e *pb.Entry) (*pb.ConfChange, Membership) {
	change, membership := new(pb.ConfChange), Membership{}
	if err := errors.Join(proto.Unmarshal(e.Data, change), canon.Unmarshal(change.Context, &membership)); err != nil {
		panic(fmt.Errorf("entry %d is not the membership that a leader wrote: %w", e.GetIndex(), err))
	}
	return change, membership
}

func (g *group) applyMembership(e *pb.Entry) {
	change, membership := decodeMembership(e)
	g.raft.ApplyConfChange(change)
	g.setMembership(membership)
	// Forgetting this commit in a crash could leave the node waiting for a member that is gone.
	g.write(Change{})
}

func (g *group) setMembership(r Membership) {
	g.membership = r
	for _, m := range r.Members {
		g.core.meet(m.Name)
	}
	if g.id == 0 {
		g.core.want(r)
	}
	g.core.whenDurable(func() {
		g.followed = r.Version
		g.core.followed = slices.MinFunc(g.core.groups, func(a, b *group) int { return cmp.Compare(a.followed, b.followed) }).followed
	})
}

func (c *Core) want(r Membership) {
	if r.Version > c.wanted.Version || c.wanted.reorders(r) && slices.CompareFunc(r.Members, c.wanted.Members, byName) < 0 {
		c.wanted = r
	}
}

// MembersVersion counts the changes that have led to Members.
func (c *Core) MembersVersion() uint64 { return c.wanted.Version }

func byName(a, b Member) int { return cmp.Compare(a.Name, b.Name) }

// reorders reports whether the other has the same members, perhaps in another order. The first members' folders are made
// one by one, and staff may name them in a different order on each. All then take one, or they would pass the lead around for ever.
func (r Membership) reorders(other Membership) bool {
	return r.Version == other.Version && len(r.Members) == len(other.Members) &&
		!slices.ContainsFunc(other.Members, func(m Member) bool { return !slices.Contains(r.Members, m) })
}

// ranked returns the group's members in the order in which they should lead.
func (g *group) ranked() []Member {
	if wanted := g.core.wanted; wanted.reorders(g.membership) {
		return wanted.Members
	}
	return g.membership.Members
}

// committedMembership looks ahead of what is applied, which waits for the disk.
func (g *group) committedMembership() Membership { return g.membershipAt(g.state.Commit) }

// newestMembership is the last in the log. Another node may know that it is committed.
func (g *group) newestMembership() Membership { return g.membershipAt(g.log.last().Index) }

func (g *group) membershipAt(index uint64) Membership {
	for _, e := range slices.Backward(g.log.between(g.applied.Index, index)) {
		if e.GetType() == pb.EntryConfChange {
			_, membership := decodeMembership(e)
			return membership
		}
	}
	return g.membership
}
