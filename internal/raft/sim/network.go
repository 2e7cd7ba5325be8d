package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/proof/canon"
)

const healthyDelay = time.Millisecond

type network struct {
	// cut holds the directions in which nothing arrives.
	cut map[[2]*host]bool
	// These are each packet's chances.
	lost, repeated, late float64
	// jitter is added to healthyDelay.
	jitter time.Duration
	// withhold, if set, sees every packet and can keep it from arriving.
	withhold func(from, to *host, data []byte) bool
}

func (w *world) send(from *host, p *core.Packet) {
	data := canon.Marshal(p)
	_, _ = w.digest.Write(binary.BigEndian.AppendUint64(data, uint64(w.now))) // A hash takes everything.
	if p.HasSnapshot() {
		w.note("snapshot sent", from, p.To)
		from.later(w.upTo(50*time.Millisecond), func(c *core.Core) { c.SnapshotSent(p) })
	}
	if p.Hello != nil && p.Hello.PassedOver && from.core.PassedOver() == "its link was full" {
		w.counts["congested"]++
	}
	for _, to := range w.hosts {
		if to == from || p.To != "" && p.To != to.Name {
			continue
		}
		if w.network.withhold != nil && w.network.withhold(from, to, data) {
			continue
		}
		if w.network.cut[[2]*host{from, to}] || w.chance(w.network.lost) {
			continue
		}
		w.deliver(from, to, data)
		if w.chance(w.network.repeated) {
			w.deliver(from, to, data)
		}
	}
}

// deliver can bring a packet after both ends have restarted, which no real link would.
func (w *world) deliver(from, to *host, data []byte) {
	delay := from.queued + w.upTo(healthyDelay+w.network.jitter)
	if w.chance(w.network.late) {
		delay = w.upTo(2 * time.Second)
	}
	w.after(delay, func() {
		to.do(func(c *core.Core) {
			p := new(core.Packet)
			require(canon.Unmarshal(data, p) == nil, "%s cannot decode a packet from %s", to, from)
			c.Receive(from.Name, p)
		})
	})
}

// fillLink lets a tick pass. A narrow link's queue grows while its host leads, and drains while it only follows.
func (h *host) fillLink() {
	if slices.ContainsFunc(h.status[:], func(s core.Status) bool { return s.Leader.Name == h.Name }) {
		h.queued = min(h.queued+core.TickInterval/2, h.queue)
	} else {
		h.queued = max(h.queued-core.TickInterval, 0)
	}
}

// isolate cuts some hosts off from the rest, in one direction or both.
func (w *world) isolate(out, in bool, side ...*host) {
	for _, a := range side {
		for _, b := range w.hosts {
			if !slices.Contains(side, b) {
				w.network.cut[[2]*host{a, b}] = w.network.cut[[2]*host{a, b}] || out
				w.network.cut[[2]*host{b, a}] = w.network.cut[[2]*host{b, a}] || in
			}
		}
	}
}
