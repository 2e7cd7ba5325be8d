package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/version"
)

// A channel moves between cells by a Release in one group and an Adopt in the other. Both name the move's epoch, so a late
// copy of either does nothing. From the Release until the Adopt no group takes a segment of it, so one group decides each position.

// A placement is a channel's last Release or Adopt.
type placement struct {
	epoch    uint32
	released bool
}

// HasReleased reports whether the group has given a channel up, and not adopted it since. epoch is that of its last move.
func (m *Machine) HasReleased(name string) (epoch uint32, released bool) {
	if ch := m.channels[name]; ch != nil {
		return ch.placement.epoch, ch.placement.released
	}
	return 0, false
}

// MayRelease reports whether a Release would be taken. Nothing of the channel may wait for the clock, which no other group could go on with.
func (m *Machine) MayRelease(name string, epoch uint32) bool {
	ch := m.channels[name]
	return ch == nil || epoch > ch.placement.epoch && !ch.controlIsStale && len(ch.control.CellOrders) == 0 && m.isAtRest(ch)
}

// isAtRest does not wait for the records of uploads once no file has had a position for their life. Files that are refused keep those for ever.
func (m *Machine) isAtRest(ch *channel) bool {
	c := *ch
	if m.version >= version.V9 && c.heard.Add(uploadRecordLife) <= m.now {
		c.uploadLog.records = nil
	}
	return c.nextDue(m.version) == never
}

// MayAdopt reports whether an Adopt would be taken.
func (m *Machine) MayAdopt(name string, epoch uint32) bool {
	last, released := m.HasReleased(name)
	return epoch > last || epoch == last && released
}

// Handover encodes what another group needs to go on with a channel. The group has released that, or is a lost cell's, made from its archive.
func (m *Machine) Handover(name string) []byte {
	ch := m.channels[name]
	if ch == nil {
		return nil
	}
	waiting := m.outbox.ChannelNotices(name)
	if m.version < version.V9 { // A group of version 8 can take no others.
		waiting = slices.DeleteFunc(waiting, func(n outbox.Notice) bool { return n.Turn.Queue() != outbox.BroadcastQueue })
	}
	return ch.lasting(waiting).encode()
}

func (m *Machine) release(name string, cmd *pb.Release) playview.Refusal {
	if !m.MayRelease(name, cmd.Epoch) {
		return playview.ErrFenced
	}
	ch, refusal := m.channel(name, true)
	if refusal != 0 {
		return refusal
	}
	if m.version >= version.V9 {
		ch.undelivered = slices.Concat(ch.undelivered, m.outbox.TakeChannelNotices(name))
		m.noteChange(ch)
	}
	ch.placement = placement{cmd.Epoch, true}
	return 0
}

func (m *Machine) adopt(name string, cmd *pb.Adopt, out *Outcome) playview.Refusal {
	if !m.MayAdopt(name, cmd.Epoch) {
		return playview.ErrFenced
	}
	handed, err := decodeHandover(cmd.Handover)
	if err != nil {
		return playview.ErrInvalid
	}
	ch, refusal := m.channel(name, true)
	if refusal != 0 {
		return refusal
	}
	switch isLost := cmd.Lost != nil; {
	case handed == nil, !isLost && cmd.Epoch == ch.placement.epoch: // With the epoch of its own Release, the move was called off.
	case m.version < version.V9:
		m.adoptAtVersion8(ch, handed, cmd)
	case isLost && ch.isNewerThan(handed): // The archive is from before the channel was last here.
		ch.addLogsOf(handed)
	default:
		m.takeOver(ch, handed)
	}
	ch.placement = placement{epoch: cmd.Epoch}
	m.requeue(ch)
	if cmd.Lost != nil {
		m.rescue(ch, restoredOf(cmd.Lost))
	}
	out.Changed, out.Adopted = append(out.Changed, name), append(out.Adopted, Adoption{name, cmd})
	m.noteChange(ch)
	m.settle(ch, out)
	return 0
}

// refusesAsMoved reports whether a command is a sender's, about a channel that the group has released, or has not quite taken up.
func (m *Machine) refusesAsMoved(cmd *pb.Command) bool {
	_, released := m.HasReleased(cmd.Channel)
	return (released || m.withStaleControl[cmd.Channel]) && (SegmentOf(cmd) != nil || cmd.GetStart() != nil || cmd.GetEnd() != nil || cmd.GetLeap() != nil || cmd.GetSkip() != nil ||
		cmd.GetHandshake() != nil || cmd.GetUploadClaim() != nil || cmd.GetAddSlate() != nil)
}
