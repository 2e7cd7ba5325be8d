package roster

import (
	"math/rand/v2"
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Each node has its own view of which recorders are present, and so of each channel's owner. A recorder may rely on a view for LeaseTime.
// A node never lets two rely on views that name different owners, so of two majorities of nodes, at most one names any recorder.

// LeaseTime ends before a node can take a silent recorder for absent.
const LeaseTime = AbsentAfter - 2*CallEvery

// A view names the present recorders. Its id tells it from an earlier one with the same names. A recorder of version 8 repeats none.
type view struct {
	present []string
	id      uint64
}

// TellPresent answers a recorder that has just been heard. It may not lease while another may still rely on a view without it.
func (r *Roster) TellPresent(recorder string, reply *pb.FollowResponse) {
	r.mu.Lock()
	defer r.mu.Unlock()
	caller := r.members[recorder]
	if caller == nil {
		return
	}
	// After a start or a pause, the node does not know what it has said.
	othersHaveStopped := time.Since(r.listeningSince) >= LeaseTime
	var present []string
	for name, m := range r.members {
		if !m.absent() {
			present = append(present, name)
		}
		if m != caller && m.mayRelyOnViewWithout(recorder) {
			othersHaveStopped = false
		}
	}
	slices.Sort(present)
	if !slices.Equal(present, caller.lastSent.present) {
		caller.lastSent = view{present, rand.Uint64() | 1}
	}
	reply.Present, reply.PresentId = present, caller.lastSent.id
	reply.MayLease = othersHaveStopped || time.Since(caller.arrived) >= LeaseTime
}

func (m *member) mayRelyOnViewWithout(recorder string) bool {
	hasTakenIt := m.lastTaken.id == m.lastSent.id || m.lastTaken.id == 0 && slices.Contains(m.lastTaken.present, recorder)
	knowsOfIt := hasTakenIt && slices.Contains(m.lastSent.present, recorder)
	return !knowsOfIt && time.Since(m.heard) <= LeaseTime
}
