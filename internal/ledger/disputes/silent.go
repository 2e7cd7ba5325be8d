package disputes

import (
	"maps"
	"slices"
	"time"
)

// A gateway may have filed a dispute only with a node that the leader cannot reach. So gateways poll just those nodes.

// pollSilentFor outlasts the leader's first copy from a node that it hears again.
const pollSilentFor = 2 * listTimeout

// noteSilent takes the nodes that the leader does not hear. It needs the lock.
func (d *Tracker) noteSilent(addresses []string) {
	for _, address := range addresses {
		d.silent[address] = time.Now()
	}
	maps.DeleteFunc(d.silent, func(_ string, named time.Time) bool { return time.Since(named) > pollSilentFor })
}

// polledNodes returns the addresses of the nodes whose disputes are listed.
func (d *Tracker) polledNodes() []string {
	if d.config.Polls {
		return d.config.Nodes.Addresses()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(d.silent))
}
