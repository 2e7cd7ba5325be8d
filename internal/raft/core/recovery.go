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
	// memberships are those that may be in force: the newest that is known to be committed, and any after it in a log.
	memberships []Membership
	// informed is set once enough have answered. No log behind floor is sure to hold all that was committed.
	informed bool
	floor    EntryID
	level    bool
}

// An Answer tells a recovering node how far a peer has come in one group.
type Answer struct {
	Term uint64
	Last EntryID
	// Membership is the newest that it knows to be committed, and Newest the last in its log.
	Membership, Newest Membership
}

// Fields implements canon.Value.
func (a *Answer) Fields(c *canon.Codec) {
	canon.U64(c, &a.Term)
	a.Last.Fields(c)
	a.Membership.Fields(c)
	a.Newest.Fields(c)
}

// Recovered reports whether the node has caught up in all groups. Until then, no other node's disk may be lost.
func (c *Core) Recovered() bool {
	return !slices.ContainsFunc(c.groups, func(g *group) bool { return g.recovery != nil })
}

func (c *Core) informed() bool {
	return !slices.ContainsFunc(c.groups, func(g *group) bool { return g.recovery != nil && !g.recovery.informed })
}

// Unanswered returns the nodes that have shown no log, while this one needs more answers.
func (c *Core) Unanswered() (names []string) {
	for _, g := range c.groups {
		r := g.recovery
		if r == nil || r.informed {
			continue
		}
		for _, membership := range r.memberships {
			if c.aloneIn(membership) {
				names = append(names, g.unheard()...)
			}
			for _, m := range membership.Members {
				if r.answers[idOf(m.Name)].Last.Index == 0 && m.Name != c.name {
					names = append(names, m.Name)
				}
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (g *group) standing() Answer {
	return Answer{Term: g.state.Term, Last: g.log.last(), Membership: g.committedMembership(), Newest: g.newestMembership()}
}

// answer waits until the asker's incarnation is on disk. A node answers even while it recovers
// itself: if its own disk is the bad one, the asker's is good and needs nothing from it.
func (c *Core) answer(to string) {
	asker := c.known.of(idOf(to))
	answers := make([]Answer, len(c.groups))
	for i, g := range c.groups {
		answers[i] = g.standing()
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

// survey returns the highest term that the node has heard of, and the memberships that may be in force, oldest first.
func (g *group) survey() (term uint64, memberships []Membership) {
	own := g.standing()
	term, committed := own.Term, own.Membership
	for _, a := range g.recovery.answers {
		if term = max(term, a.Term); a.Membership.Index > committed.Index {
			committed = a.Membership
		}
	}
	// If a later one was committed, it is in the log of a member that must answer.
	memberships = []Membership{committed, own.Newest}
	for _, m := range committed.Members {
		memberships = append(memberships, g.recovery.answers[idOf(m.Name)].Newest)
	}
	return term, append(memberships[:1], slices.DeleteFunc(memberships[1:], func(m Membership) bool { return m.Index <= committed.Index })...)
}

func lost(last EntryID, h History) bool { return last.Index == 0 && !h.Newcomer }

// voices returns how far the logs of the other members that have answered reach, least first, and how many of those are not lost.
func (g *group) voices(membership Membership) (lasts []EntryID, others, stocked int) {
	for _, m := range membership.Members {
		if m.Name != g.core.name {
			others++
			if a, ok := g.recovery.answers[idOf(m.Name)]; ok {
				if lasts = append(lasts, a.Last); !lost(a.Last, g.core.meet(m.Name).history) {
					stocked++
				}
			}
		}
	}
	slices.SortFunc(lasts, EntryID.compare)
	return lasts, others, stocked
}

// leapTerms is more than two nodes could go through without the third, while they can commit nothing.
const leapTerms = 1000

func (g *group) weigh() {
	r := g.recovery
	if r == nil {
		return
	}
	var term uint64
	var floor EntryID
	term, r.memberships = g.survey()
	for i, membership := range r.memberships {
		size := len(membership.Members)
		lasts, others, stocked := g.voices(membership)
		// Of an even membership this is one more than it needs, which covers the one before it.
		needed := min(others, size/2+1)
		if i > 0 {
			needed = min(needed, (size+1)/2)
		}
		if size == 0 || len(lasts) < needed || g.core.aloneIn(membership) && !g.heardAll() {
			return
		}
		// Two lost disks are more than the rule can make up for, so one empty disk does not vouch for another.
		if i == 0 && lost(g.log.last(), g.core.history) && stocked < min(others, (size+1)/2) {
			return
		}
		// Any set of that size will do. The lowest keeps a dead node's uncommitted tail from blocking elections.
		if needed > 0 && lasts[needed-1].compare(floor) > 0 {
			floor = lasts[needed-1]
		}
	}
	if r.informed {
		r.floor = slices.MinFunc([]EntryID{r.floor, floor}, EntryID.compare)
		return
	}
	// Two members have no answer to spare for the three before them. This node may have elected the third, unknown to the second.
	if committed := r.memberships[0]; len(committed.Members) == 2 && committed.has(g.core.id) {
		term += leapTerms
	}
	r.informed, r.floor, g.fence = true, floor, term
	g.follow(term)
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
