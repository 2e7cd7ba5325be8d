package proof

import "github.com/tombola-live/tombola/proof/canon"

// A low-latency channel shows each segment in parts, while it is made. A part has a Receipt and a Seal as a segment
// does. They name the part's ID where a segment's name the digest of its Source.

// MaxParts is how many parts the longest segment has.
const MaxParts = 8

// A Mark describes the start of a source that is still arriving. Whoever will sign the Source signs it.
type Mark struct {
	// Bytes is the length so far.
	Bytes uint32
	// Source is the statement that the segment would have if it ended here. Its signature is the mark's.
	Source
}

// Tag implements Statement.
func (*Mark) Tag() string { return "tombola/mark/1" }

// Fields implements canon.Value. Unlike a Source, a mark leaves no field out, so a referee has all that a worker had.
func (m *Mark) Fields(c *canon.Codec) {
	c.String(&m.Channel)
	canon.U64(c, &m.Broadcast)
	canon.U64(c, &m.Position)
	canon.U64(c, &m.Time)
	canon.U32(c, &m.LeadIn)
	canon.U32(c, &m.FrameRate)
	canon.U8(c, &m.KeyframeShare)
	c.Bool(&m.Discontinuity)
	canon.U32(c, &m.Bytes)
	m.Hash.Fields(c)
	canon.U32(c, &m.Frames)
	canon.U32(c, &m.DurationMs)
	c.Fixed(m.Signature[:])
}

// Mark returns the unsigned mark of the segment's first bytes, given the frames and the ms that they are sure to keep.
func (h *Header) Mark(bytes int, hash Hash, frames, ms uint32) *Mark {
	return &Mark{uint32(bytes), h.Source(hash, &Source{Frames: frames, DurationMs: ms})}
}

// A Part names one part of a segment, and the input that it is made from.
type Part struct {
	Index uint8
	// Mark is set if the part was made while the segment arrived, and Source otherwise.
	Mark   *Mark
	Source *Source
	// Last says that it takes all the rest of the segment. Only a part with a Source can.
	Last bool
}

// Fields implements canon.Value.
func (p *Part) Fields(c *canon.Codec) {
	canon.U8(c, &p.Index)
	c.Bool(&p.Last)
	canon.Optional(c, &p.Mark)
	canon.Optional(c, &p.Source)
	c.Require((p.Mark == nil) != (p.Source == nil) && (!p.Last || p.Source != nil) && p.Index < MaxParts)
}

// Input describes the bytes that the part is made from.
func (p *Part) Input() *Source {
	if p.Mark != nil {
		return &p.Mark.Source
	}
	return p.Source
}

func (p *Part) statement() Statement {
	if p.Mark != nil {
		return p.Mark
	}
	return p.Source
}

// ID names the part in its jobs and its seal. It is never the digest of a statement.
func (p *Part) ID(network Key) Hash {
	digest, last := Digest(network, p.statement()), byte(0)
	if p.Last {
		last = 1
	}
	return Sum(append(append([]byte("tombola/part/1\x00"), digest[:]...), p.Index, last))
}

// ParseInput reads what a job names as its Source. That is an encoded Source or, for the job of a part, an encoded Part.
// The part is nil in the first case.
func ParseInput(network Key, job *Job, encoded []byte) (*Source, *Part, bool) {
	if source := new(Source); canon.Unmarshal(encoded, source) == nil && Digest(network, source) == job.Source {
		return source, nil, true
	}
	if part := new(Part); canon.Unmarshal(encoded, part) == nil && part.ID(network) == job.Source {
		return part.Input(), part, true
	}
	return nil, nil, false
}
