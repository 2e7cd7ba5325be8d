package playlist

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
)

// This file says what of a channel outlasts its group, and how another group goes on with that. Moves, the emptying of
// a lost cell and restores all use it. See journal/decisions/ledger/one-hand-over.md.

// lasting returns a copy of all but what only this group can use, so a new field is carried unless it is cleared here.
// waiting has the channel's notices in the outbox.
func (ch *channel) lasting(waiting []outbox.Notice) *channel {
	c := *ch
	if !c.placement.released { // Otherwise it has them, and the group delivers any later one itself.
		c.undelivered = waiting
	}

	// Segments, and what is kept about each. Their bytes are in this cell's gateways.
	c.shown = window{Header: ch.shown.Header}
	c.shown.First, c.shown.Withdrawals, c.shown.Reconnecting, c.shown.CutBreak = ch.next(), nil, false, nil
	c.pending, c.debuts, c.unseen, c.listers, c.rightParts, c.cues = nil, nil, unseenUsage{}, nil, nil, cueQueue{}

	// A move waits until the catalog has these. Those of a lost cell reach it from that cell's archive.
	c.control.CellOrders, c.control.Settled = nil, nil

	// This cell's gateways, and times of this group's clock.
	c.heard, c.placeHeldUntil, c.due, c.place, c.controlIsStale = 0, 0, 0, 0, false
	a, u, r := &c.arbiter, &c.uploadLog, &c.reconnect
	a.connected, a.since, a.takenOver = Reading{}, 0, 0
	u.owner, u.clock, u.handedOver, u.heard, u.records, u.waived = "", 0, false, 0, nil, storedUpload{}
	r.ReconnectSettings, r.finished, r.heldUntil, r.sendingUntil, r.paused, r.slates = ReconnectSettings{}, 0, 0, 0, false, slateRun{}
	return &c
}

func (ch *channel) encode() []byte { return pbconv.Append(nil, ch.proto()) }

// decodeHandover returns nil for an empty one.
func decodeHandover(encoded []byte) (*channel, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	var stored pb.Channel
	if err := proto.Unmarshal(encoded, &stored); err != nil {
		return nil, err
	}
	return channelOf(&stored)
}

// isNewerThan compares two copies of a channel. Broadcast numbers only rise, in whichever cell.
func (ch *channel) isNewerThan(other *channel) bool {
	return cmp.Or(cmp.Compare(ch.broadcast.Number, other.broadcast.Number), cmp.Compare(ch.checkpoints, other.checkpoints)) > 0
}

// takeOver replaces a channel with a newer copy, whose notices then wait in it for requeue.
func (m *Machine) takeOver(ch, handed *channel) {
	own := *ch
	if own.hasBroadcast() {
		m.outbox.DropBroadcastNotices(ch.name, handed.hasAnnounced) // It has those that still wait.
	}
	m.goOnFrom(ch, handed)
	ch.addLogsOf(&own)
	ch.checkpoints = max(handed.checkpoints, own.checkpoints)
	if ch.phase == onAir {
		ch.heard = m.now // Its playlist stays open, so that players wait for the sender.
	}
}

// addLogsOf takes what an older copy has of the lists that only grow. An archive gets those piece by piece, so neither copy need have all.
func (ch *channel) addLogsOf(older *channel) {
	if !ch.creation.IsKnown() {
		ch.creation = older.creation
	}
	if !older.creation.IsKnown() || older.creation.Account == ch.creation.Account {
		ch.usage = ch.usage.joinedWith(older.usage)
	}
	ch.sessions = older.sessions.followedBy(ch.sessions)
	for _, e := range older.uploadLog.ended {
		ch.uploadLog.ended = ch.uploadLog.ended.with(e)
	}
}

// goOnFrom keeps what recorders have yet to do, and the newer of each order.
func (m *Machine) goOnFrom(ch, handed *channel) {
	own := *ch
	*ch = *handed
	ch.name, ch.due, ch.place, ch.shown.forgotten = own.name, own.due, own.place, own.shown.forgotten
	ch.rescuedUnixMs, ch.controlIsStale = max(own.rescuedUnixMs, handed.rescuedUnixMs), own.controlIsStale
	ch.rightParts, ch.shown.Revision = own.rightParts, max(own.shown.Revision, handed.shown.Revision)+1
	ch.addWrongOutputsOf(&own)

	log := ch.control.recordingLog
	if own.control.recordingLog.GetChangedUnixMs() > log.GetChangedUnixMs() {
		log = own.control.recordingLog
	}
	if ch.control.recordingLog = log; len(log.GetSteps()) > 0 {
		last := log.Steps[len(log.Steps)-1]
		ch.control.recordingLog = RecordingOrder{log.ChangedUnixMs, last.On, true, last.Renditions}.AddTo(nil, ch.next(), m.now)
	}
	ch.control.CellOrders = own.control.CellOrders
	m.applyControl(ch, ChannelControl{Ends: own.control.Ends, Suspended: own.control.Suspended, Counted: own.control.Counted, Access: own.control.Access})
}

func (ch *channel) addWrongOutputsOf(other *channel) {
	for _, wrong := range other.wrongOutputs {
		if !slices.Contains(ch.wrongOutputs, wrong) {
			ch.wrongOutputs = withNewest(ch.wrongOutputs, wrong)
		}
	}
}

// requeue puts the notices that wait in a channel in the outbox, with the dates and the ids that they had.
func (m *Machine) requeue(ch *channel) {
	for _, n := range ch.undelivered {
		n.Refusals = 0
		m.outbox.Post(m.now, n.Date, n)
	}
	ch.undelivered = nil
}
