package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// allInPrefix and a cell's name stand for its nodes, and all that serve it.
const allInPrefix = "all-in-"

// CellName returns what stands for the nodes of a cell's Raft cluster.
func CellName(cell uint32) string { return fmt.Sprint(RoleCell, "-", cell) }

// CellNodes lists the names of a cell's own nodes.
func (p *Plan) CellNodes(cell uint32) (nodes []string) {
	for i := range p.Network.CellNodes {
		nodes = append(nodes, cluster.CellNodeName(cell, i))
	}
	return nodes
}

// CellOf returns the cell that a node is of, or serves. Gateways, referees and recorders are shared out in runs of equal length.
func (p *Plan) CellOf(node string) uint32 {
	role, rest, _ := strings.Cut(node, "-")
	first, _, _ := strings.Cut(rest, "-")
	number, _ := strconv.Atoi(first)
	counts := map[string]int{RoleGateway: p.Network.Gateways, RoleReferee: p.Network.Referees, RoleRecorder: p.Network.Recorders}
	switch {
	case role == RoleCell:
		return uint32(number)
	case role == RoleWorker:
		return p.Workers[number-1].Cell
	case counts[role] > 0 && p.Network.Cells > 0:
		return uint32(1 + (number-1)*p.Network.Cells/counts[role])
	}
	return 0
}

// CellOfChannel returns that of the gateway that it tries first.
func (p *Plan) CellOfChannel(c *Channel) uint32 { return p.CellOf(NodeName(RoleGateway, c.Gateway)) }

// cellCandidates returns nil for a name that is not about a whole cell.
func (p *Plan) cellCandidates(on string) (nodes []string) {
	for cell := uint32(1); cell <= uint32(p.Network.Cells); cell++ {
		switch on {
		case CellName(cell):
			return p.CellNodes(cell)
		case allInPrefix + CellName(cell):
			for _, role := range roles {
				nodes = append(nodes, p.Nodes(role)...)
			}
			return slices.DeleteFunc(nodes, func(node string) bool { return p.CellOf(node) != cell })
		}
	}
	return nil
}

// placeWorkers deals each group among the cells, unless it names one. Staff assign an operator's cell, so each is split into one for every cell.
func (p *Plan) placeWorkers(operators int) (inAll int) {
	if p.Network.Cells == 0 {
		return operators
	}
	dealt := map[string]int{}
	for i := range p.Workers {
		w := &p.Workers[i]
		if w.Cell = uint32(p.Scenario.Workers[w.Group].Cell); w.Cell == 0 {
			w.Cell = uint32(1 + dealt[w.Group]%p.Network.Cells)
		}
		dealt[w.Group]++
		w.Operator += int(w.Cell-1) * operators
	}
	return operators * p.Network.Cells
}

func (s *Scenario) checkCells(need func(ok bool, format string, args ...any)) {
	n := s.Network
	need(n.Cells == 0 || n.Cells > 0 && n.CellNodes > 0, "network needs cells of 0 or more, and cell_nodes above 0")
	need(n.Gateways >= 2*n.Cells && n.Referees >= n.Cells && (n.Recorders == 0 || n.Recorders >= n.Cells),
		"each of network.cells needs two of the gateways, a referee, and a recorder if there is any")
	for name, g := range s.Workers {
		need(g.Cell >= 0 && g.Cell <= n.Cells, "workers.%s.cell: there is no cell %d", name, g.Cell)
	}
	for name, g := range s.Faults {
		onCells := !slices.ContainsFunc(g.On, func(on string) bool { return !strings.HasPrefix(on, RoleCell+"-") || strings.Count(on, "-") > 1 })
		need(!slices.Contains(g.Do, LoseCell) || onCells && g.InTurnS == 0, "faults.%s: %s is for a whole cell, such as cell-1", name, LoseCell)
	}
}
