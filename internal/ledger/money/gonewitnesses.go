package money

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A takedown waits for witnesses that are silent, since they may be cut off and serving. This file says which the log shows to be gone.

// GoneWitnesses returns those of a cell's link addresses at which no process serves that cell any more.
func (m *Machine) GoneWitnesses(cell uint32, addresses []string) []string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	emptied, mayServe := m.membership.isEmptied(cell), map[string]bool{}
	for name, g := range m.membership.gateways {
		// Staff have said that an emptied cell's gateways are dead, but for those that they have only waited for.
		if emptied && !slices.Contains(m.membership.cells[cell].SilentGateways, name) {
			continue
		}
		newest := map[string]bool{} // A process that restarts in place proves that the last one is gone.
		for _, run := range g.incarnations {
			newest[run.Start.LinkAddress] = run.Start.Cell == cell && !run.Left
		}
		for address, serves := range newest {
			mayServe[address] = mayServe[address] || serves
		}
	}
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		serves, known := mayServe[address]
		return serves || !known && !emptied
	})
}

// WitnessedLostCells returns the lost cells whose gateways may still vouch for each other, and so serve what they had.
// With any channels, it returns only those that one of these has been in.
func (m *Machine) WitnessedLostCells(channels ...string) (cells []uint32) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, cell := range keys(m.membership.witnesses) {
		hasHad := func(name string) bool { return HasBeenIn(m.catalog.channels[name], cell) }
		if m.membership.isLost(cell) && hasWitnesses(m.membership.witnesses[cell]) && (len(channels) == 0 || slices.ContainsFunc(channels, hasHad)) {
			cells = append(cells, cell)
		}
	}
	return cells
}

func hasWitnesses(list *pb.Witnesses) bool { return len(list.GetAddresses())+len(list.GetFormer()) > 0 }
