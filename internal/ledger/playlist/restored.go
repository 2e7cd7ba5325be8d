package playlist

import (
	"maps"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A restore takes a group back to a backup, but viewers and caches have seen what came after. So every channel leaps past all
// positions that it can have used. Those follow from the network's age, so that no file need tell of them, and a later restore
// of the same backup leaps further. See journal/decisions/ledger/positions-after-a-restore.md.
//
// The methods whose names end in Offline are no commands, so they are only for a machine that no node is running.

// Restored has the dates of a restore and of its network's founding, in Unix ms. It is zero for no restore.
type Restored struct {
	Epoch, Founded uint64
	// Outlived says that the group is in a cell which has lived through it.
	Outlived bool
}

func restoredOf(m *pb.Restored) Restored {
	return Restored{m.GetEpoch(), m.GetFounded(), m.GetOutlived()}
}

// Proto returns nil for no restore.
func (r Restored) Proto() *pb.Restored {
	if r.Epoch == 0 {
		return nil
	}
	return &pb.Restored{Epoch: r.Epoch, Founded: r.Founded, Outlived: r.Outlived}
}

// usedSince bounds the positions that a channel has used from a date until the restore.
func (r Restored) usedSince(unixMs uint64) proof.Position {
	return proof.Position((r.Epoch - min(r.Epoch, unixMs)) / playview.LeapPositionMs)
}

// floor is where a channel begins that the group has never heard of.
func (r Restored) floor() proof.Position { return r.usedSince(r.Founded) }

// beginAt is for a new channel's window.
func (s *window) beginAt(floor proof.Position) {
	s.First, s.Discontinuities = floor, playview.DiscontinuitiesAt(floor)
}

// RestoreEpoch is that of the last restore which the group has leapt past.
func (m *Machine) RestoreEpoch() uint64 { return m.restored.Epoch }

// takeUp has all channels leap, unless they have. It returns their names.
// It comes before the clock moves, which would make gaps of what the backup has as pending, and the lost ledger listed.
func (m *Machine) takeUp(r Restored) []string {
	if r.Epoch <= m.restored.Epoch {
		return nil
	}
	names := slices.Sorted(maps.Keys(m.channels))
	for _, name := range names {
		ch := m.channels[name]
		ch.placement = placement{} // The restored money group says where it is, and may use its moves' epochs again.
		ch.undelivered = nil       // Its next group has had them.
		if m.leapPast(ch, r); r.Outlived {
			m.markStale(ch)
		}
	}
	m.restored = r
	return names
}

// UpgradeOffline comes before all other changes that a restore makes, since an older snapshot has no room for them.
func (m *Machine) UpgradeOffline() {
	if m.version < version6 {
		m.upgradeTo6()
	}
}

// ReopenOffline is for a channel that has gone on air since the backup. Its players would stop at an end, or at a playlist that is not there.
func (m *Machine) ReopenOffline(name string, ladder []proof.Profile) {
	ch, refusal := m.channel(name, true)
	if refusal != 0 {
		return
	}
	ch.broadcast.Number, ch.ladder, ch.phase, ch.heard = max(ch.broadcast.Number, 1), ladder, onAir, m.now
	m.loseBroadcast(ch)
	m.settle(ch, &Outcome{})
}

func (m *Machine) leapPast(ch *channel, r Restored) {
	// The second is higher for a channel that had run ahead of the floor.
	to := max(r.floor(), ch.next()+r.usedSince(max(m.date, m.restored.Epoch, r.Founded)))
	m.loseBroadcast(ch)
	ch.control.recordingLog = nil // The restored money group may lack its last order, and no position of the leap is to be recorded.
	if ch.shown.leap(to); ch.shown.forgotten != nil {
		*ch.shown.forgotten = nil // Recorders would take them for this ledger's.
	}
	ch.shown.Discontinuities, ch.broadcast.Next = max(ch.shown.Discontinuities, playview.DiscontinuitiesAt(to)), to
	m.timerHeap.schedule(ch, m.version)
}

// loseBroadcast drops all that a broadcast had under way. Its playlist stays open, so that players wait for the sender's next.
func (m *Machine) loseBroadcast(ch *channel) {
	if ch.announced == announcedOnAir {
		m.announce(ch, ch.broadcast.Number, outbox.Lost)
	}
	ch.announced, ch.pending, ch.debuts, ch.unseen = announcedOver, nil, nil, unseenUsage{}
	ch.reconnect.Slate, ch.reconnect.slates = false, slateRun{}
	ch.cues = cueQueue{} // The lost ledger may have listed them.
	offAir := playview.Time(0).Add(playview.OffAir)
	m.now = max(m.now, offAir) // A new group's clock may not reach back so far.
	if ch.heard = min(ch.heard, m.now-offAir); ch.phase != ended {
		ch.uploadLog = uploadLog{epoch: ch.uploadLog.epoch, ended: ch.uploadLog.ended}
	}
}

// mustStartAgain reports whether a channel has had no broadcast since its leap. Its sender was not replaced, and so is not fenced.
func (m *Machine) mustStartAgain(ch *channel) bool {
	return ch.broadcast.Number < max(m.restored.Epoch, ch.rescuedUnixMs)
}
