package playlist

// Remembers reports whether the group has a channel of this name whose channel control has fewer ends than below.
func (m *Machine) Remembers(channel string, below uint64) bool {
	ch := m.channels[channel]
	return ch != nil && ch.control.Ends < below
}

// forget drops a deleted channel with its numbers and its usage, once nothing of it waits for the clock.
// A later channel of its name begins with that many ends, so a late copy of the command leaves that one alone.
func (m *Machine) forget(channel string, below uint64) {
	if m.Remembers(channel, below) && m.channels[channel].nextDue(m.version) == never {
		delete(m.channels, channel)
		delete(m.withWrongOutputs, channel)
		delete(m.withStaleControl, channel)
		delete(m.withCellOrders, channel)
	}
}
