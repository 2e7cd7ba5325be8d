package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// MoneyLeader stands for whichever ledger node leads the money group when a fault begins.
const MoneyLeader = "money-leader"

// A Fault hits some nodes at once, and is undone after a while.
type Fault struct {
	At, For time.Duration
	Do      Action
	Nodes   []string
	// Skew is the error of a wrong clock.
	Skew time.Duration
	// RaftGroup is the one that is muted. The money group is 0.
	RaftGroup int
	// From is the other side of a cut.
	From      []string
	Direction Direction
}

// A Direction says which packets a cut drops, as seen from the nodes that it is on.
type Direction string

// The directions.
const (
	Both Direction = "both"
	Out  Direction = "out"
	In   Direction = "in"
)

var directions = []Direction{Both, Out, In}

func (p *Plan) planFaults() error {
	for _, name := range names(p.Scenario.Faults) {
		g, r := p.Scenario.Faults[name], p.Rand("faults/"+name, 0)
		candidates := map[string][]string{}
		for i, entry := range slices.Concat(g.On, g.From) {
			if candidates[entry] = p.candidates(entry); i >= len(g.On) && entry == record.Audience {
				candidates[entry] = []string{entry}
			}
			if len(candidates[entry]) == 0 {
				return fmt.Errorf("scenario %s: faults.%s: %q is no node, role, all-ROLE, operator, workers.GROUP, sites.NAME or %s of this scenario", p.Name, name, entry, MoneyLeader)
			}
		}
		until := min(p.Duration, g.UntilS.drawTime(r, p.Duration))
		for at := Seconds(g.AtS); at < until; {
			f := Fault{At: at, For: min(g.ForS.drawTime(r, 0), until-at), Do: pick(r, g.Do), Skew: g.SkewS.drawTime(r, 0), RaftGroup: g.RaftGroup}
			on := pick(r, g.On)
			if f.Nodes = candidates[on]; slices.Contains(roles, on) {
				f.Nodes = p.drawVictim(r, f)
			}
			if f.Do == Cut {
				f.From, f.Direction = drawOtherSide(r, g.From, candidates, f.Nodes), cmp.Or(g.Direction, Both)
				if len(f.From) == 0 {
					return fmt.Errorf("scenario %s: faults.%s.from names no node besides %v, which the cut is on", p.Name, name, f.Nodes)
				}
			}
			p.addFault(f, Seconds(g.InTurnS), until)
			at += g.EveryS.drawTime(r, f.For+g.GapS.drawTime(r, until-at))
		}
	}
	slices.SortStableFunc(p.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return nil
}

// addFault hits all of a fault's nodes at once, or one after another.
func (p *Plan) addFault(f Fault, inTurn, until time.Duration) {
	if inTurn == 0 && len(f.Nodes) > 0 {
		p.Faults = append(p.Faults, f)
		return
	}
	for i, node := range f.Nodes {
		one := f
		if one.At, one.Nodes = f.At+time.Duration(i)*inTurn, []string{node}; one.At+one.For <= until {
			p.Faults = append(p.Faults, one)
		}
	}
}

// drawOtherSide joins the entries of a cut's from, less the nodes that it is on. A role stands for one of its nodes.
func drawOtherSide(r *rand.Rand, from []string, candidates map[string][]string, on []string) (side []string) {
	for _, entry := range from {
		nodes := slices.DeleteFunc(slices.Clone(candidates[entry]), func(n string) bool { return slices.Contains(on, n) || slices.Contains(side, n) })
		if slices.Contains(roles, entry) && len(nodes) > 0 {
			nodes = []string{pick(r, nodes)}
		}
		side = append(side, nodes...)
	}
	return side
}

// drawVictim picks one of a fault's nodes that no other fault holds at the time, if there is one.
func (p *Plan) drawVictim(r *rand.Rand, f Fault) []string {
	held := map[string]bool{}
	for _, other := range p.Faults {
		if other.At <= f.At+f.For+time.Second/2 && f.At <= other.At+other.For+time.Second/2 {
			for _, node := range other.Nodes {
				held[node] = true
			}
		}
	}
	first := r.IntN(len(f.Nodes))
	for i := range f.Nodes {
		if node := f.Nodes[(first+i)%len(f.Nodes)]; !held[node] {
			return []string{node}
		}
	}
	return nil
}

func (p *Plan) candidates(on string) []string {
	if site, ok := strings.CutPrefix(on, sitePrefix); ok {
		return p.siteNodes[site]
	}
	if nodes := p.cellCandidates(on); nodes != nil {
		return nodes
	}
	role, _, _ := strings.Cut(on, "-")
	if on == MoneyLeader || on == Store || slices.Contains(p.Nodes(role), on) {
		return []string{on}
	}
	nodes := p.Nodes(strings.TrimPrefix(on, "all-"))
	for _, w := range p.Workers {
		if !w.Referee && (p.Operators[w.Operator] == on || "workers."+w.Group == on) {
			nodes = append(nodes, w.Name)
		}
	}
	return nodes
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

// Has reports whether any fault of the plan does one of these.
func (p *Plan) Has(do ...Action) bool {
	return slices.ContainsFunc(p.Faults, func(f Fault) bool { return slices.Contains(do, f.Do) })
}
