package playlist

import (
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// This file converts the types of uploadfile.go and uploadlog.go to and from their messages.

// Proto returns the claim's message.
func (c UploadClaim) Proto() *pb.UploadClaim {
	claim := &pb.UploadClaim{Gateway: c.Gateway, Displaces: c.Displaces, Renew: c.Renew, Waived: optionalRecordProto(c.Waived)}
	if try := c.FirstTry; try != nil {
		claim.FirstTry = &pb.FirstTry{Serial: try.Serial, Hash: try.Hash, AgeMs: uint32(min(try.Age, deadlines.Gap).Milliseconds())}
	}
	return claim
}

func (f *UploadFile) proto() *pb.UploadFile {
	return &pb.UploadFile{
		Sender: f.Sender, Host: f.Host, Stem: f.Stem, Pattern: f.Pattern, Number: f.Number, Opening: f.Opening, Hash: f.Hash,
		Begin: uint32(f.Begin), End: uint32(f.End), Counters: uint32(f.Counters), NextCounters: uint32(f.NextCounters),
	}
}

func uploadFileOf(m *pb.UploadFile) UploadFile {
	return UploadFile{
		Sender: m.GetSender(), Host: m.GetHost(), Stem: m.GetStem(), Pattern: m.GetPattern(), Number: m.GetNumber(), Opening: m.GetOpening(), Hash: m.GetHash(),
		Begin: Stamp(m.GetBegin()), End: Stamp(m.GetEnd()), Counters: uint16(m.GetCounters()), NextCounters: uint16(m.GetNextCounters()),
	}
}

// Proto returns nil for no part.
func (p *UploadPart) Proto() *pb.UploadPart {
	if p == nil {
		return nil
	}
	return &pb.UploadPart{Epoch: p.Epoch, Serial: p.Serial, File: p.File.proto(), Index: p.Index, Last: p.Last}
}

func uploadPartOf(m *pb.UploadPart) *UploadPart {
	if m.GetSerial() == 0 {
		return nil
	}
	return &UploadPart{m.Epoch, m.Serial, uploadFileOf(m.File), m.Index, m.Last}
}

func (b binding) proto() *pb.UploadPart {
	if b.serial == 0 {
		return nil
	}
	return &pb.UploadPart{Epoch: b.epoch, Serial: b.serial, Index: b.index}
}

func bindingOf(m *pb.UploadPart) binding { return binding{m.GetSerial(), m.GetEpoch(), m.GetIndex()} }

func (r UploadRecord) proto() *pb.UploadRecord {
	return &pb.UploadRecord{
		Serial: r.Serial, Broadcast: r.Broadcast, File: r.File.proto(), First: r.First, Parts: r.Parts, Listed: r.Listed, Gap: r.Gap, Partial: r.Partial, Next: uint64(r.Next),
		AgeMs: uint64(r.Age.Milliseconds()), Pending: r.Pending, Resumable: r.Resumable, At: uint64(r.At), PlacedParts: r.Placed.Parts, PlacedMs: r.Placed.Ms,
	}
}

func uploadRecordOf(m *pb.UploadRecord) UploadRecord {
	return UploadRecord{
		Serial: m.Serial, Broadcast: m.Broadcast, File: uploadFileOf(m.File), First: m.First, Parts: m.Parts, Listed: m.Listed, Gap: m.Gap, Partial: m.Partial, Next: proof.Position(m.Next),
		Age: milliseconds(m.AgeMs), Pending: m.Pending, Resumable: m.Resumable, At: proof.Position(m.At), Placed: Placed{m.PlacedParts, m.PlacedMs},
	}
}

func optionalRecordProto(r *UploadRecord) *pb.UploadRecord {
	if r == nil {
		return nil
	}
	return r.proto()
}

func optionalRecordOf(m *pb.UploadRecord) *UploadRecord {
	if m == nil {
		return nil
	}
	return new(uploadRecordOf(m))
}

func (r storedUpload) storedProto() *pb.UploadRecord {
	if r == (storedUpload{}) {
		return nil
	}
	m := r.proto()
	m.Arrived = uint64(r.arrived)
	return m
}

func storedUploadOf(m *pb.UploadRecord) storedUpload {
	if m == nil {
		return storedUpload{}
	}
	return storedUpload{uploadRecordOf(m), playview.Time(m.Arrived)}
}

func milliseconds(ms uint64) time.Duration { return time.Duration(ms) * time.Millisecond }

func (u *Uploads) proto() *pb.Uploads {
	if u == nil {
		return nil
	}
	return &pb.Uploads{
		Owner: u.Owner, Epoch: u.Epoch, HandedOver: u.HandedOver, Broadcast: u.Broadcast.Number, Next: uint64(u.Broadcast.Next),
		Uploaded: u.Uploaded, OnAir: u.OnAir, Ended: u.Ended, Ordered: u.Ordered,
		QuietMs: uint64(u.Quiet.Milliseconds()), IdleMs: uint64(u.Idle.Milliseconds()), Records: pbconv.Slice(u.Records, UploadRecord.proto),
		Waived: optionalRecordProto(u.Waived), EndedUploaders: pbconv.Slice(u.EndedUploaders, EndedUploader.proto),
	}
}

func uploadsOf(m *pb.Uploads) *Uploads {
	if m == nil {
		return nil
	}
	return &Uploads{
		Owner: m.Owner, Epoch: m.Epoch, HandedOver: m.HandedOver, Broadcast: playview.Broadcast{Number: m.Broadcast, Next: proof.Position(m.Next)},
		Uploaded: m.Uploaded, OnAir: m.OnAir, Ended: m.Ended, Ordered: m.Ordered,
		Quiet: milliseconds(m.QuietMs), Idle: milliseconds(m.IdleMs), Records: pbconv.Slice(m.Records, uploadRecordOf), Waived: optionalRecordOf(m.Waived),
		EndedUploaders: pbconv.Slice(m.EndedUploaders, endedUploaderOf),
	}
}

// proto returns nil for a channel that has had no upload.
func (u *uploadLog) proto() *pb.UploadLog {
	if u.epoch == 0 && u.heard == 0 && len(u.records)+len(u.ended) == 0 {
		return nil
	}
	return &pb.UploadLog{
		Owner: u.owner, Clock: u.clock, Epoch: u.epoch, HandedOver: u.handedOver, Heard: uint64(u.heard), Broadcast: u.broadcast, Ordered: u.ordered,
		Records: pbconv.Slice(u.records, storedUpload.storedProto), Waived: u.waived.storedProto(), Ended: pbconv.Slice(u.ended, EndedUploader.proto),
	}
}

func uploadLogOf(m *pb.UploadLog) uploadLog {
	return uploadLog{
		owner: m.GetOwner(), clock: m.GetClock(), epoch: m.GetEpoch(), handedOver: m.GetHandedOver(), heard: playview.Time(m.GetHeard()),
		broadcast: m.GetBroadcast(), ordered: m.GetOrdered(),
		records: pbconv.Slice(m.GetRecords(), storedUploadOf), waived: storedUploadOf(m.GetWaived()), ended: pbconv.Slice(m.GetEnded(), endedUploaderOf),
	}
}
