package playview

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// This file converts the types of parts.go to and from their messages.

// Proto returns the part's message.
func (p Part) Proto() *pb.Part {
	return &pb.Part{
		Index: uint32(p.Index), Last: p.Last, Seal: p.Seal[:], FirstHolder: p.Holders[0], SecondHolder: p.Holders[1], UnixMs: p.Time,
		Position: uint64(p.Position), DurationMs: p.DurationMs, Discontinuity: p.Discontinuity, Private: p.Private,
		Renditions: pbconv.Slice(p.Renditions, func(r PartRendition) *pb.PartRendition {
			return &pb.PartRendition{Name: r.Name, Hash: r.Hash[:], Bytes: r.Bytes, EndTicks: r.EndTicks, ResultId: r.ResultID.Bytes()}
		}),
	}
}

// PartsProto returns the parts' messages.
func PartsProto(parts []Part) []*pb.Part { return pbconv.Slice(parts, Part.Proto) }

// PartOf decodes a part.
func PartOf(m *pb.Part) Part {
	return Part{
		Index: int(m.Index), Last: m.Last, Seal: pbconv.Hash(m.Seal), Holders: [2]string{m.FirstHolder, m.SecondHolder}, Time: m.UnixMs,
		Position: proof.Position(m.Position), DurationMs: m.DurationMs, Discontinuity: m.Discontinuity, Private: m.Private,
		Renditions: pbconv.Slice(m.Renditions, func(r *pb.PartRendition) PartRendition {
			return PartRendition{Name: r.Name, Hash: pbconv.Hash(r.Hash), ResultID: ResultIDFromBytes(r.ResultId), Bytes: r.Bytes, EndTicks: r.EndTicks}
		}),
	}
}

// Proto returns the input's message.
func (in *PartInput) Proto() *pb.PartInput {
	return &pb.PartInput{Bytes: in.Bytes, Hash: in.Hash[:], Engines: in.Engines}
}

// PartInputOf decodes a part's input.
func PartInputOf(m *pb.PartInput) PartInput {
	return PartInput{Bytes: m.GetBytes(), Hash: pbconv.Hash(m.GetHash()), Engines: m.GetEngines()}
}

// Proto returns nil if there are no parts.
func (c *CommittedParts) Proto() *pb.CommittedParts {
	if len(c.Parts) == 0 {
		return nil
	}
	return &pb.CommittedParts{Parts: PartsProto(c.Parts), Input: c.Input.Proto()}
}

// CommittedPartsOf decodes committed parts.
func CommittedPartsOf(m *pb.CommittedParts) CommittedParts {
	return CommittedParts{Parts: pbconv.Slice(m.GetParts(), PartOf), Input: PartInputOf(m.GetInput())}
}
