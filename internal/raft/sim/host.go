package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
)

// A host is a machine: its disk outlives the processes that run on it.
type host struct {
	core.Member
	world *world
	disk  core.Contents
	// copies are earlier states of the disk.
	copies []core.Contents
	// A write takes up to syncTime, and a tick takes clockRate times as long as it should.
	syncTime     time.Duration
	clockRate    float64
	clockStopped bool
	// queue is the most that its link holds packets up for while it leads, and queued how long it does now.
	queue, queued time.Duration
	// process is nil while the host is down.
	*process
}

type process struct {
	core      *core.Core
	machines  [groups]*witness
	status    [groups]core.Status
	unsynced  *core.Write
	paused    bool
	postponed []func(*core.Core)
	// inbox is the next batch of requests, and open counts all that have no answer yet.
	inbox []core.Request
	open  int
}

const healthySync = 2 * time.Millisecond

func (w *world) addHost() *host {
	name := string(rune('A' + len(w.hosts)))
	h := &host{Member: core.Member{Name: name, Address: name + ":1"}, world: w, disk: emptyDisk(), syncTime: healthySync, clockRate: 1}
	w.hosts = append(w.hosts, h)
	return h
}

func (h *host) String() string { return h.Name }

func (h *host) up() bool { return h.process != nil }

func (h *host) start() {
	if h.up() {
		return
	}
	w := h.world
	w.note("start", h)
	p := &process{core: core.New(core.Config{
		Self: h.Name, Disk: clone(h.disk), Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)),
		SnapshotBytes: pick(w, 2<<10, 16<<10, 1<<20), SpreadRate: h.spreadRate(),
	})}
	p.core.Expect(w.networkFile())
	for g := range p.machines {
		p.machines[g] = newWitness(w, core.GroupID(g))
	}
	h.process = p
	var tick func()
	var missed time.Duration
	tick = func() {
		if h.process != p {
			return
		}
		h.fillLink()
		if p.paused {
			missed += core.TickInterval
		} else if !h.clockStopped {
			h.do(func(c *core.Core) { c.TickIsLate(missed); c.Tick() })
			missed = 0
		}
		w.after(time.Duration(h.clockRate*float64(core.TickInterval)), tick)
	}
	w.after(w.upTo(core.TickInterval), tick)
}

// crash loses the write that is under way, or does not: either can happen before a sync returns.
func (h *host) crash() {
	if !h.up() {
		return
	}
	h.world.note("crash", h)
	if h.unsynced != nil && h.world.chance(0.25) {
		persist(&h.disk, h.unsynced)
	} else if h.unsynced != nil {
		h.world.note("lost write", h)
	}
	h.process = nil
}

func (h *host) returnWith(disk core.Contents) {
	h.crash()
	h.disk = disk
	h.start()
}

func (h *host) resume() {
	if !h.up() || !h.paused {
		return
	}
	h.paused = false
	postponed := h.postponed
	h.postponed = nil
	for _, f := range postponed {
		h.do(f)
	}
}

// later is like do, unless the process is gone by then.
func (h *host) later(d time.Duration, f func(*core.Core)) {
	p := h.process
	h.world.after(d, func() {
		if h.process == p {
			h.do(f)
		}
	})
}

// afterDisk is like later, but work that a stalled disk holds up ends soon after the disk is mended.
func (h *host) afterDisk(d time.Duration, f func(*core.Core)) {
	const step = time.Second
	h.later(min(d, step), func(c *core.Core) {
		if d > step && h.syncTime > healthySync {
			h.afterDisk(d-step, f)
		} else {
			f(c)
		}
	})
}

// do is the simulator's driver: it gives the core one event, and carries out the actions.
func (h *host) do(f func(*core.Core)) {
	switch {
	case !h.up():
		return
	case h.paused:
		h.postponed = append(h.postponed, f)
		return
	}
	if f(h.core); h.core.Outgrown() {
		require(h == h.world.victim, "%s gave up a good disk", h)
		h.world.note("outgrown disk", h)
		h.returnWith(emptyDisk())
		return
	}
	actions := h.core.Take()
	for _, t := range actions.Tasks {
		h.perform(t)
	}
	for _, p := range actions.Packets {
		h.world.send(h, p)
	}
	if w := actions.Write; w != nil {
		h.unsynced = w
		h.afterDisk(h.world.upTo(h.syncTime), func(c *core.Core) {
			persist(&h.disk, w)
			h.unsynced = nil
			c.Written()
		})
	}
}

func (h *host) perform(t core.Task) {
	w, m := h.world, h.machines[t.Group]
	switch {
	case t.Status != nil:
		h.status[t.Group] = *t.Status
		if t.Status.Leading {
			w.note("leader", h, "group", t.Group, "term", t.Status.Term)
			w.histories[t.Group].elected(t.Status.Term, h.process)
		}
	case t.Snapshot != nil:
		t.Snapshot.Data = m.Snapshot()
		h.afterDisk(w.upTo(10*h.syncTime), func(c *core.Core) { c.Snapshotted(t.Group, t.Snapshot) })
	default:
		err := t.Run(m)
		require(err == nil, "%s stopped: %v", h, err)
	}
}

func emptyDisk() core.Contents { return core.Contents{Groups: make([]core.Saved, groups)} }

func clone(disk core.Contents) core.Contents {
	disk.Groups = slices.Clone(disk.Groups)
	for g := range disk.Groups {
		disk.Groups[g].Entries = slices.Clone(disk.Groups[g].Entries)
	}
	return disk
}

func persist(disk *core.Contents, w *core.Write) {
	if w.History != nil {
		disk.History = *w.History
	}
	if w.Known != nil {
		disk.Known = w.Known
	}
	for _, c := range w.Changes {
		g := &disk.Groups[c.Group]
		g.State = c.State
		if c.Install != nil {
			g.Snapshot, g.Entries = *c.Install, nil
		}
		if c.Compact != nil {
			g.Snapshot, g.Entries = *c.Compact, g.Entries[c.Compact.Index-g.Snapshot.Index:]
		}
		if c.Truncate {
			g.Entries = g.Entries[:c.Entries[0].GetIndex()-g.Snapshot.Index-1]
		}
		last := g.Snapshot.Index + uint64(len(g.Entries))
		require(len(c.Entries) == 0 || c.Entries[0].GetIndex() == last+1, "a write does not join the log on disk at %d", last)
		g.Entries = append(g.Entries, c.Entries...)
	}
}

// spreadRate is that of a small machine for the first member, and of a large one for the rest.
func (h *host) spreadRate() int {
	if h.Name == "A" {
		return 2 << 20
	}
	return 16 << 20
}
