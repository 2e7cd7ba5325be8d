package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft/core"
)

// A history is the one order in which a group's commands must be applied, on every node, for ever.
// With every reply placed in that order after all that were acknowledged before its request, a run is linearizable.
type history struct {
	// order holds request ids, and position is its inverse, counted from 1.
	order    []uint64
	position map[uint64]int
	// refused holds the requests of which a client was told that nothing was proposed.
	refused map[uint64]bool
	// seen is the highest position that any client has been shown.
	seen    int
	leaders map[uint64]*process
}

func newHistory() *history {
	return &history{position: map[uint64]int{}, refused: map[uint64]bool{}, leaders: map[uint64]*process{}}
}

func (h *history) elected(term uint64, p *process) {
	require(h.leaders[term] == nil || h.leaders[term] == p, "two leaders in term %d", term)
	h.leaders[term] = p
}

// A witness is a machine that checks each command against the history, and passes group 0's to the money machine.
type witness struct {
	world   *world
	history *history
	applied int
	money   *money.Machine
}

type outcome struct {
	id       uint64
	position int
	result   money.Result
}

func newWitness(w *world, g core.GroupID) *witness {
	m := &witness{world: w, history: w.histories[g]}
	if g == 0 {
		m.money = money.New()
	}
	return m
}

func (m *witness) Apply(cmd []byte) any {
	h, id := m.history, binary.BigEndian.Uint64(cmd)
	m.applied++
	first := m.applied > len(h.order)
	if first {
		require(h.position[id] == 0, "request %d was applied twice", id)
		require(!h.refused[id], "request %d was refused, and yet applied", id)
		h.order, h.position[id] = append(h.order, id), m.applied
	}
	require(h.order[m.applied-1] == id, "a committed command was lost: position %d held request %d, and now holds %d", m.applied, h.order[m.applied-1], id)
	out := outcome{id: id, position: m.applied}
	if m.money != nil {
		out.result = m.money.Apply(cmd[8:]).(money.Result)
		if first {
			m.world.bank.audit(cmd[8:], out.result, m.money)
		}
	}
	return out
}

func (m *witness) Snapshot() []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(m.applied))
	if m.money != nil {
		data = append(data, m.money.Snapshot()...)
	}
	return data
}

func (m *witness) Restore(data []byte) error {
	m.applied = int(binary.BigEndian.Uint64(data))
	if m.money != nil {
		return m.money.Restore(data[8:])
	}
	return nil
}

// leader returns any host that thinks it leads, deposed ones too, or failing that any host.
func (w *world) leader(g core.GroupID) *host {
	var leaders []*host
	for _, h := range w.hosts {
		if h.up() && h.status[g].Leading {
			leaders = append(leaders, h)
		}
	}
	if len(leaders) == 0 || w.chance(0.05) {
		leaders = w.hosts
	}
	return pick(w, leaders...)
}

// propose sends a command once, as a client would. It calls acknowledged if a node says that it was applied.
func (w *world) propose(h *host, g core.GroupID, cmd []byte, acknowledged func(money.Result)) {
	w.serial++
	history, id, before, answered := w.histories[g], uint64(w.serial), w.histories[g].seen, false
	done := func(result any, err error) {
		require(!answered, "request %d was answered twice", id)
		answered = true
		if _, refused := errors.AsType[*core.NotLeaderError](err); refused {
			require(history.position[id] == 0, "request %d was applied, and yet refused", id)
			history.refused[id] = true
		}
		if err != nil {
			return
		}
		out := result.(outcome)
		require(out.id == id, "request %d got the result of request %d", id, out.id)
		require(out.position > before, "not linearizable: request %d is at %d, though %d was seen before it", id, out.position, before)
		history.seen = max(history.seen, out.position)
		w.counts["acknowledged"]++
		acknowledged(out.result)
	}
	request := core.Request{Group: g, Command: append(binary.BigEndian.AppendUint64(nil, id), cmd...), Done: done}
	w.submit(h, request)
}

func (w *world) read(h *host, g core.GroupID) {
	history, before := w.histories[g], w.histories[g].seen
	w.submit(h, core.Request{Group: g, ReadIndex: true, Done: func(_ any, err error) {
		if err == nil {
			applied := h.machines[g].applied
			require(applied >= before, "not linearizable: %s read at %d, though %d was seen before", h, applied, before)
			history.seen = max(history.seen, applied)
			w.counts["read"]++
		}
	}})
}

// submit gathers requests for a moment, so that some share an entry.
func (w *world) submit(h *host, r core.Request) {
	if !h.up() {
		return
	}
	p, done := h.process, r.Done
	p.open++
	r.Done = func(result any, err error) {
		p.open--
		done(result, err)
	}
	if p.inbox = append(p.inbox, r); len(p.inbox) == 1 {
		h.later(w.upTo(10*time.Millisecond), func(c *core.Core) {
			batch := p.inbox
			p.inbox = nil
			c.Submit(batch)
		})
	}
}

// checkWhole requires a healed cluster to serve again, and its members to end up the same.
func (w *world) checkWhole() {
	w.await("the change of members", func() bool { return w.change == nil })
	for g, history := range w.histories {
		before := len(history.order)
		w.await(fmt.Sprint("a commit in group ", g), func() bool { return history.seen > before })
	}
	w.idle = true
	members := slices.DeleteFunc(slices.Clone(w.members), func(h *host) bool { return h == w.dead })
	w.await("every member catching up and answering its clients", func() bool {
		for _, h := range members {
			for g, history := range w.histories {
				if !h.up() || h.open > 0 || !h.status[g].Serving || h.machines[g].applied < len(history.order) {
					return false
				}
			}
		}
		return true
	})
	for _, h := range members {
		require(bytes.Equal(h.machines[0].Snapshot(), members[0].machines[0].Snapshot()), "%s and %s hold different money", h, members[0])
		w.bank.checkWins(h.machines[0].money)
	}
}
