package playlist

// Live names the channels that Describe calls on air or reconnecting, in no order.
func (m *Machine) Live() (names []string) {
	for _, ch := range m.timerHeap { // Each of them waits for a time, and idle channels may be many more.
		if ch.hasBroadcast() && (ch.sending(m.now) || ch.reconnect.paused) {
			names = append(names, ch.name)
		}
	}
	return names
}
