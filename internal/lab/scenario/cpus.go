package scenario

import (
	"fmt"
	"slices"
)

// CPUs is a group of nodes that are pinned to cores.
type CPUs struct {
	On     []string `yaml:"on"`
	Cores  int      `yaml:"cores"`
	Shared bool     `yaml:"shared"`
	Hogs   Hogs     `yaml:"hogs"`
}

const maxHogs = 256

// Hogs are busy loops that share a budget's cores with its nodes for a while.
type Hogs struct {
	Count int     `yaml:"count"`
	AtS   float64 `yaml:"at_s"`
	ForS  float64 `yaml:"for_s"`
}

// A Budget is some cores that only its nodes run on.
type Budget struct {
	Nodes []string
	Cores int
	Hogs  Hogs
}

func (p *Plan) planBudgets() error {
	taken := map[string]string{}
	for _, name := range names(p.CPUs) {
		g := p.CPUs[name]
		if g.Cores < 1 {
			return fmt.Errorf("scenario %s: cpus.%s.cores must be at least 1; null removes a group", p.Name, name)
		}
		if h := g.Hogs; h.Count < 0 || h.Count > maxHogs || h.Count > 0 && h.ForS <= 0 {
			return fmt.Errorf("scenario %s: cpus.%s.hogs needs a count of at most %d, and for_s above 0", p.Name, name, maxHogs)
		}
		nodes, err := p.members("cpus."+name, g.On, taken)
		if err != nil {
			return err
		}
		sharers := 1
		if g.Shared {
			sharers = len(nodes)
		}
		for share := range slices.Chunk(nodes, sharers) {
			p.Budgets = append(p.Budgets, Budget{Nodes: share, Cores: g.Cores, Hogs: g.Hogs})
		}
	}
	return nil
}

// members returns all the nodes that a group is on. No node can be in two groups of a section; taken has those so far.
func (p *Plan) members(group string, on []string, taken map[string]string) (nodes []string, err error) {
	if len(on) == 0 {
		return nil, fmt.Errorf("scenario %s: %s needs on, a list of nodes", p.Name, group)
	}
	for _, entry := range on {
		found := p.candidates(entry)
		if len(found) == 0 || entry == MoneyLeader {
			return nil, fmt.Errorf("scenario %s: %s.on: %q is no node, all-ROLE, operator or workers.GROUP of this scenario", p.Name, group, entry)
		}
		for _, node := range found {
			switch taken[node] {
			case "":
				taken[node], nodes = group, append(nodes, node)
			case group:
			default:
				return nil, fmt.Errorf("scenario %s: %s is in both %s and %s; leave it in one", p.Name, node, taken[node], group)
			}
		}
	}
	return nodes, nil
}

// Squeeze leaves the whole run only some of its cores, for a while.
type Squeeze struct {
	Cores int     `yaml:"cores"`
	AtS   float64 `yaml:"at_s"`
	ForS  float64 `yaml:"for_s"`
}
