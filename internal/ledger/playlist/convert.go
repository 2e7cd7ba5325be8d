package playlist

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// This file converts between the types that gateways work with and their messages. An absent message is the zero value.

// Proto returns the reading's message.
func (r Reading) Proto() *pb.Reading { return &pb.Reading{Clock: r.Clock, Ms: r.Ms} }

func readingOf(m *pb.Reading) Reading { return Reading{m.GetClock(), m.GetMs()} }

// Proto returns the channel control's message.
func (b ChannelControl) Proto() *pb.ChannelControl {
	return &pb.ChannelControl{
		Ends: b.Ends, Suspended: b.Suspended, Counted: pbconv.Slice(b.Counted, CountedEnd.proto), CellOrders: pbconv.Slice(b.CellOrders, CellOrder.proto),
		Settled: b.Settled, Fresh: b.Fresh, Access: b.Access.Proto(), Recording: b.Recording.proto(), RecordingLog: b.recordingLog,
	}
}

func controlOf(m *pb.ChannelControl) ChannelControl {
	return ChannelControl{
		m.GetEnds(), m.GetSuspended(), pbconv.Slice(m.GetCounted(), countedEndOf), pbconv.Slice(m.GetCellOrders(), cellOrderOf),
		m.GetSettled(), m.GetFresh(), playview.AccessFromProto(m.GetAccess()), recordingOrderOf(m.GetRecording()), m.GetRecordingLog(),
	}
}

// Proto returns the sender's message.
func (s Sender) Proto() *pb.Sender {
	return &pb.Sender{UnreadMs: s.UnreadMs, Follows: s.Follows, Yields: s.Yields, Gone: s.Gone, Ends: s.Ends, UncountedEnds: s.UncountedEnds, Connection: s.Connection, Switch: s.Switch.Proto()}
}

func senderOf(m *pb.Sender) Sender {
	return Sender{m.GetUnreadMs(), m.GetFollows(), m.GetYields(), m.GetGone(), m.GetEnds(), m.GetUncountedEnds(), m.GetConnection(), SwitchOf(m.GetSwitch())}
}

// Proto returns the switch's message.
func (s Switch) Proto() *pb.Switch {
	if s == (Switch{}) {
		return nil
	}
	return &pb.Switch{Reason: uint32(s.Reason), Replaces: s.Replaces, Backup: s.Backup, Reports: s.Reports}
}

// SwitchOf reads what Proto returned.
func SwitchOf(m *pb.Switch) Switch {
	return Switch{Reason(m.GetReason()), m.GetReplaces(), m.GetBackup(), m.GetReports()}
}

// Encode returns the part of a result that goes to the gateway.
func (r *Result) Encode() []byte {
	m := &pb.Result{
		Refusal: uint32(r.Refusal), Reopened: r.Reopened, DueInMs: uint64(r.DueIn.Milliseconds()),
		Broadcast: r.Broadcast.Number, Next: uint64(r.Broadcast.Next),
		Notices: pbconv.Slice(r.Notices, outbox.Notice.Proto), Dropped: r.Dropped, Refused: r.Refused,
		Uploads: r.Uploads.proto(), Committed: r.Committed.Proto(), Visibility: uint32(r.Visibility), Lister: r.Lister,
		Cues: pbconv.Slice(r.Cues, playview.CueProto), ItemIds: r.ItemIDs, ItemRenditions: r.ItemRenditions, PlansBreaks: r.PlansBreaks, LastMark: r.LastMark,
		Demand: r.Demand.proto(), SinceMs: r.SinceMs,
	}
	if r.Entry != nil {
		m.Entry = r.Entry.Proto()
	}
	return pbconv.Append(nil, m)
}

// DecodeResult reads what Encode returned.
func DecodeResult(data []byte) (Result, error) {
	var m pb.Result
	err := proto.Unmarshal(data, &m)
	r := Result{
		Refusal: playview.Refusal(m.Refusal), Reopened: m.Reopened, DueIn: time.Duration(m.DueInMs) * time.Millisecond,
		Broadcast: playview.Broadcast{Number: m.Broadcast, Next: proof.Position(m.Next)},
		Notices:   pbconv.Slice(m.Notices, outbox.NoticeOf), Dropped: m.Dropped, Refused: m.Refused,
		Uploads: uploadsOf(m.Uploads), Committed: playview.CommittedPartsOf(m.Committed), Visibility: Visibility(m.Visibility), Lister: m.Lister,
		DueCues: DueCues{pbconv.Slice(m.Cues, playview.CueOf), m.ItemIds, m.ItemRenditions, m.PlansBreaks, m.LastMark}, Demand: demandOf(m.Demand), SinceMs: m.SinceMs,
	}
	if m.Entry != nil {
		r.Entry = new(playview.EntryOf(m.Entry))
	}
	return r, err
}
