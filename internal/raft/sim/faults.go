package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
)

const maxHosts = 8

type faults struct {
	shape  Shape
	healed bool
	// victim lost its disk, and has not been seen to recover. No other disk is lost meanwhile.
	victim *host
	// change is the change of members that an operator is waiting for.
	change *change
	// reshaped is set once the members may differ from the first.
	reshaped bool
	// members are those that the operator knows of.
	members []*host
	// dead stays down after the run is healed.
	dead *host
}

type change struct {
	host *host
	add  bool
}

// misbehave draws faults until the run is healed. Each run has its own mix, and leaves some
// kinds out, because a run with every fault at once spends its time without a leader.
func (w *world) misbehave() {
	mix := []func(){w.mend, w.mend, w.restartOne}
	for _, fault := range []func(){
		w.restartOne, w.losePower, w.loseDisk, w.loseDisk, w.loseDisk, w.partition, w.partition, w.cutLinks,
		w.pause, w.spoilNetwork, w.slowDisk, w.skewClock, w.retire, w.changeMembers,
	} {
		if w.chance(0.65) {
			mix = append(mix, fault)
		}
	}
	if w.shape.restless {
		mix = append(mix, w.changeMembers, w.changeMembers, w.changeMembers, w.loseDisk)
	}
	pace := pick(w, 100*time.Millisecond, 250*time.Millisecond, 600*time.Millisecond)
	if w.shape.narrow {
		pace *= 10
		for _, h := range w.hosts {
			h.queue = pick(w, 0, 600*time.Millisecond, time.Second, 3*time.Second)
		}
	}
	w.every(pace, func() bool {
		if !w.healed {
			pick(w, mix...)()
		}
		return !w.healed
	})
	w.every(300*time.Millisecond, func() bool {
		h := pick(w, w.hosts...)
		h.copies = append(h.copies, clone(h.disk))
		return !w.healed
	})
}

// target favours leaders, whose faults matter most.
func (w *world) target() *host {
	if w.chance(0.4) {
		return w.leader(pick[core.GroupID](w, 0, 1))
	}
	return pick(w, w.hosts...)
}

func (w *world) downtime() time.Duration {
	return w.upTo(pick(w, 5*time.Millisecond, 200*time.Millisecond, 2*time.Second))
}

func (w *world) restart(h *host) {
	h.crash()
	w.after(w.downtime(), func() {
		if !w.healed {
			h.start()
		}
	})
}

func (w *world) restartOne() { w.restart(w.target()) }

func (w *world) losePower() {
	w.note("power loss")
	for _, h := range w.hosts {
		if w.chance(0.9) {
			w.restart(h)
		}
	}
}

// diskIsBad reports whether the last host to lose its disk has yet to recover.
func (w *world) diskIsBad() bool {
	return w.victim != nil && (!w.victim.up() || !w.victim.core.Recovered())
}

// loseDisk spares a ledger that has, or may have, one member. Its disk is the only copy.
func (w *world) loseDisk() {
	if len(w.members) == 1 || len(w.members) == 2 && w.change != nil && !w.change.add {
		return
	}
	h := w.target()
	if w.diskIsBad() {
		h = w.victim
	}
	w.victim = h
	w.restart(h)
	if len(h.copies) == 0 || w.chance(0.4) {
		w.note("empty disk", h)
		h.disk = emptyDisk()
	} else {
		w.note("old disk", h)
		h.disk = clone(pick(w, pick(w, h.copies...), h.copies[len(h.copies)-1]))
	}
}

func (w *world) partition() {
	side := []*host{w.target(), pick(w, w.hosts...)}[:pick(w, 1, 2)]
	out, in := true, true
	if w.chance(0.4) {
		out = w.chance(0.5)
		in = !out
	}
	w.note("partition", side, "out", out, "in", in)
	clear(w.network.cut)
	w.isolate(out, in, side...)
}

func (w *world) cutLinks() {
	for range w.hosts {
		link := [2]*host{w.target(), w.target()}
		w.note("one-way cut", link)
		w.network.cut[link] = true
	}
}

func (w *world) pause() {
	if h := w.target(); h.up() {
		w.note("pause", h)
		h.paused = true
		w.after(w.downtime(), h.resume)
	}
}

func (w *world) spoilNetwork() {
	n := &w.network
	n.lost, n.repeated, n.late = pick(w, 0, 0.02, 0.2), pick(w, 0, 0.2), pick(w, 0, 0.02, 0.3)
	n.jitter = pick(w, 0, 5*time.Millisecond, 60*time.Millisecond)
	w.note("bad network", n.lost, n.repeated, n.late, n.jitter)
}

func (w *world) slowDisk() {
	syncTime := pick(w, 30*time.Millisecond, 200*time.Millisecond)
	for _, h := range w.hosts {
		h.syncTime = pick(w, syncTime, syncTime, healthySync)
	}
	if w.chance(0.2) {
		w.target().syncTime = 5 * time.Second
	}
	w.note("slow disks")
}

func (w *world) skewClock() {
	h := w.target()
	h.clockRate = pick(w, 0.2, 0.5, 2, 5)
	h.clockStopped = w.chance(0.3)
	w.note("wrong clock", h, h.clockRate, h.clockStopped)
}

// retire stops a node as a rolling restart does.
func (w *world) retire() {
	h := w.target()
	w.note("retire", h)
	h.do((*core.Core).Retire)
	w.after(w.upTo(300*time.Millisecond), func() {
		if h.crash(); h != w.dead {
			h.start()
		}
	})
}

func (w *world) mend() {
	w.note("mend")
	clear(w.network.cut)
	if w.chance(0.3) {
		w.mendAll()
	}
}

func (w *world) mendAll() {
	w.network = network{cut: map[[2]*host]bool{}}
	for _, h := range w.hosts {
		h.syncTime, h.clockRate, h.clockStopped = healthySync, 1, false
	}
}

// changeMembers acts as an operator: it repeats one change until that is complete.
func (w *world) changeMembers() {
	leader := w.leader(0)
	if w.change != nil || !leader.up() || !leader.status[0].Leading {
		return
	}
	members := w.members
	switch {
	case len(members) == 2 && w.diskIsBad():
		return
	case len(members) > w.shape.least && (len(members) == w.shape.most || w.chance(0.5)):
		w.change = &change{host: pick(w, members...)}
	case len(w.hosts) < maxHosts:
		w.change = &change{host: w.addHost(), add: true}
		w.change.host.start()
	default:
		return
	}
	w.pursue(w.change)
}

// networkFile names the members that the operator knows of.
func (w *world) networkFile() (names []string) {
	for _, h := range w.members {
		names = append(names, h.Name)
	}
	return names
}

func (w *world) pursue(current *change) {
	w.change, w.reshaped = current, true
	w.every(200*time.Millisecond, func() bool {
		if w.change == current {
			w.tryChange(w.leader(0), current)
		}
		return w.change == current
	})
}

func (w *world) tryChange(h *host, c *change) {
	done := func(version any, err error) {
		if err == nil && w.change == c && h.core.Changed(version.(uint64), c.host.Name) {
			w.note("members changed", c.host, "added", c.add)
			w.counts[fmt.Sprint("changed from ", len(w.members), " members")]++
			w.change = nil
			if c.add {
				w.members = append(w.members, c.host)
			} else {
				w.members = slices.DeleteFunc(w.members, func(h *host) bool { return h == c.host })
			}
		}
	}
	h.do(func(node *core.Core) {
		if c.add {
			// A node that has been taught may lose its disk before it is added, so every second add does not wait for it.
			if caughtUp, _ := node.Teach(c.host.Member); caughtUp || len(w.hosts)%2 == 0 {
				node.AddMember(c.host.Member, done)
			}
		} else {
			node.RemoveMember(c.host.Name, done)
		}
	})
}

// heal ends all faults, except that one node of five may stay down for good, while another restarts.
func (w *world) heal() {
	w.note("heal")
	w.healed = true
	for _, h := range w.hosts {
		h.queue, h.queued = 0, 0
	}
	w.mendAll()
	if len(w.hosts) == 5 && !w.reshaped && w.chance(0.5) {
		w.dead = pick(w, w.hosts...)
		w.note("down for good", w.dead)
		w.dead.crash()
		pick(w, w.hosts...).crash()
	}
	for _, h := range w.hosts {
		if h != w.dead {
			h.resume()
			h.start()
		}
	}
}
