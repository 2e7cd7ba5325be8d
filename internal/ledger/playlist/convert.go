package playlist

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// This file converts between the types that gateways work with and their messages. An absent message is the zero value.

// convert returns nil for no elements.
func convert[From, To any](all []From, one func(From) To) []To {
	if len(all) == 0 {
		return nil
	}
	converted := make([]To, len(all))
	for i := range all {
		converted[i] = one(all[i])
	}
	return converted
}

func hashOf(bytes []byte) (h proof.Hash) {
	copy(h[:], bytes)
	return h
}

// LadderProto returns a ladder's messages.
func LadderProto(ladder []proof.Profile) []*pb.Rung {
	return convert(ladder, func(p proof.Profile) *pb.Rung {
		return &pb.Rung{Name: p.Name, Height: uint32(p.Height), Kbps: p.Kbps, MaxFrameRate: uint32(p.MaxFrameRate)}
	})
}

func ladderOf(rungs []*pb.Rung) []proof.Profile {
	return convert(rungs, func(m *pb.Rung) proof.Profile {
		return proof.Profile{Name: m.Name, Height: uint16(m.Height), Kbps: m.Kbps, MaxFrameRate: uint16(m.MaxFrameRate)}
	})
}

// Proto returns a message that shares the listing's hashes.
func (l *Listing) Proto() *pb.Listing {
	m := &pb.Listing{Proof: l.Proof[:], FirstHolder: l.Holders[0], SecondHolder: l.Holders[1], UnixMs: l.Time, Captions: uint32(l.Captions)}
	renditions := make([]pb.Rendition, len(l.Renditions)) // One allocation for all of them.
	m.Renditions = make([]*pb.Rendition, len(l.Renditions))
	for i := range renditions {
		r := &l.Renditions[i]
		renditions[i] = pb.Rendition{
			Name: r.Name, Hash: r.Hash[:], Bytes: r.Bytes, Width: uint32(r.Width), Height: uint32(r.Height),
			Codecs: r.Codecs, FrameRate: uint32(r.FrameRate), Flags: uint32(r.Flags),
			ResultId: r.ResultID.Bytes(), PartResultIds: []byte(r.PartResultIDs),
		}
		m.Renditions[i] = &renditions[i]
	}
	return m
}

func listingOf(m *pb.Listing) Listing {
	return Listing{
		Renditions: convert(m.GetRenditions(), renditionOf), Proof: hashOf(m.GetProof()),
		Holders: [2]string{m.GetFirstHolder(), m.GetSecondHolder()}, Time: m.GetUnixMs(), Captions: uint8(m.GetCaptions()),
	}
}

func renditionOf(m *pb.Rendition) Rendition {
	return Rendition{
		Name: m.Name, Hash: hashOf(m.Hash), Bytes: m.Bytes, Width: uint16(m.Width), Height: uint16(m.Height),
		Codecs: m.Codecs, FrameRate: uint16(m.FrameRate), Flags: Flags(m.Flags),
		ResultID: ResultIDFromBytes(m.ResultId), PartResultIDs: string(m.PartResultIds),
	}
}

func (e *Entry) proto() *pb.Entry {
	return &pb.Entry{Position: uint64(e.Position), DurationMs: e.DurationMs, Discontinuity: e.Discontinuity, Listing: e.Proto(), Until: uint64(e.Until), Private: e.Private}
}

func entryOf(m *pb.Entry) Entry {
	return Entry{proof.Position(m.GetPosition()), m.GetDurationMs(), m.GetDiscontinuity(), listingOf(m.GetListing()), Time(m.GetUntil()), m.GetPrivate()}
}

func (n Notice) proto() *pb.Notice {
	return &pb.Notice{
		Number: n.Number, Subject: n.Subject, Broadcast: n.Broadcast, Turn: uint32(n.Turn), Times: n.Times, At: uint64(n.At),
		UnixMs: n.Date, Position: uint64(n.Position), Operator: n.Operator, Refusals: uint32(n.Refusals), Lost: n.Lost, Backup: n.Backup,
	}
}

func noticeOf(m *pb.Notice) Notice {
	return Notice{
		Number: m.GetNumber(), Subject: m.GetSubject(), Broadcast: m.GetBroadcast(), Turn: Turn(m.GetTurn()), Times: m.GetTimes(), At: Time(m.GetAt()),
		Date: m.GetUnixMs(), Position: proof.Position(m.GetPosition()), Operator: m.GetOperator(), Refusals: uint8(m.GetRefusals()), Lost: m.GetLost(), Backup: m.GetBackup(),
	}
}

// Proto returns the reading's message.
func (r Reading) Proto() *pb.Reading { return &pb.Reading{Clock: r.Clock, Ms: r.Ms} }

func readingOf(m *pb.Reading) Reading { return Reading{m.GetClock(), m.GetMs()} }

// Proto returns the channel control's message.
func (b ChannelControl) Proto() *pb.ChannelControl {
	return &pb.ChannelControl{Ends: b.Ends, Suspended: b.Suspended, Fresh: b.Fresh, Access: b.Access.proto(), Recording: b.Recording.proto(), RecordingLog: b.recordingLog}
}

func controlOf(m *pb.ChannelControl) ChannelControl {
	return ChannelControl{m.GetEnds(), m.GetSuspended(), m.GetFresh(), accessOf(m.GetAccess()), recordingOrderOf(m.GetRecording()), m.GetRecordingLog()}
}

// Proto returns the report's message.
func (r Report) Proto() *pb.Report {
	return &pb.Report{Turn: uint32(r.Turn), Times: r.Times, Operator: r.Operator, Lost: r.Lost}
}

func reportOf(m *pb.Report) *Report { return &Report{Turn(m.Turn), m.Times, m.Operator, m.Lost} }

// Proto returns the Collect that ends the round.
func (r Round) Proto() *pb.Collect {
	return &pb.Collect{Answers: convert(r.Answers, func(a Answer) *pb.Collect_Answer {
		return &pb.Collect_Answer{Number: a.Number, Taken: a.Taken, WaitMs: a.WaitMs}
	})}
}

func answerOf(m *pb.Collect_Answer) Answer { return Answer{m.Number, m.Taken, m.WaitMs} }

// Proto returns the sender's message.
func (s Sender) Proto() *pb.Sender {
	return &pb.Sender{UnreadMs: s.UnreadMs, Follows: s.Follows, Yields: s.Yields, Gone: s.Gone, Ends: s.Ends, Connection: s.Connection, Switch: s.Switch.Proto()}
}

func senderOf(m *pb.Sender) Sender {
	return Sender{m.GetUnreadMs(), m.GetFollows(), m.GetYields(), m.GetGone(), m.GetEnds(), m.GetConnection(), SwitchOf(m.GetSwitch())}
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
		Notices: convert(r.Notices, Notice.proto), Dropped: r.Dropped, Refused: r.Refused,
		Uploads: r.Uploads.proto(), Committed: r.Committed.proto(),
	}
	if r.Entry != nil {
		m.Entry = r.Entry.proto()
	}
	return appendMessage(nil, m)
}

// DecodeResult reads what Encode returned.
func DecodeResult(data []byte) (Result, error) {
	var m pb.Result
	err := proto.Unmarshal(data, &m)
	r := Result{
		Refusal: Refusal(m.Refusal), Reopened: m.Reopened, DueIn: time.Duration(m.DueInMs) * time.Millisecond,
		Broadcast: Broadcast{m.Broadcast, proof.Position(m.Next)},
		Notices:   convert(m.Notices, noticeOf), Dropped: m.Dropped, Refused: m.Refused,
		Uploads: uploadsOf(m.Uploads), Committed: committedPartsOf(m.Committed),
	}
	if m.Entry != nil {
		r.Entry = new(entryOf(m.Entry))
	}
	return r, err
}
