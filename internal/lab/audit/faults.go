package audit

import (
	"net/http"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// recovery is how long after a fault a node may take to serve again, a group to elect a
// leader, or a gateway to copy what a dead one held.
const recovery = 4 * time.Second

// deaths are the faults in which a process loses its memory.
var deaths = []string{"kill", "stop", "wipe", "old-disk", "wrong-clock", record.Crash}

// faults are by node.
type faults map[string][]*record.Fault

func overlaps(f *record.Fault, from, to record.Time) bool { return f.Began <= to && from <= f.Ended }

// struck reports whether a node had a fault between two times: of these kinds, or else of any.
func (a *audit) struck(node string, from, to record.Time, kinds ...string) bool {
	return slices.ContainsFunc(a.faults[node], func(f *record.Fault) bool {
		return overlaps(f, from-a.run.ClockError, to+a.run.ClockError) && (len(kinds) == 0 || slices.Contains(kinds, f.Do))
	})
}

// parted reports whether a cut lay between a run's worker and its gateway, between two times.
func (a *audit) parted(r *run, from, to record.Time) bool {
	return slices.ContainsFunc(a.run.Cuts, func(cut record.Cut) bool {
		return !a.before(to, cut.Began) && !a.before(cut.Ended, from) &&
			slices.Contains(cut.Nodes, a.run.Workers[r.Worker].Name) != slices.Contains(cut.Nodes, a.run.Gateways[r.Gateway])
	})
}

// split reports whether any hosts were parted from the rest between two times, or just before.
func (a *audit) split(from, to record.Time) bool {
	return slices.ContainsFunc(a.run.Cuts, func(cut record.Cut) bool {
		return !a.before(to, cut.Began) && !a.before(cut.Ended+recovery, from)
	})
}

// ledgerChanged reports whether a ledger node failed or returned between two times.
func (a *audit) ledgerChanged(from, to record.Time) bool {
	within := func(t record.Time) bool { return !a.before(t, from) && !a.before(to, t) }
	return slices.ContainsFunc(a.run.Ledgers, func(node string) bool {
		return slices.ContainsFunc(a.faults[node], func(f *record.Fault) bool { return within(f.Began) || within(f.Ended) })
	})
}

// ledgerShaky reports whether a group may have lacked a leader at some time between two.
func (a *audit) ledgerShaky(from, to record.Time) bool {
	return a.ledgerChanged(from-recovery, to) || a.split(from, to) || 2*a.countStruck(a.run.Ledgers, from, to) >= len(a.run.Ledgers)
}

func (a *audit) countStruck(nodes []string, from, to record.Time, kinds ...string) (n int) {
	for _, node := range nodes {
		if a.struck(node, from, to, kinds...) {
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

// twoGatewaysOut reports whether, between two times, a gateway failed before another was back.
func (a *audit) twoGatewaysOut(from, to record.Time) bool {
	for i, node := range a.run.Gateways {
		for _, f := range a.faults[node] {
			if !overlaps(f, from-recovery, to) {
				continue
			}
			for j, other := range a.run.Gateways {
				if i != j && a.struck(other, max(f.Began, from)-recovery, min(f.Ended, to)) {
					return true
				}
			}
		}
	}
	return false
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
// The machine was then short of time, and a request that timed out says nothing about the bytes.
func (a *audit) sluggish(from, to record.Time) bool {
	for i, node := range a.run.Gateways {
		for t := (from - time.Second).Truncate(time.Second); t <= to; t += time.Second {
			if a.slow[moment{uint16(i), t}] && !a.struck(node, t-recovery, t+recovery) {
				return true
			}
		}
	}
	return false
}
