package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/tombola-live/tombola/internal/zones"
)

// A Zone has the names of the nodes that say they run in it. A node that does not answer is in none.
type Zone struct {
	zones.Location
	Ledgers   []string `json:"ledger_nodes"`
	Gateways  []string `json:"gateways"`
	Ingests   []string `json:"ingests"`
	Recorders []string `json:"recorders"`
}

// A zonedRole is a kind of node that must outlast the loss of any one zone.
type zonedRole struct {
	plural, table string
	in            func(*Zone) *[]string
	// nodes returns how many there are, whether or not they answer.
	nodes func(*Summary) int
	// needed returns how many of so many must be left, and effect says what happens with fewer.
	needed func(all int) int
	effect string
}

func most(all int) int { return all/2 + 1 }
func one(int) int      { return 1 }

var zonedRoles = []zonedRole{
	{"ledger nodes", "ledger", func(z *Zone) *[]string { return &z.Ledgers }, func(s *Summary) int { return len(s.Ledgers) }, most, "every channel stops"},
	{
		"gateways", "gateways", func(z *Zone) *[]string { return &z.Gateways }, func(s *Summary) int { return len(s.Gateways) }, most,
		"channels can stop, and deletions are not confirmed",
	},
	{"ingest processes", "ingest", func(z *Zone) *[]string { return &z.Ingests }, func(s *Summary) int { return len(s.Ingests) }, one, "their encoders have nowhere to connect"},
	{"recorders", "recorders", func(z *Zone) *[]string { return &z.Recorders }, func(s *Summary) int { return len(s.Recorders) }, one, "recordings lose video, and do not play"},
}

// findZones sets Zones, which stays empty if no node names one. Those that name none are then first, under an empty name.
func (s *Summary) findZones() {
	s.Zones = []Zone{}
	zone := func(l zones.Location) *Zone {
		if !slices.ContainsFunc(s.Zones, func(z Zone) bool { return z.Location == l }) {
			s.Zones = append(s.Zones, Zone{l, []string{}, []string{}, []string{}, []string{}})
		}
		return &s.Zones[slices.IndexFunc(s.Zones, func(z Zone) bool { return z.Location == l })]
	}
	add := func(names *[]string, name string) { *names = append(*names, name); slices.Sort(*names) }
	for _, n := range s.Ledgers {
		if n.Problem != noAnswer {
			add(&zone(n.Location).Ledgers, n.Name)
		}
	}
	for _, g := range s.Gateways {
		if g.Answered {
			add(&zone(g.Location).Gateways, g.Name)
		}
	}
	for _, i := range s.Ingests {
		if i.Problem == "" {
			add(&zone(i.Location).Ingests, i.Name)
		}
	}
	for _, r := range s.Recorders {
		if r.Problem != absent {
			add(&zone(r.Location).Recorders, r.Name)
		}
	}
	if !slices.ContainsFunc(s.Zones, Zone.Known) {
		s.Zones = []Zone{}
	}
	slices.SortFunc(s.Zones, func(a, b Zone) int { return cmp.Compare(a.String(), b.String()) })
}

// diagnoseUnplaced reports whether only some nodes name a zone.
func (s *Summary) diagnoseUnplaced() bool {
	unplaced := len(s.Zones) > 0 && !s.Zones[0].Known()
	if unplaced {
		z := s.Zones[0]
		s.alert(AtRisk, "", "Some nodes name a zone, but "+are(slices.Concat(z.Ledgers, z.Gateways, z.Ingests, z.Recorders), "names", "name")+" none.",
			"Both copies of some video may be in one zone, and the layout cannot be checked.", "Set `zone` in each node's settings, and restart it.")
	}
	return unplaced
}

// diagnoseZones warns of a layout that the loss of one zone would stop.
func (s *Summary) diagnoseZones() {
	if s.diagnoseUnplaced() {
		return
	}
	for _, role := range zonedRoles {
		s.diagnoseLayout(role)
	}
	for _, c := range s.Cells {
		s.diagnoseCellsLayout(c)
	}
}

// diagnoseCellsLayout judges a cell's nodes and gateways as if they were a network.
func (s *Summary) diagnoseCellsLayout(c Cell) {
	own := &Summary{Ledgers: c.Nodes, Gateways: slices.DeleteFunc(slices.Clone(s.Gateways), func(g Gateway) bool { return g.Cell != c.Number })}
	nodes, gateways := zonedRoles[0], zonedRoles[1]
	nodes.plural, nodes.effect, gateways.plural = fmt.Sprint("nodes of cell ", c.Number), "its channels stop", fmt.Sprint("gateways of cell ", c.Number)
	if own.findZones(); !own.diagnoseUnplaced() {
		own.diagnoseLayout(nodes)
		own.diagnoseLayout(gateways)
	}
	s.Alerts = append(s.Alerts, own.Alerts...)
}

// diagnoseLayout says nothing while a node of the role is away, since its zone is not known and another alert names it.
func (s *Summary) diagnoseLayout(role zonedRole) {
	var fullest Zone
	all, placed := role.nodes(s), 0
	for _, z := range s.Zones {
		if placed += len(*role.in(&z)); len(*role.in(&z)) > len(*role.in(&fullest)) {
			fullest = z
		}
	}
	if there := len(*role.in(&fullest)); all > 0 && placed == all && all-there < role.needed(all) {
		s.alert(AtRisk, role.table, fmt.Sprintf("The zone %s has %d of the %d %s.", fullest, there, all, role.plural),
			"If that zone is lost, "+role.effect+".", fmt.Sprintf("Spread them so that at least %d would be left.", role.needed(all)))
	}
}

func (s *Summary) writeZones(w io.Writer, rows int) {
	table(w, rows, "ZONE\tLEDGER NODES\tGATEWAYS\tINGESTS\tRECORDERS", s.Zones, func(z Zone) []any {
		return []any{cmp.Or(z.String(), "-"), len(z.Ledgers), len(z.Gateways), len(z.Ingests), len(z.Recorders)}
	})
}
