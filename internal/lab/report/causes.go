package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// causes gives the share of each reason among the slowest 1% of paths, which are in order of wait.
func (f *facts) causes(paths []path) map[string]Number {
	shares, slowest := map[string]Number{}, paths[len(paths)*99/100:]
	for _, p := range slowest {
		shares[f.causeOf(p, paths[len(paths)/2])] += ratio(1, len(slowest))
	}
	return shares
}

// causeOf names a fault that met the segment, or else the stage in which it lost the most against a typical one.
func (f *facts) causeOf(p, typical path) string {
	worst := 0
	for i := range p.stages {
		if p.stages[i]-typical.stages[i] > p.stages[worst]-typical.stages[worst] {
			worst = i
		}
	}
	e, stage := p.slot.segment, stageNames[worst]
	failed := func(node string) bool {
		return slices.ContainsFunc(f.faults, func(fault *record.Fault) bool {
			return fault.Node == node && fault.Began < e.Due+p.wait && fault.Ended > e.Began
		})
	}
	switch {
	case slices.ContainsFunc(p.slot.tasks, func(t task) bool { return failed(f.run.Gateways[t.gateway]) }):
		return "gateway_fault"
	case stage == "listing" && slices.ContainsFunc(f.run.Ledgers, failed):
		return "ledger_fault"
	case stage == "listing" || stage == "reading":
		return stage
	case slices.ContainsFunc(p.slot.tasks, func(t task) bool { return failed(f.run.Workers[t.worker].Name) }):
		return "worker_fault"
	case p.run != "first":
		return p.run
	case stage == "compute":
		return "compute_" + p.group
	}
	return stage
}

// byShare lists shares from the largest.
func byShare(shares map[string]Number) string {
	names := slices.SortedFunc(maps.Keys(shares), func(a, b string) int { return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(a, b)) })
	for i, name := range names {
		names[i] = fmt.Sprintf("%s %.0f%%", name, 100*shares[name])
	}
	return strings.Join(names, ", ")
}
