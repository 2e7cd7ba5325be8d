package audit

import (
	"maps"
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// checkOnAir judges what an encoder sent while it was connected to an ingest process.
func (c *channel) checkOnAir(slots []*slot) {
	listed := map[uint64]bool{}
	for _, s := range slots {
		if s.listed != nil && s.listed.Outcome != record.Short {
			listed[s.listed.Index] = true
		}
	}
	for _, e := range c.captures {
		if e.Ingest == "" || c.faulted(e.Ingest, e.Began-recovery, e.Due+gapAfter) {
			continue
		}
		if c.breaks(staysConnected, e.Error != "") {
			c.report(staysConnected, "%s lost its connection to %s at %s: %s", c.Name, e.Ingest, at(e.Sent), e.Error)
		} else if c.onlyRestarts(e.Began-recovery, e.Due+gapAfter) && c.breaks(restartIsSeamless, !listed[e.Index]) {
			c.report(restartIsSeamless, "%s: the encoder's segment %d ended at %s, and was not listed whole", c.Name, e.Index, at(e.Due))
		}
	}
}

// onlyRestarts reports whether some gateway or ledger node was stopped between two times, as for an upgrade, and nothing else was amiss.
func (a *audit) onlyRestarts(from, to record.Time) bool {
	if len(a.run.Cuts)+len(a.run.Narrow) > 0 {
		return false
	}
	for _, faults := range a.faults {
		if slices.ContainsFunc(faults, func(f *record.Fault) bool { return overlaps(f, from, to) && !a.restartInTurn(f) }) {
			return false
		}
	}
	return a.countFaulted(slices.Concat(a.run.Gateways, a.run.Ledgers, slices.Concat(slices.Collect(maps.Values(a.run.CellNodes))...)), from, to) > 0
}

// restartInTurn reports whether a fault is a planned stop, during which no second gateway or ledger node was down.
func (a *audit) restartInTurn(f *record.Fault) bool {
	return f.Do == "stop" && a.countFaulted(a.run.Gateways, f.Began, f.Ended) <= 1 && a.countFaulted(a.ledgersOf(f.Node), f.Began, f.Ended) <= 1
}
