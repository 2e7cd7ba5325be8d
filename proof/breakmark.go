package proof

import "github.com/tombola-live/tombola/proof/canon"

// MaxBreakMarks is how many a source may have.
const MaxBreakMarks = 16

// A BreakMark is what an encoder has said of an ad break. Each source repeats the last few, so none is lost with a segment.
type BreakMark struct {
	// ID is the same in each source that repeats it.
	ID uint64
	// The Cue is a start or an end. With no Kind, it cancels an event.
	Cue
	// AtMs is when it takes effect, and SentMs when the encoder sent it. Both count from the source's start.
	AtMs, SentMs int64
}

// MaxMarkMs bounds a mark's times either way.
const MaxMarkMs = 7 * 24 * 3_600_000

// Valid reports whether the mark is of a known kind, and within its limits.
func (m *BreakMark) Valid() bool {
	return (m.Kind == 0 || m.Kind == BreakStart || m.Kind == BreakEnd) && len(m.Data) > 0 && len(m.Data) <= MaxSCTE35Bytes &&
		min(m.AtMs, m.SentMs) >= -MaxMarkMs && max(m.AtMs, m.SentMs) <= MaxMarkMs
}

// Fields implements canon.Value.
func (m *BreakMark) Fields(c *canon.Codec) {
	canon.U64(c, &m.ID)
	canon.U8(c, &m.Kind)
	canon.U64(c, &m.AtMs)
	canon.U64(c, &m.SentMs)
	canon.U32(c, &m.PlannedMs)
	c.Bytes(&m.Data)
	c.Require(m.Valid())
}

const sourceMarksTag = "tombola/marks/1"

type sourceMarks struct{ marks []BreakMark }

func (s *sourceMarks) Fields(c *canon.Codec) {
	tag := sourceMarksTag
	c.String(&tag)
	c.Require(tag == sourceMarksTag)
	canon.List(c, &s.marks, MaxBreakMarks)
}

// AppendCues ends a source with its marks and then its cues, in null packets. So its signature covers them, and every worker skips them.
func AppendCues(source []byte, marks []BreakMark, cues []Cue) []byte {
	if len(marks) > 0 {
		source = append(source, nullPackets(&sourceMarks{marks})...)
	}
	if len(cues) > 0 {
		source = append(source, CuePackets(cues)...)
	}
	return source
}

// MarksOfSource returns those that a source has, oldest first.
func MarksOfSource(source []byte) []BreakMark {
	if before, ok := cutNullPackets(source, new(sourceCues)); ok {
		source = before
	}
	var found sourceMarks
	if _, ok := cutNullPackets(source, &found); !ok {
		return nil
	}
	return found.marks
}
