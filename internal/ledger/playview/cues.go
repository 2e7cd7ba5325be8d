package playview

import (
	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/proof"
)

// CueProto encodes one that is due where its segment begins.
func CueProto(c proof.Cue) *pb.Cue {
	return &pb.Cue{Kind: uint32(c.Kind), Data: c.Data, PlannedMs: c.PlannedMs}
}

// CueOf decodes a cue.
func CueOf(m *pb.Cue) proof.Cue {
	return proof.Cue{Kind: proof.CueKind(m.GetKind()), Data: m.GetData(), PlannedMs: m.GetPlannedMs()}
}

// MarkProto encodes a mark.
func MarkProto(m proof.BreakMark) *pb.Mark {
	return &pb.Mark{Id: m.ID, Cue: CueProto(m.Cue), AtMs: m.AtMs, SentMs: m.SentMs}
}

// MarkOf decodes one.
func MarkOf(m *pb.Mark) proof.BreakMark {
	return proof.BreakMark{ID: m.GetId(), Cue: CueOf(m.GetCue()), AtMs: m.GetAtMs(), SentMs: m.GetSentMs()}
}

// BreakProto returns nil for nil.
func BreakProto(b *cues.Break) *pb.EndedBreak {
	if b == nil {
		return nil
	}
	return &pb.EndedBreak{Position: uint64(b.Position), UnixMs: b.UnixMs}
}

// BreakOf returns nil for nil.
func BreakOf(m *pb.EndedBreak) *cues.Break {
	if m == nil {
		return nil
	}
	return &cues.Break{Position: proof.Position(m.Position), UnixMs: m.UnixMs}
}

// AppendDateRanges writes the tags of the ad breaks that start or end with a listing at that position.
func (l *Listing) AppendDateRanges(text []byte, position proof.Position) []byte {
	return cues.AppendDateRanges(text, cues.Break{Position: position, UnixMs: l.Time}, l.BreakCues, l.EndedBreak)
}
