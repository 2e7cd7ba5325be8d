package playlist

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

// A lost cell releases nothing. Its channels' handovers come from its archive, which lacks their newest positions and broadcasts.
// So the group that adopts one leaps, as after a restore. See journal/decisions/ledger/lost-cells.md.

// An Adoption is what a restore must be told of a channel that came from another cell since the backup.
type Adoption struct {
	Channel string
	*pb.Adopt
}

// LostHandover is a Handover with the starts and ends that this group will now never deliver.
func (m *Machine) LostHandover(name string) []byte {
	ch := m.channels[name]
	if ch == nil {
		return nil
	}
	lasting := ch.lasting()
	lasting.Undelivered = pbconv.Slice(m.outbox.BroadcastNotices(name), outbox.Notice.Proto)
	return pbconv.Append(nil, lasting)
}

func (m *Machine) postUndelivered(name string, notices []*pb.Notice) {
	for _, stored := range notices {
		n := outbox.NoticeOf(stored)
		m.post(outbox.Notice{Subject: name, Creation: n.Creation, Broadcast: n.Broadcast, Turn: n.Turn, Times: n.Times, Backup: n.Backup})
	}
}

// rescue takes a handover that may be nil.
func (m *Machine) rescue(ch, handed *channel, lost Restored) {
	m.keepNewer(ch, handed)
	now := m.now
	m.leapPast(ch, lost)
	m.now = now // That puts a new group's clock forward, which only a restore may do. Here other channels are on air.
	ch.rescuedUnixMs = max(ch.rescuedUnixMs, lost.Epoch)
	m.markStale(ch)
}

// keepNewer is goOnFrom, unless the group has had the channel since. Broadcast numbers only rise, in whichever cell.
func (m *Machine) keepNewer(ch, handed *channel) {
	if handed != nil && handed.broadcast.Number > ch.broadcast.Number {
		m.goOnFrom(ch, handed)
	}
}

// AdoptOffline is for a restore, which leaps past the handover's positions in any case. It may be given one again, and in any order.
func (m *Machine) AdoptOffline(a Adoption) error {
	handed, _, err := decodeHandover(a.Handover)
	if err != nil || handed == nil {
		return err
	}
	if ch, refusal := m.channel(a.Channel, true); refusal == 0 {
		m.keepNewer(ch, handed)
		m.settle(ch, &Outcome{})
	}
	return nil
}
