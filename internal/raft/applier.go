package raft

import (
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/tombola-live/tombola/internal/raft/core"
)

// An applier runs one group's machine, so that a slow command or snapshot delays no heartbeat and no other group.
type applier struct {
	node    *Node
	group   GroupID
	machine Machine
	status  atomic.Pointer[Status]

	mu    sync.Mutex
	tasks []core.Task // The core stops taking entries when too many wait here.
	wake  chan struct{}
}

func newApplier(n *Node, g GroupID, m Machine) *applier {
	a := &applier{node: n, group: g, machine: m, wake: make(chan struct{}, 1)}
	a.status.Store(new(Status))
	return a
}

func (a *applier) add(t core.Task) {
	a.mu.Lock()
	a.tasks = append(a.tasks, t)
	a.mu.Unlock()
	// Nobody waits for a follower's machine, so its commands gather until the next tick, which saves a wake-up for each batch.
	if !t.Unawaited {
		signal(a.wake)
	}
}

// nudge runs the tasks that have gathered.
func (a *applier) nudge() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.tasks) > 0 {
		signal(a.wake)
	}
}

func (a *applier) run() {
	var tasks []core.Task
	for range a.wake {
		a.mu.Lock()
		tasks, a.tasks = a.tasks, tasks[:0]
		a.mu.Unlock()
		for _, t := range tasks {
			switch {
			case t.Status != nil:
				a.announce(t.Status)
			case t.Snapshot != nil:
				a.snapshot(t.Snapshot)
			default:
				if err := t.Run(a.machine); err != nil {
					a.node.fail(err)
					return
				}
			}
		}
		clear(tasks)
	}
}

func (a *applier) snapshot(s *core.Snapshot) {
	n := a.node
	encode := a.machine.Freeze()
	n.saving.Go(func() {
		var err error
		if s.Filed, err = n.disk.SaveSnapshot(a.group, s, encode); err != nil {
			n.fail(err)
			return
		}
		snapshotBytes.WithLabelValues(a.label()).Set(float64(s.Filed))
		n.event(func(c *core.Core) { c.Snapshotted(a.group, s) })
	})
}

func (a *applier) announce(now *Status) {
	before := a.status.Swap(now)
	terms.WithLabelValues(a.label()).Set(float64(now.Term))
	serving.WithLabelValues(a.label()).Set(gauge(now.Serving && !now.Stalled))
	leading.WithLabelValues(a.label()).Set(gauge(now.Leading))
	if now.Leading == before.Leading {
		return
	}
	slog.Info("leadership changed", "node", a.node.name, "group", a.group, "leading", now.Leading, "term", now.Term)
	if a.node.cfg.OnLeader != nil {
		a.node.cfg.OnLeader(a.group, now.Leading)
	}
}

func (a *applier) label() string { return strconv.Itoa(int(a.group)) }
