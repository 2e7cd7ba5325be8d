package playlist

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// This file converts the types of parts.go to and from their messages.

// Proto returns the part's message.
func (p Part) Proto() *pb.Part {
	return &pb.Part{
		Index: uint32(p.Index), Last: p.Last, Seal: p.Seal[:], FirstHolder: p.Holders[0], SecondHolder: p.Holders[1], UnixMs: p.Time,
		Position: uint64(p.Position), DurationMs: p.DurationMs, Discontinuity: p.Discontinuity, Private: p.Private,
		Renditions: convert(p.Renditions, func(r PartRendition) *pb.PartRendition {
			return &pb.PartRendition{Name: r.Name, Hash: r.Hash[:], Bytes: r.Bytes, EndTicks: r.EndTicks, ResultId: r.ResultID.Bytes()}
		}),
	}
}

// PartsProto returns the parts' messages.
func PartsProto(parts []Part) []*pb.Part { return convert(parts, Part.Proto) }

func partOf(m *pb.Part) Part {
	return Part{
		Index: int(m.Index), Last: m.Last, Seal: hashOf(m.Seal), Holders: [2]string{m.FirstHolder, m.SecondHolder}, Time: m.UnixMs,
		Position: proof.Position(m.Position), DurationMs: m.DurationMs, Discontinuity: m.Discontinuity, Private: m.Private,
		Renditions: convert(m.Renditions, func(r *pb.PartRendition) PartRendition {
			return PartRendition{r.Name, hashOf(r.Hash), ResultIDFromBytes(r.ResultId), r.Bytes, r.EndTicks}
		}),
	}
}

// Proto returns the input's message.
func (in *PartInput) Proto() *pb.PartInput {
	return &pb.PartInput{Bytes: in.Bytes, Hash: in.Hash[:], Engines: in.Engines}
}

func partInputOf(m *pb.PartInput) PartInput {
	return PartInput{m.GetBytes(), hashOf(m.GetHash()), m.GetEngines()}
}

func (c *CommittedParts) proto() *pb.CommittedParts {
	if len(c.Parts) == 0 {
		return nil
	}
	return &pb.CommittedParts{Parts: PartsProto(c.Parts), Input: c.Input.Proto()}
}

func committedPartsOf(m *pb.CommittedParts) CommittedParts {
	return CommittedParts{convert(m.GetParts(), partOf), partInputOf(m.GetInput())}
}
