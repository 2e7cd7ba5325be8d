package audit

import (
	"net/http"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// recovery is how long after a fault a node may take to serve again, or a group to elect a leader.
const recovery = 4 * time.Second

// withoutMoney is how long a cell works without the money group.
const withoutMoney = 330 * time.Second

// deaths are the faults in which a process loses its memory.
var deaths = []string{"kill", "stop", "wipe", "old-disk", "wrong-clock", record.Crash}

// faults are by node.
type faults map[string][]*record.Fault

func overlaps(f *record.Fault, from, to record.Time) bool { return f.Began <= to && from <= f.Ended }

// faulted reports whether a node had a fault between two times: of these kinds, or else of any.
func (a *audit) faulted(node string, from, to record.Time, kinds ...string) bool {
	return slices.ContainsFunc(a.faults[node], func(f *record.Fault) bool {
		return overlaps(f, from-a.run.ClockError, to+a.run.ClockError) && (len(kinds) == 0 || slices.Contains(kinds, f.Do))
	})
}

// cuts lists when the link between two nodes was cut, in either direction.
func cuts(all []record.Cut, x, y string) (spans []span) {
	for _, cut := range all {
		if cut.Parts(x, y) {
			spans = append(spans, span{cut.Began, cut.Ended})
		}
	}
	return spans
}

// stalls lists when the link between two nodes may have held messages up: while it was cut or full, and after a
// cut for as long again, since TCP doubles its wait at each retransmission.
func (a *audit) stalls(x, y string) []span {
	spans := slices.Concat(cuts(a.run.Cuts, x, y), a.spans(x, "cut-off"), a.spans(y, "cut-off"))
	for i, s := range spans {
		spans[i].ended += s.ended - s.began
	}
	return append(spans, cuts(a.run.Narrow, x, y)...)
}

// A span is when a fault lasted.
type span struct{ began, ended record.Time }

// spans lists a node's faults: of these kinds, or else of any.
func (a *audit) spans(node string, kinds ...string) (spans []span) {
	for _, f := range a.faults[node] {
		if len(kinds) == 0 || slices.Contains(kinds, f.Do) {
			spans = append(spans, span{f.Began, f.Ended})
		}
	}
	return spans
}

// during reports whether any of the spans may have touched the time between two.
func (a *audit) during(spans []span, from, to record.Time) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return !a.before(to, s.began) && !a.before(s.ended, from) })
}

// parted reports whether a node's link to any of some others was cut or full between two times.
func (a *audit) parted(node string, from, to record.Time, others ...string) bool {
	return slices.ContainsFunc(others, func(other string) bool {
		return other != node && (a.during(cuts(a.run.Cuts, node, other), from, to) || a.during(cuts(a.run.Narrow, node, other), from, to))
	})
}

// reaches reports whether two nodes, and the link between them, had no fault between two times.
func (a *audit) reaches(x, y string, from, to record.Time) bool {
	return !a.faulted(x, from, to) && !a.faulted(y, from, to) && !a.parted(x, from, to, y)
}

// split reports whether the nodes of a Raft cluster were cut from each other between two times, or just before.
func (a *audit) split(nodes []string, from, to record.Time) bool {
	return slices.ContainsFunc(nodes, func(node string) bool { return a.parted(node, from-recovery, to, nodes...) })
}

// ledgersOf returns the money group's nodes, and those of a node's cell.
func (a *audit) ledgersOf(node string) []string {
	return slices.Concat(a.run.Ledgers, a.run.CellNodes[a.run.CellOf[node]])
}

// gatewaysOf returns those that serve a cell.
func (a *audit) gatewaysOf(cell uint32) []string {
	return slices.DeleteFunc(slices.Clone(a.run.Gateways), func(gateway string) bool { return a.run.CellOf[gateway] != cell })
}

// cutFromCell reports whether a node was cut from one of a cell's nodes, which may have led, between two times.
func (a *audit) cutFromCell(node string, cell uint32, from, to record.Time) bool {
	return a.faulted(node, from, to, "cut-off") || a.parted(node, from, to, a.run.NodesOfCell(cell)...)
}

// cutFromMoney is the same for the money group, which is on the nodes of cell 0.
func (a *audit) cutFromMoney(node string, from, to record.Time) bool {
	return a.cutFromCell(node, 0, from, to) || a.countFaulted(a.run.Ledgers, from, to, "hide-money") > 0
}

// changed reports whether one of some nodes failed or returned between two times.
func (a *audit) changed(nodes []string, from, to record.Time) bool {
	within := func(t record.Time) bool { return !a.before(t, from) && !a.before(to, t) }
	return slices.ContainsFunc(nodes, func(node string) bool {
		return slices.ContainsFunc(a.faults[node], func(f *record.Fault) bool { return within(f.Began) || within(f.Ended) })
	})
}

// shaky reports whether a group on these nodes may have lacked a leader at some time between two.
func (a *audit) shaky(nodes []string, from, to record.Time) bool {
	return a.changed(nodes, from-recovery, to) || a.split(nodes, from, to) || 2*a.countFaulted(nodes, from, to) >= len(nodes)
}

func (a *audit) moneyShaky(from, to record.Time) bool { return a.shaky(a.run.Ledgers, from, to) }

func (a *audit) cellShaky(cell uint32, from, to record.Time) bool {
	return a.shaky(a.run.NodesOfCell(cell), from, to)
}

// listingShaky reports whether trouble in the ledger may have held up a cell's gateways between two times. A cell on nodes of its
// own goes on without the money group, so that counts only as it goes or returns, or once it has been away for too long.
func (a *audit) listingShaky(cell uint32, from, to record.Time) bool {
	overdue := to + recovery - withoutMoney
	return a.cellShaky(cell, from, to) || a.changed(a.run.Ledgers, from-recovery, to) || a.split(a.run.Ledgers, from, to) ||
		a.moneyShaky(from, to) && a.moneyShaky(overdue, overdue)
}

func (a *audit) countFaulted(nodes []string, from, to record.Time, kinds ...string) (n int) {
	for _, node := range nodes {
		if a.faulted(node, from, to, kinds...) {
			n++
		}
	}
	return n
}

// ledgerTime is the least time for which the money group worked between two times: rounds stop in an outage.
func (a *audit) ledgerTime(from, to record.Time) time.Duration {
	rounds := -1
	for _, draw := range a.seeds {
		if a.before(from, draw.At) && a.before(draw.At, to) {
			rounds++
		}
	}
	return time.Duration(max(0, rounds)) * time.Duration(a.ledger.rules.GetRoundMs()) * time.Millisecond
}

// mostLedgerTime is the most time for which the money group can have worked from one time until the lab's last reading before another.
func (a *audit) mostLedgerTime(from, to record.Time) time.Duration {
	rounds := 1 // Part of one may have passed at each end.
	for _, draw := range a.seeds {
		if !a.before(draw.At, from) && draw.At < to {
			rounds++
		}
	}
	return time.Duration(rounds) * time.Duration(a.ledger.rules.GetRoundMs()) * time.Millisecond
}

// A moment is one second at one gateway.
type moment struct {
	gateway uint16
	second  record.Time
}

func (a *audit) noteSpeed(e *record.Playlist) {
	if !e.Blocking && e.Status == http.StatusOK && e.Received-e.Sent > transit {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.slow[moment{e.Gateway, e.Sent.Truncate(time.Second)}] = true
	}
}

// sluggish reports whether a gateway without a fault was slow to serve even a playlist, between two times.
// It was then short of time, and a request that timed out says nothing about the bytes. That excuses no other gateway.
func (a *audit) sluggish(gateway uint16, from, to record.Time) bool {
	for t := (from - time.Second).Truncate(time.Second); t <= to; t += time.Second {
		if a.slow[moment{gateway, t}] && !a.faulted(a.run.Gateways[gateway], t-recovery, t+recovery) {
			return true
		}
	}
	return false
}

// takerSluggish reports whether a gateway that was offered the slot's segment was sluggish between two times.
func (c *channel) takerSluggish(s *slot, from, to record.Time) bool {
	return slices.ContainsFunc(s.attempts, func(r *attempt) bool { return c.sluggish(r.Gateway, from, to) }) ||
		slices.ContainsFunc(slices.Concat(s.failed, s.silences), func(try *record.PushAttempt) bool { return c.sluggish(try.Gateway, from, to) })
}
