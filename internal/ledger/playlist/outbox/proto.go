package outbox

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// This file converts to and from messages. An absent message is the zero value.

// Proto encodes the notice.
func (n Notice) Proto() *pb.Notice {
	return &pb.Notice{
		Number: n.Number, Subject: n.Subject, Broadcast: n.Broadcast, Turn: uint32(n.Turn), Times: n.Times, At: uint64(n.At),
		UnixMs: n.Date, Position: uint64(n.Position), Operator: n.Operator, Refusals: uint32(n.Refusals), Lost: n.Lost, Backup: n.Backup,
		Restream: n.Restream, Cause: n.Cause, Creation: n.Creation.Proto(),
		WithdrawalId: n.WithdrawalID, Amount: n.Amount, Id: n.ID,
	}
}

// NoticeOf decodes a notice.
func NoticeOf(m *pb.Notice) Notice {
	return Notice{
		Number: m.GetNumber(), Subject: m.GetSubject(), Broadcast: m.GetBroadcast(), Turn: Turn(m.GetTurn()), Times: m.GetTimes(), At: playview.Time(m.GetAt()),
		Date: m.GetUnixMs(), Position: proof.Position(m.GetPosition()), Operator: m.GetOperator(), Refusals: uint8(m.GetRefusals()), Lost: m.GetLost(), Backup: m.GetBackup(),
		Restream: m.GetRestream(), Cause: m.GetCause(), Creation: playview.CreationFromProto(m.GetCreation()),
		WithdrawalID: m.GetWithdrawalId(), Amount: m.GetAmount(), ID: m.GetId(),
	}
}

// Proto returns the report's message.
func (r Report) Proto() *pb.Report {
	return &pb.Report{Creation: r.Creation.Proto(), Turn: uint32(r.Turn), Times: r.Times, Operator: r.Operator, Lost: r.Lost, Restream: r.Restream, Cause: r.Cause, WithdrawalId: r.WithdrawalID, Amount: r.Amount}
}

// ReportOf decodes a report.
func ReportOf(m *pb.Report) *Report {
	return &Report{Creation: playview.CreationFromProto(m.Creation), Turn: Turn(m.Turn), Times: m.Times, Operator: m.Operator, Lost: m.Lost, Restream: m.Restream, Cause: m.Cause, WithdrawalID: m.WithdrawalId, Amount: m.Amount}
}

// Proto returns the Collect that ends the round.
func (r Round) Proto() *pb.Collect {
	return &pb.Collect{Answers: pbconv.Slice(r.Answers, func(a Answer) *pb.Collect_Answer {
		return &pb.Collect_Answer{Number: a.Number, Taken: a.Taken, WaitMs: a.WaitMs}
	})}
}

// AnswerOf decodes an answer.
func AnswerOf(m *pb.Collect_Answer) Answer {
	return Answer{Number: m.Number, Taken: m.Taken, WaitMs: m.WaitMs}
}

// Encode is for the archive.
func (n *Notice) Encode() []byte { return pbconv.Append(nil, n.Proto()) }

// DecodeNotice undoes Encode.
func DecodeNotice(data []byte) (Notice, error) {
	var m pb.Notice
	err := proto.Unmarshal(data, &m)
	return NoticeOf(&m), err
}

// Proto is for snapshots.
func (o *Outbox) Proto() *pb.Outbox {
	return &pb.Outbox{
		Next: o.next, Dropped: o.dropped,
		Letters: pbconv.Slice(slices.Concat(o.letters[:]...), func(l letter) *pb.Outbox_Letter {
			return &pb.Outbox_Letter{Notice: l.Proto(), Carrier: l.carrier, Again: uint64(l.again), Free: uint64(l.free)}
		}),
		Mentions: pbconv.Slice(o.mentions, func(m mention) *pb.Outbox_Mention {
			return &pb.Outbox_Mention{Subject: m.subject, Turn: uint32(m.turn), Times: m.times, Until: uint64(m.until)}
		}),
	}
}

// Of undoes Outbox.Proto.
func Of(m *pb.Outbox) Outbox {
	o := Outbox{next: m.GetNext(), dropped: m.GetDropped()}
	for _, stored := range m.GetLetters() {
		l := letter{NoticeOf(stored.Notice), stored.Carrier, playview.Time(stored.Again), playview.Time(stored.Free)}
		o.letters[l.Turn.Queue()] = append(o.letters[l.Turn.Queue()], l)
	}
	o.mentions = pbconv.Slice(m.GetMentions(), func(m *pb.Outbox_Mention) mention {
		return mention{m.Subject, Turn(m.Turn), m.Times, playview.Time(m.Until)}
	})
	return o
}
