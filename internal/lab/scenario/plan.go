package scenario

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// A Plan is the whole workload. It follows from the scenario alone, so every process and host makes the same one.
type Plan struct {
	*Scenario
	Warmup, Duration time.Duration

	Accounts    []Account
	TopUps      []TopUp
	Channels    []Channel
	Suspensions []Suspension
	Viewers     []Viewer
	Operators   []string
	// Workers has the referees last.
	Workers []Worker
	// Faults is in order of time.
	Faults  []Fault
	Budgets []Budget
	// Links has the nodes whose connection is not perfect.
	Links map[string]Link
	// siteNodes has the nodes of each site.
	siteNodes map[string][]string
}

// A Worker is the plan of one worker's or referee's process.
type Worker struct {
	Name, Group string
	Referee     bool
	// Operator is -1 for a referee.
	Operator int
	// Cell is 0 for a referee too; see Plan.CellOf.
	Cell uint32
	// Its keys have the indexes from FirstKey to FirstKey+NewKeys, among those of all workers.
	FirstKey, NewKeys int
	Slots, Cores      int
	Rate              uint32
	Speed             float64
	RoundTrip         time.Duration
	Strategy          Strategy
	Misbehaviour
}

// The roles of nodes. A node's name is its role, a dash and its number, from 1. A cell's node has its cell's number first.
const (
	RoleLedger   = "ledger"
	RoleCell     = "cell"
	RoleGateway  = "gateway"
	RoleWorker   = "worker"
	RoleReferee  = "referee"
	RoleRecorder = "recorder"
)

var roles = []string{RoleLedger, RoleCell, RoleGateway, RoleWorker, RoleReferee, RoleRecorder}

// NodeName names the node of a role that has the given index.
func NodeName(role string, index int) string { return fmt.Sprint(role, "-", index+1) }

// Plan draws the workload.
func (s *Scenario) Plan() (*Plan, error) {
	p := &Plan{Scenario: s, Warmup: Seconds(s.WarmupS), Duration: Seconds(s.DurationS)}
	p.planChannels()
	p.planViewers()
	p.planAddedProbes()
	p.planWorkers()
	return p, errors.Join(p.planSites(), p.planFaults(), p.planLinks(), p.planBudgets())
}

// Nodes lists the names of a role's nodes.
func (p *Plan) Nodes(role string) []string {
	counts := map[string]int{
		RoleLedger: p.Network.Ledgers, RoleGateway: p.Network.Gateways, RoleRecorder: p.Network.Recorders,
		RoleWorker: len(p.Workers) - p.Network.Referees, RoleReferee: p.Network.Referees,
	}
	var nodes []string
	for cell := 1; role == RoleCell && cell <= p.Network.Cells; cell++ {
		nodes = append(nodes, p.CellNodes(uint32(cell))...)
	}
	for i := range counts[role] {
		nodes = append(nodes, NodeName(role, i))
	}
	return nodes
}

func (p *Plan) planWorkers() {
	s, shared, keys := p.Scenario, 0, 0
	for _, g := range s.Workers {
		if g.Operators == 0 {
			shared += g.Count
		}
	}
	owners, operators := zipf(s.Rand("operators", 0), shared, s.Operators.Count, s.Operators.Skew), s.Operators.Count
	for _, name := range names(s.Workers) {
		g := s.Workers[name]
		for i := range g.Count {
			r := s.Rand("worker/"+name, i)
			w := Worker{
				Name: NodeName(RoleWorker, len(p.Workers)), Group: name, FirstKey: keys, NewKeys: g.NewKeys,
				Slots: int(max(1, math.Round(g.Slots.Draw(r)))), Rate: uint32(g.Rate.Draw(r)), Speed: g.Speed.Draw(r),
				RoundTrip: Seconds(g.RoundTripMs.Draw(r) / 1000),
				Strategy:  g.Strategy, Misbehaviour: g.drawMisbehaviour(r, p.Warmup),
			}
			if w.Cores = w.Slots; g.Cores.set {
				w.Cores = int(max(1, math.Round(g.Cores.Draw(r))))
			}
			if g.Operators > 0 {
				w.Operator = operators + i%g.Operators
			} else {
				w.Operator, owners = owners[0], owners[1:]
			}
			keys += 1 + g.NewKeys
			p.Workers = append(p.Workers, w)
		}
		operators += g.Operators
	}
	for i := range p.placeWorkers(operators) {
		p.Operators = append(p.Operators, NodeName("operator", i))
	}
	for i := range s.Network.Referees {
		p.Workers = append(p.Workers, Worker{
			Name: NodeName(RoleReferee, i), Group: RoleReferee, Referee: true, Operator: -1, FirstKey: keys + i,
			Slots: s.Network.RefereeSlots, Cores: s.Network.RefereeSlots, Speed: 1, Strategy: Honest,
		})
	}
}
