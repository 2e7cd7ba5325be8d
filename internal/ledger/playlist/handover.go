package playlist

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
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
	return ch == nil || epoch > ch.placement.epoch && !ch.controlIsStale && ch.nextDue(m.version) == never
}

// MayAdopt reports whether an Adopt would be taken.
func (m *Machine) MayAdopt(name string, epoch uint32) bool {
	last, released := m.HasReleased(name)
	return epoch > last || epoch == last && released
}

// Handover encodes what another group needs to go on with a channel. It has no entry, and no time of this group's clock.
func (m *Machine) Handover(name string) []byte {
	if ch := m.channels[name]; ch != nil {
		return pbconv.Append(nil, ch.lasting())
	}
	return nil
}

func (ch *channel) lasting() *pb.Channel {
	lasting := &channel{
		name: ch.name, creation: ch.creation, nonces: ch.nonces, broadcast: ch.broadcast, ladder: ch.ladder, phase: max(ch.phase, silent), lifetime: ch.lifetime,
		announced: ch.announced, resumes: ch.resumes, announcesGaps: ch.announcesGaps, usage: ch.usage, startedUnixMs: ch.startedUnixMs,
		control: ch.control, beganUnderControl: ch.beganUnderControl, sessions: ch.sessions, partsEnd: ch.partsEnd, rescuedUnixMs: ch.rescuedUnixMs,
		wrongOutputs: ch.wrongOutputs,
		arbiter:      arbiter{ends: ch.arbiter.ends, newest: ch.arbiter.newest},
		uploadLog:    uploadLog{epoch: ch.uploadLog.epoch, broadcast: ch.uploadLog.broadcast, ordered: ch.uploadLog.ordered, ended: ch.uploadLog.ended},
		reconnect:    reconnectState{announcedAs: ch.reconnect.announcedAs},
	}
	lasting.shown.Header = playview.Header{
		Revision: ch.shown.Revision, First: ch.next(), Discontinuities: ch.shown.Discontinuities,
		Ladder: ch.shown.Ladder, Ended: ch.shown.Ended, Broadcast: ch.shown.Broadcast, Access: ch.shown.Access,
	}
	return lasting.proto()
}

func (m *Machine) release(name string, cmd *pb.Release) playview.Refusal {
	if !m.MayRelease(name, cmd.Epoch) {
		return playview.ErrFenced
	}
	ch, refusal := m.channel(name, true)
	if refusal == 0 {
		ch.placement = placement{cmd.Epoch, true}
	}
	return refusal
}

func (m *Machine) adopt(name string, cmd *pb.Adopt, out *Outcome) playview.Refusal {
	if !m.MayAdopt(name, cmd.Epoch) {
		return playview.ErrFenced
	}
	handed, undelivered, err := decodeHandover(cmd.Handover)
	if err != nil {
		return playview.ErrInvalid
	}
	ch, refusal := m.channel(name, true)
	if refusal != 0 {
		return refusal
	}
	switch {
	case cmd.Lost != nil:
		m.postUndelivered(name, undelivered)
		m.rescue(ch, handed, restoredOf(cmd.Lost))
	case handed != nil && cmd.Epoch != ch.placement.epoch: // With the epoch of its own Release, the move was called off.
		m.goOnFrom(ch, handed)
	}
	out.Changed, out.Adopted = append(out.Changed, name), append(out.Adopted, Adoption{name, cmd})
	ch.placement = placement{epoch: cmd.Epoch}
	m.settle(ch, out)
	return 0
}

// decodeHandover returns nil for an empty one.
func decodeHandover(encoded []byte) (_ *channel, undelivered []*pb.Notice, _ error) {
	if len(encoded) == 0 {
		return nil, nil, nil
	}
	var stored pb.Channel
	if err := proto.Unmarshal(encoded, &stored); err != nil {
		return nil, nil, err
	}
	ch, err := channelOf(&stored)
	return ch, stored.Undelivered, err
}

// goOnFrom replaces a channel with one that was handed over. It keeps what recorders have yet to do, and the newer of each order.
func (m *Machine) goOnFrom(ch, handed *channel) {
	own := *ch
	*ch = *handed
	ch.name, ch.due, ch.place, ch.shown.forgotten = own.name, own.due, own.place, own.shown.forgotten
	ch.rescuedUnixMs, ch.controlIsStale = max(own.rescuedUnixMs, handed.rescuedUnixMs), own.controlIsStale
	ch.rightParts, ch.shown.Revision = own.rightParts, max(own.shown.Revision, handed.shown.Revision)+1
	for _, wrong := range own.wrongOutputs {
		if !slices.Contains(ch.wrongOutputs, wrong) {
			ch.wrongOutputs = withNewest(ch.wrongOutputs, wrong)
		}
	}

	log := ch.control.recordingLog
	if own.control.recordingLog.GetChangedUnixMs() > log.GetChangedUnixMs() {
		log = own.control.recordingLog
	}
	if ch.control.recordingLog = log; len(log.GetSteps()) > 0 {
		last := log.Steps[len(log.Steps)-1]
		ch.control.recordingLog = RecordingOrder{log.ChangedUnixMs, last.On, true, last.Renditions}.AddTo(nil, ch.next(), m.now)
	}
	m.applyControl(ch, ChannelControl{Ends: own.control.Ends, Suspended: own.control.Suspended, Access: own.control.Access})
}

// refusesAsMoved reports whether a command is a sender's, about a channel that the group has released, or has not quite taken up.
func (m *Machine) refusesAsMoved(cmd *pb.Command) bool {
	_, released := m.HasReleased(cmd.Channel)
	return (released || m.withStaleControl[cmd.Channel]) && (SegmentOf(cmd) != nil || cmd.GetStart() != nil || cmd.GetEnd() != nil || cmd.GetLeap() != nil || cmd.GetSkip() != nil ||
		cmd.GetHandshake() != nil || cmd.GetUploadClaim() != nil || cmd.GetAddSlate() != nil)
}
