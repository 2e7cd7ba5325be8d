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
	for _, cell := range keys(m.membership.cells) {
		if m.mayBeUnaware(cell) && !slices.Contains(cells, cell) {
			cells = append(slices.Clip(cells), cell)
		}
	}
	return cells
}

// mayBeUnaware is also true of a cell whose first exchange the backup lacks, and of a lost one until its gateways have left.
func (s *state) mayBeUnaware(cell uint32) bool {
	standby, life := s.funds.standbys[cell], s.lineage.Present
	return !s.membership.isEmptied(cell) && (standby.GetSecretFrom() > 0 || life.GetRestoredUnixMs() > 0 && standby.GetLifeUnixMs() != Name(life))
}
