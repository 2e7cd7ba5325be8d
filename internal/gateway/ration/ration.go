// Package ration lets gateways that share workers agree on how full those are, and on which channels give way.
//
// A worker's credit shows what other gateways hold, but not what they have trimmed, or how new their channels are.
// So each gateway tells the others in a Report. All costs are in nominal cores.
package ration

import (
	"cmp"
	"math"
	"slices"
)

const (
	// mostGroups bounds the size of a Report.
	mostGroups = 16
	// Gateways whose workers differ by more in how busy they are cannot have the same workers.
	mostBusyDifference = 0.25
	// A gateway's own figure for the load is right within this factor. Reports that differ by more are out of date.
	mostLoadError = 1.1
	// Another gateway's segments may wait because its own machine is sick. So its word alone trims no load that admission would allow.
	lowestSharedTarget = 0.9
)

// A Rank places a channel in the order in which channels give way.
type Rank struct {
	Newcomer bool  `json:"newcomer,omitzero"`
	Priority int32 `json:"priority,omitzero"`
	// SinceMs is the Unix time at which it came on air. Gateways agree on the order even if their clocks differ.
	SinceMs int64 `json:"since_ms"`
}

// Compare puts newcomers first, then the lowest priority, and then the newest.
func (r Rank) Compare(other Rank) int {
	switch {
	case r.Newcomer && !other.Newcomer:
		return -1
	case other.Newcomer && !r.Newcomer:
		return 1
	}
	return cmp.Or(cmp.Compare(r.Priority, other.Priority), cmp.Compare(other.SinceMs, r.SinceMs))
}

// A Group is one channel, or several of neighbouring ranks.
type Group struct {
	Rank
	// Whole is the cost of their whole ladders, and Saving how much less their lowest renditions alone cost.
	Whole  float64 `json:"whole"`
	Saving float64 `json:"saving"`
}

// Sum adds up the costs of some groups.
func Sum(groups []Group) (sum Group) {
	for _, g := range groups {
		sum.Whole += g.Whole
		sum.Saving += g.Saving
	}
	return sum
}

// Merge turns channels that are sorted by rank into few enough groups for a Report.
func Merge(channels []Group) (groups []Group) {
	for chunk := range slices.Chunk(channels, max((len(channels)+mostGroups-1)/mostGroups, 1)) {
		g := Sum(chunk)
		g.Rank = chunk[len(chunk)/2].Rank
		groups = append(groups, g)
	}
	return groups
}

// A Scope says whose ladders may be trimmed.
type Scope uint8

// The scopes, from the narrowest.
const (
	Nobody Scope = iota
	Newcomers
	Everybody
)

// Covers reports whether a channel of that rank may be trimmed.
func (s Scope) Covers(r Rank) bool { return s == Everybody || s == Newcomers && r.Newcomer }

// A Report is what one gateway asks of its workers. It is never changed.
type Report struct {
	// Channels are sorted by rank.
	Channels []Group `json:"channels"`
	// Held is the mean credit that its tasks have lately held, and Busy the mean share of its workers' credit that anybody's have.
	Held float64 `json:"held"`
	Busy float64 `json:"busy"`
	// Load is the share of its workers' capacity that all gateways' whole ladders would take.
	Load float64 `json:"load"`
	// Its segments have waited for room, unless the Scope is Nobody. It then wants ladders trimmed to a Target load.
	Scope  Scope   `json:"scope"`
	Target float64 `json:"target"`
}

// OthersDemand takes the credit that other gateways hold of this one's workers, on average and now. It returns what the whole ladders of
// those that have reported would cost these workers. They may have others too, and are taken to go on sharing out their work as they have.
// It also returns the credit that no report explains.
func OthersDemand(others []Report, meanHeld, heldNow float64) (reported, unheard float64) {
	var whole, held float64
	for _, r := range others {
		whole += Sum(r.Channels).Whole
		held += r.Held
	}
	if meanHeld < held {
		return whole * meanHeld / held, 0
	}
	// The mean still has a gateway that has just died, whose channels are now in the reports.
	return whole, max(min(meanHeld-held, heldNow-whole), 0)
}

// A Pool is a gateway and those that it competes with. Each of them comes to the same figures.
type Pool struct {
	// Load is their median, Scope their widest, and Target their lowest. That is infinite if none wants a trim.
	Load, Target float64
	Scope        Scope
	// Channels are all of theirs. Others leaves out this gateway's, and is sorted by rank.
	Channels, Others []Group
}

// NewPool leaves out the gateways that have other workers than this one.
func NewPool(own Report, others []Report) Pool {
	p, loads := Pool{Target: math.Inf(1)}, []float64{own.Load}
	p.heed(own.Scope, own.Target)
	for _, r := range others {
		if math.Abs(r.Busy-own.Busy) > mostBusyDifference {
			continue
		}
		loads, p.Others = append(loads, r.Load), append(p.Others, r.Channels...)
		p.heed(r.Scope, max(r.Target, lowestSharedTarget))
	}
	slices.SortFunc(p.Others, func(a, b Group) int { return a.Compare(b.Rank) })
	slices.Sort(loads)
	median := (loads[(len(loads)-1)/2] + loads[len(loads)/2]) / 2
	p.Load, p.Channels = min(max(median, own.Load/mostLoadError), own.Load*mostLoadError), slices.Concat(own.Channels, p.Others)
	return p
}

func (p *Pool) heed(scope Scope, target float64) {
	if scope != Nobody {
		p.Scope, p.Target = max(p.Scope, scope), min(p.Target, target)
	}
}

// Excess returns the cost that must go for the load to fall to a target.
func (p Pool) Excess(target float64) float64 {
	if p.Load <= target {
		return 0
	}
	return Sum(p.Channels).Whole * (1 - target/p.Load)
}

// LoadOf returns the load of the whole ladders that a scope covers, and how much of that trimming could save.
func (p Pool) LoadOf(scope Scope) (whole, saving float64) {
	all := Sum(p.Channels).Whole
	for _, g := range p.Channels {
		if scope.Covers(g.Rank) && all > 0 {
			whole += p.Load * g.Whole / all
			saving += p.Load * g.Saving / all
		}
	}
	return whole, saving
}

// Below splits sorted groups at a rank. It returns the sum of those that give way before it, and the rest.
func Below(groups []Group, r Rank) (sum Group, rest []Group) {
	i, _ := slices.BinarySearchFunc(groups, r, Group.Compare)
	return Sum(groups[:i]), groups[i:]
}
