package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A node gets its group back once it has been fit for settleTicks.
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

// preferredLeader is the member that should lead, so that the groups are spread evenly.
func (g *group) preferredLeader() uint64 {
	if len(g.membership.Members) == 0 {
		return 0
	}
	return idOf(g.membership.Members[int(g.id)%len(g.membership.Members)].Name)
}

func (g *group) tickLeader() {
	l, now := g.lead, g.core.groupTicks
	clear(l.probed)
	if g.drain(); g.lead != l {
		return
	}
	switch {
	case l.transferee == 0:
		if now >= l.notUntil || g.core.retiring {
			l.transferee, l.began = g.chooseTransferee(), now
		}
		g.followWanted()
	case now-l.began > drainTicks+electionTicks: // Raft has given up by now.
		l.transfer = transfer{notUntil: now + retryTicks}
	case now-l.began >= drainTicks:
		g.passOn()
	}
}

func (g *group) chooseTransferee() (transferee uint64) {
	c := g.core
	leaving := !c.willing() || !c.wanted.has(c.id)
	if !leaving && g.preferredLeader() == c.id {
		return 0
	}
	var best uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		p := c.peers[id]
		if id == c.id || !p.fit || !c.alive(p) || !c.wanted.has(id) || pr.State != tracker.StateReplicate {
			return
		}
		due := id == g.preferredLeader() && c.ticks-p.fitSince >= settleTicks && pr.RecentActive && pr.Match+closeEntries >= g.state.Commit
		if (leaving || due) && pr.Match > best {
			transferee, best = id, pr.Match
		}
	})
	return transferee
}

// closeEntries is how far behind a follower may be and still catch up within a transfer.
const closeEntries = 64

func (g *group) passOn() {
	if l := g.lead; l.transferee != 0 && !l.passed {
		l.passed = true
		g.raft.TransferLeader(l.transferee)
	}
}
