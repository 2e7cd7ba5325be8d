package playlist

// Live names the channels that Describe calls on air or reconnecting, in no order.
func (m *Machine) Live() (names []string) {
	for name, ch := range m.channels {
		if ch.hasBroadcast() && (ch.sending(m.now) || ch.reconnect.paused) {
			names = append(names, name)
		}
	}
	return names
}
