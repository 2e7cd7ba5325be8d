package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A node gets groups back once it has been fit for settleTicks.
	settleTicks = 40
	// A transfer waits drainTicks for open proposals, and one that failed is not tried again for retryTicks.
	drainTicks = 4
	retryTicks = 400
)

// A transfer moves a group to another leader. New commands wait meanwhile, so that none is left in doubt.
type transfer struct {
	transferee      uint64
	began, notUntil int
	passed          bool
}

func (g *group) tickLeader() {
	l, now := g.lead, g.core.ticks
	l.load.tick()
	clear(l.probed)
	g.setLearner(g.core.learner.Name)
	g.tickProbe()
	if g.drain(); g.lead != l {
		return
	}
	switch {
	case l.transferee == 0:
		if now >= l.notUntil || g.core.retiring {
			l.transferee, l.began = g.firstReady(g.candidates()), now
		}
		if l.transferee != 0 && (!g.core.willing() || g.core.disk.lagging) {
			g.core.greet() // Or the next leader would try to hand the group back.
		}
		g.followWanted()
	case now-l.began > drainTicks+electionTicks: // Raft has given up by now.
		if g.shouldStepDown() {
			g.follow(g.state.Term + 1)
		}
		l.transfer = transfer{notUntil: now + retryTicks}
	case now-l.began >= drainTicks:
		g.passOn()
	}
}

// firstReady returns the first candidate that is ready to lead, or 0 if that is this node.
// A leader that must go takes any follower in the end.
func (g *group) firstReady(candidates []Member) (transferee uint64) {
	c := g.core
	leaving := !c.willing() || !c.wanted.has(c.id)
	mayStay := !leaving && !c.disk.lagging && c.unreached < unreachedTicks && !c.isCutOff()
	var best uint64
	for _, m := range c.passedOverLast(candidates) {
		id := idOf(m.Name)
		if id == c.id {
			if mayStay {
				return 0
			}
			continue
		}
		p, pr := c.peers[id], g.progressOf(id)
		if p == nil || !p.fit || !c.alive(p) || !c.wanted.has(id) || pr.State != tracker.StateReplicate {
			continue
		}
		if mayStay && c.cpu.busy >= fullPercent && p.busy >= fullPercent {
			continue // A handover has every gateway send its open commands again, which neither can afford.
		}
		settled := c.ticks-p.fitSince >= settleTicks
		caughtUp := pr.RecentActive && pr.Match+closeEntries >= g.state.Commit
		if settled && caughtUp && !c.tooFew(p.reach) && !c.missesMore(p.missed) && !c.outrun(p) && !c.tooSlow(p) {
			return id
		}
		if leaving && pr.Match > best {
			transferee, best = id, pr.Match
		}
	}
	return transferee
}

// passedOverLast keeps the order of the others. Among those passed over a move would gain nothing, so this node comes first of those.
func (c *Core) passedOverLast(members []Member) []Member {
	rank := func(m Member) int {
		switch p := c.peers[idOf(m.Name)]; {
		case m.Name == c.name && (c.congested() || c.yieldsForFreeze()):
			return 1
		case m.Name != c.name && p != nil && p.passedOver:
			return 2
		}
		return 0
	}
	return slices.SortedStableFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(rank(a), rank(b)) })
}

func (g *group) progressOf(member uint64) (progress tracker.Progress) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		if id == member {
			progress = pr
		}
	})
	return progress
}

// closeEntries is how far behind a follower may be and still catch up within a transfer.
const closeEntries = 64

func (g *group) passOn() {
	if l := g.lead; l.transferee != 0 && !l.passed {
		l.passed = true
		g.raft.TransferLeader(l.transferee)
	}
}
