package roster

import (
	"slices"
	"time"
)

// Each node has its own view of which recorders are present, and so of each channel's owner. A recorder may rely on a view for LeaseTime.
// A node never lets two rely on views that name different owners, so of two majorities of nodes, at most one names any recorder.

// LeaseTime ends before a node can take a silent recorder for absent.
const LeaseTime = AbsentAfter - 2*CallEvery

// Present answers a recorder that has just been heard. mayLease is false while another may still rely on a view without it.
func (r *Roster) Present(recorder string) (present []string, mayLease bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	caller := r.members[recorder]
	if caller == nil {
		return nil, false
	}
	// After a start or a pause, the node does not know what it has said.
	othersHaveStopped := time.Since(r.listeningSince) >= LeaseTime
	for name, m := range r.members {
		if !m.absent() {
			present = append(present, name)
		}
		if m != caller && m.mayRelyOnViewWithout(recorder) {
			othersHaveStopped = false
		}
	}
	slices.Sort(present)
	caller.lastSent = present
	return present, othersHaveStopped || time.Since(caller.arrived) >= LeaseTime
}

func (m *member) mayRelyOnViewWithout(recorder string) bool {
	knowsOfIt := slices.Contains(m.lastTaken, recorder) && slices.Contains(m.lastSent, recorder)
	return !knowsOfIt && time.Since(m.heard) <= LeaseTime
}
