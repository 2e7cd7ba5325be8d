package core

import (
	"encoding/binary"
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Machine is a deterministic state machine. Its methods are called from one
// goroutine at a time; its owner locks against its own readers.
type Machine interface {
	// Apply runs a committed command. It may keep cmd, but must not change it.
	// It returns an error only for a command that it cannot read. The node then stops, since it could not keep in step.
	Apply(cmd []byte) any
	// Restore replaces the whole state with a snapshot's data, which it must not change.
	Restore(snapshot []byte) error
}

// Status is what a node knows of one group.
type Status struct {
	// Leading is true on the leader, once its machine has applied all that came before its term.
	Leading bool
	// Serving is true once the node has recovered and knows a leader.
	Serving bool
	// Stalled is true while one of its disks has hung. Its machine may then stand still, however well it hears its leader.
	Stalled bool
	Leader  Member
	Term    uint64
}

// A Task is work that must keep its place among a machine's commands. One of Run, Snapshot and Status is set.
type Task struct {
	Group GroupID
	// Run changes the machine and answers requests. After an error the node must stop.
	Run func(Machine) error
	// Snapshot asks the driver to save the machine's state, fill in Data or Filed, and call Snapshotted.
	Snapshot *Snapshot
	// Status holds from here on.
	Status *Status
	// Unawaited says that no request waits for it, as on a follower.
	Unawaited bool
}

// maxBacklogBytes bounds the log that can pile up behind a machine or a snapshot that is stuck.
const maxBacklogBytes = 256 << 20

func (g *group) swamped() bool { return g.sinceSnapshot > g.snapshotEvery()+maxBacklogBytes }

func (g *group) task(t Task) {
	t.Group = g.id
	g.core.out.Tasks = append(g.core.out.Tasks, t)
}

// An entry holds a batch of commands, each behind its length.
func appendCommand(data, cmd []byte) []byte {
	return append(binary.BigEndian.AppendUint32(data, uint32(len(cmd))), cmd...)
}

func (g *group) apply(e *pb.Entry) {
	g.applied = EntryID{e.GetTerm(), e.GetIndex()}
	g.sinceSnapshot += len(e.Data) + entryOverheadBytes
	requests := g.takeRequests(g.applied)
	if e.GetType() == pb.EntryConfChange {
		g.applyMembership(e)
		g.finish(requests, g.membership.Version, nil)
		return
	}
	g.task(Task{Unawaited: g.lead == nil, Run: func(m Machine) error {
		for i, data := 0, e.Data; len(data) > 0; i++ {
			end := 4 + binary.BigEndian.Uint32(data)
			result := m.Apply(data[4:end:end])
			if err, unreadable := result.(error); unreadable {
				return fmt.Errorf("group %d cannot read entry %d: %w", g.id, e.GetIndex(), err)
			}
			if data = data[end:]; requests != nil {
				requests[i].Done(result, nil)
			}
		}
		return nil
	}})
}

func (g *group) finish(requests []Request, result any, err error) {
	if len(requests) == 0 {
		return
	}
	g.task(Task{Run: func(Machine) error {
		for _, r := range requests {
			r.Done(result, err)
		}
		return nil
	}})
}

func (g *group) restore(s Snapshot) {
	g.log.install(s)
	g.applied, g.sinceSnapshot = g.log.base, 0
	g.setMembership(s.Membership)
	if s.Index <= firstIndex {
		return
	}
	g.task(Task{Run: func(m Machine) error {
		if err := m.Restore(s.Data); err != nil {
			return fmt.Errorf("group %d cannot read its snapshot at entry %d: %w", g.id, s.Index, err)
		}
		return nil
	}})
}

// snapshotEvery grows with the state, so that snapshots never cost more to write than the log does.
// Each node staggers it differently, or all would slow their disks at the same moment.
func (g *group) snapshotEvery() int {
	least := max(g.core.snapshotBytes, g.log.snapshot.size())
	return least + int(g.stagger*float64(least))
}

func (g *group) maybeSnapshot() {
	if !g.snapshotting && (g.sinceSnapshot >= g.snapshotEvery() || g.log.snapshot.Membership.Index != g.membership.Index) {
		g.snapshotting, g.sinceSnapshot, g.stagger = true, 0, g.core.rand.Float64()
		g.task(Task{Snapshot: &Snapshot{Index: g.applied.Index, Term: g.applied.Term, Membership: g.membership}})
	}
}

// Snapshotted reports that the snapshot which a Task asked for is saved.
func (c *Core) Snapshotted(id GroupID, s *Snapshot) {
	g := c.groups[id]
	g.snapshotting = false
	if s.Index > g.log.snapshot.Index {
		g.log.compact(*s, max(c.snapshotBytes, s.size()/4))
		g.write(Change{Compact: s})
	}
	c.settle()
}

func (g *group) publish() {
	status := Status{Term: g.state.Term, Stalled: g.core.stalled()}
	if g.recovery == nil {
		status.Leader = g.membership.member(g.leader)
		status.Leading, status.Serving = g.leading(), status.Leader.Name != ""
	}
	if status != g.status {
		g.status = status
		g.task(Task{Status: new(status)})
	}
}
