package playlist

// rescue has a lost cell's channel leap, as after a restore, since an archive lacks the newest positions. See journal/decisions/ledger/lost-cells.md.
func (m *Machine) rescue(ch *channel, lost Restored) {
	now := m.now
	m.leapPast(ch, lost)
	m.now = now // That puts a new group's clock forward, which only a restore may do. Here other channels are on air.
	ch.rescuedUnixMs = max(ch.rescuedUnixMs, lost.Epoch)
	m.markStale(ch)
}
