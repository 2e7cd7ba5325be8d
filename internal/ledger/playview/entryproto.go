package playview

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// This file converts entries and ladders to and from their messages. An absent message is the zero value.

// LadderProto returns a ladder's messages.
func LadderProto(ladder []proof.Profile) []*pb.Rung {
	return pbconv.Slice(ladder, func(p proof.Profile) *pb.Rung {
		return &pb.Rung{Name: p.Name, Height: uint32(p.Height), Kbps: p.Kbps, MaxFrameRate: uint32(p.MaxFrameRate)}
	})
}

// LadderOf decodes a ladder.
func LadderOf(rungs []*pb.Rung) []proof.Profile {
	return pbconv.Slice(rungs, func(m *pb.Rung) proof.Profile {
		return proof.Profile{Name: m.Name, Height: uint16(m.Height), Kbps: m.Kbps, MaxFrameRate: uint16(m.MaxFrameRate)}
	})
}

// Proto returns a message that shares the listing's hashes.
func (l *Listing) Proto() *pb.Listing {
	m := &pb.Listing{Proof: l.Proof[:], FirstHolder: l.Holders[0], SecondHolder: l.Holders[1], UnixMs: l.Time, Captions: uint32(l.Captions), Slate: l.Slate}
	m.BreakCues, m.EndedBreak = pbconv.Slice(l.BreakCues, CueProto), BreakProto(l.EndedBreak)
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

// ListingOf decodes a listing.
func ListingOf(m *pb.Listing) Listing {
	return Listing{
		Renditions: pbconv.Slice(m.GetRenditions(), renditionOf), Proof: pbconv.Hash(m.GetProof()),
		Holders: [2]string{m.GetFirstHolder(), m.GetSecondHolder()}, Time: m.GetUnixMs(), Captions: uint8(m.GetCaptions()), Slate: m.GetSlate(),
		BreakCues: pbconv.Slice(m.GetBreakCues(), CueOf), EndedBreak: BreakOf(m.GetEndedBreak()),
	}
}

func renditionOf(m *pb.Rendition) Rendition {
	return Rendition{
		Name: m.Name, Hash: pbconv.Hash(m.Hash), Bytes: m.Bytes, Width: uint16(m.Width), Height: uint16(m.Height),
		Codecs: m.Codecs, FrameRate: uint16(m.FrameRate), Flags: Flags(m.Flags),
		ResultID: ResultIDFromBytes(m.ResultId), PartResultIDs: string(m.PartResultIds),
	}
}

// Proto encodes the entry.
func (e *Entry) Proto() *pb.Entry {
	return &pb.Entry{Position: uint64(e.Position), DurationMs: e.DurationMs, Discontinuity: e.Discontinuity, Listing: e.Listing.Proto(), Until: uint64(e.Until), Private: e.Private, Reconnected: e.Reconnected}
}

// EntryOf decodes an entry.
func EntryOf(m *pb.Entry) Entry {
	return Entry{Position: proof.Position(m.GetPosition()), DurationMs: m.GetDurationMs(), Discontinuity: m.GetDiscontinuity(), Listing: ListingOf(m.GetListing()), Until: Time(m.GetUntil()), Private: m.GetPrivate(), Reconnected: m.GetReconnected()}
}
