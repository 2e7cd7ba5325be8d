package playlist

import (
	"maps"
	"slices"
)

// A channel's control only ever moves forward, by its counts and versions. A restore takes the money group's back, while a cell on
// nodes of its own lives on. So that cell's controls become stale, and each channel starts nothing until its control has been replaced.

// markStale is for a channel whose control may be ahead of the money group's, or behind it.
func (m *Machine) markStale(ch *channel) {
	if m.withStaleControl == nil {
		m.withStaleControl = map[string]bool{}
	}
	ch.controlIsStale, m.withStaleControl[ch.name] = true, true
}

// StaleControls names the channels that wait for a ResetControl.
func (m *Machine) StaleControls() []string { return slices.Collect(maps.Keys(m.withStaleControl)) }

func (m *Machine) resetControl(name string, control ChannelControl, out *Outcome) {
	ch := m.channels[name]
	if ch == nil || !ch.controlIsStale {
		return
	}
	ch.controlIsStale = false
	delete(m.withStaleControl, name)
	if ch.arbiter.ends = min(ch.arbiter.ends, control.Ends); ch.control.Ends >= control.Ends {
		ch.control.Ends, ch.control.Suspended, ch.control.Counted = control.Ends, control.Suspended, control.Counted
	}
	ch.setAccess(control.Access)
	m.applyControl(ch, control)
	m.settle(ch, out)
}
