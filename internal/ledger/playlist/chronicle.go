package playlist

import (
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// remindEvery is how often the history hears that a broadcast is still on air. If its end is lost, that is the error in its length.
const remindEvery = 10 * time.Minute

// A chronicle watches a machine, and tells the history of broadcasts when each begins, has a gap, and ends. It is no part of
// the replicated state: every replica tells, and tells again when it replays its log. A nil one does nothing.
type chronicle struct {
	tell  func(*v1.BroadcastRecord)
	onAir map[*channel]*chronicled
}

// chronicled is a broadcast that the history believes to be on air.
type chronicled struct {
	number      uint64
	heard, told playview.Time
	// heardUnixMs is noted as it happens, since the group's clock stands still in an outage.
	heardUnixMs int64
}

// Chronicle has tell hear of every broadcast from now on. It must be quick. Call this again after a Restore.
func (m *Machine) Chronicle(tell func(*v1.BroadcastRecord)) {
	m.chronicle = &chronicle{tell, map[*channel]*chronicled{}}
	for _, ch := range m.timerHeap {
		m.chronicleState(ch)
	}
}

// chronicleState follows every change to a channel.
func (m *Machine) chronicleState(ch *channel) {
	c := m.chronicle
	if c == nil || m.version < version.V8 || !ch.hasBroadcast() {
		return
	}
	b := c.onAir[ch]
	if b != nil && b.number != ch.broadcast.Number {
		if m.now < b.heard.Add(playview.OffAir) {
			m.chronicleEnd(ch, b, "replaced", int64(m.date))
		} else {
			m.chronicleEnd(ch, b, "lost", b.heardUnixMs)
		}
		b = nil
	}
	live := ch.sending(m.now) || ch.waitsForSender()
	if b == nil {
		if live {
			m.chronicleStart(ch)
		}
		return
	}
	if ch.heard != b.heard {
		b.heard, b.heardUnixMs = ch.heard, m.dateOf(ch.heard)
	}
	switch {
	case live && m.now >= b.told.Add(remindEvery):
		b.told = m.now
		c.tell(&v1.BroadcastRecord{Channel: ch.name, Number: b.number, State: &v1.BroadcastRecord_State{AsOf: uint64(m.now), HeardUnixMs: b.heardUnixMs}})
	case live:
	case ch.phase != ended:
		m.chronicleEnd(ch, b, "lost", b.heardUnixMs)
	case ch.reconnect.finished != 0:
		m.chronicleEnd(ch, b, "finished", m.dateOf(ch.reconnect.finished))
	default:
		m.chronicleEnd(ch, b, "stopped", int64(m.date))
	}
}

func (m *Machine) dateOf(t playview.Time) int64 { return int64(m.date) - int64(m.now-t) }

// chronicleStart is also for a broadcast that resumes, or that began before this chronicle did.
func (m *Machine) chronicleStart(ch *channel) {
	b := &chronicled{number: ch.broadcast.Number, heard: ch.heard, told: m.now, heardUnixMs: m.dateOf(ch.heard)}
	m.chronicle.onAir[ch] = b
	start := &v1.BroadcastRecord_Start{UnixMs: int64(ch.startedUnixMs), Continues: ch.reconnect.announcedAs, Backup: ch.arbiter.newest.Backup}
	if hasJustBegun := ch.next() == ch.broadcast.Next && ch.heard == m.now; hasJustBegun {
		start.UnixMs = b.heardUnixMs
	}
	if ch.creation.IsKnown() {
		start.CreationId = ch.creation.ID
	} else if ch.control.Access.Version > 0 {
		start.CreationId = ch.control.Access.CreationID
	}
	m.chronicle.tell(&v1.BroadcastRecord{
		Channel: ch.name, Number: b.number, Start: start, State: &v1.BroadcastRecord_State{AsOf: uint64(m.now), HeardUnixMs: b.heardUnixMs},
	})
}

func (m *Machine) chronicleEnd(ch *channel, b *chronicled, reason string, unixMs int64) {
	delete(m.chronicle.onAir, ch)
	m.chronicle.tell(&v1.BroadcastRecord{
		Channel: ch.name, Number: b.number, State: &v1.BroadcastRecord_State{AsOf: uint64(m.now), HeardUnixMs: unixMs, EndReason: reason},
	})
}

// chronicleGaps takes the positions from one up to another.
func (m *Machine) chronicleGaps(ch *channel, from, to proof.Position) {
	if m.chronicle == nil || m.version < version.V8 {
		return
	}
	number := ch.broadcast.Number
	if from < ch.broadcast.Next {
		number--
	}
	gap := &v1.BroadcastRecord_Gap{Position: uint64(from), Segments: uint64(to - from), UnixMs: int64(m.date)}
	m.chronicle.tell(&v1.BroadcastRecord{Channel: ch.name, Number: number, Gaps: []*v1.BroadcastRecord_Gap{gap}})
}
