package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A node gets its group back once it has been fit for settleTicks.
	settleTicks = 40
	// A handover waits drainTicks for open proposals, and one that failed is not tried again for retryTicks.
	drainTicks = 4
	retryTicks = 400
)

// A handover moves a group to another leader. New commands wait meanwhile, so that none is left in doubt.
type handover struct {
	heir            uint64
	began, notUntil int
	passed          bool
}

// favourite is the member that should lead, so that the groups are spread evenly.
func (g *group) favourite() uint64 {
	if len(g.roster.Members) == 0 {
		return 0
	}
	return idOf(g.roster.Members[int(g.id)%len(g.roster.Members)].Name)
}

func (g *group) tickLeader() {
	l, now := g.lead, g.core.groupTicks
	clear(l.probed)
	if g.drain(); g.lead != l {
		return
	}
	switch {
	case l.heir == 0:
		if now >= l.notUntil || g.core.retiring {
			l.heir, l.began = g.chooseHeir(), now
		}
		g.followWanted()
	case now-l.began > drainTicks+electionTicks: // Raft has given up by now.
		l.handover = handover{notUntil: now + retryTicks}
	case now-l.began >= drainTicks:
		g.passOn()
	}
}

func (g *group) chooseHeir() (heir uint64) {
	c := g.core
	leaving := !c.willing() || !c.wanted.has(c.id)
	if !leaving && g.favourite() == c.id {
		return 0
	}
	var best uint64
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, pr tracker.Progress) {
		p := c.peers[id]
		if id == c.id || !p.fit || !c.alive(p) || !c.wanted.has(id) || pr.State != tracker.StateReplicate {
			return
		}
		due := id == g.favourite() && c.ticks-p.fitSince >= settleTicks && pr.RecentActive && pr.Match+closeEntries >= g.state.Commit
		if (leaving || due) && pr.Match > best {
			heir, best = id, pr.Match
		}
	})
	return heir
}

// closeEntries is how far behind a follower may be and still catch up within a handover.
const closeEntries = 64

func (g *group) passOn() {
	if l := g.lead; l.heir != 0 && !l.passed {
		l.passed = true
		g.raft.TransferLeader(l.heir)
	}
}
