package money

import "slices"

// WithUnawareCells adds to some cells those that have not heard of the last restore, while their gateways may still hold leases.
// The restore may have lost a move, so such a cell may be serving any channel.
func (m *Machine) WithUnawareCells(cells []uint32) []uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if !m.leasesMayPredateRestore() {
		return cells
	}
	for _, cell := range m.membership.activeCells()[1:] {
		if standby := m.funds.standbys[cell]; standby.GetSecretFrom() > 0 && !slices.Contains(cells, cell) {
			cells = append(slices.Clip(cells), cell)
		}
	}
	return cells
}
