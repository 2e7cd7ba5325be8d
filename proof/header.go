package proof

import "github.com/tombola-live/tombola/proof/canon"

// A Header names a segment at its first frame, so that its jobs can be paid for and started while it arrives.
// Whoever will sign the Source signs it. No proof holds one: the Source repeats all of it that shapes an output.
type Header struct {
	Channel   string
	Broadcast uint64
	Position  Position
	// Time, LeadIn, FrameRate and KeyframeShare are those of the Source.
	Time          uint64
	LeadIn        uint32
	FrameRate     uint32
	KeyframeShare uint8
	// NominalMs is how long the segment is expected to last, which sets its first price.
	NominalMs uint32
	// Discontinuity says that the Source will have one. It may have one all the same.
	Discontinuity bool
	Signed
}

// Tag implements Statement.
func (*Header) Tag() string { return "tombola/header/1" }

// Fields implements canon.Value.
func (h *Header) Fields(c *canon.Codec) {
	c.String(&h.Channel)
	canon.U64(c, &h.Broadcast)
	canon.U64(c, &h.Position)
	canon.U64(c, &h.Time)
	canon.U32(c, &h.LeadIn)
	canon.U32(c, &h.FrameRate)
	canon.U8(c, &h.KeyframeShare)
	canon.U32(c, &h.NominalMs)
	c.Bool(&h.Discontinuity)
	c.Fixed(h.Signature[:])
}

// Source returns the unsigned statement that ends the segment. It takes DurationMs, Frames and Discontinuity from end.
func (h *Header) Source(hash Hash, end *Source) Source {
	return Source{
		Channel: h.Channel, Broadcast: h.Broadcast, Position: h.Position, Time: h.Time, LeadIn: h.LeadIn, FrameRate: h.FrameRate,
		KeyframeShare: h.KeyframeShare, Hash: hash, DurationMs: end.DurationMs, Frames: end.Frames, Discontinuity: h.Discontinuity || end.Discontinuity,
	}
}

// Header returns the unsigned header of a source that came whole.
func (s *Source) Header() Header {
	h := Header{
		Channel: s.Channel, Broadcast: s.Broadcast, Position: s.Position, Time: s.Time, LeadIn: s.LeadIn, FrameRate: s.FrameRate,
		KeyframeShare: s.KeyframeShare, NominalMs: s.DurationMs, Discontinuity: s.Discontinuity,
	}
	if h.FrameRate == 0 {
		h.FrameRate = uint32(uint64(s.Frames) * 1_000_000 / uint64(max(s.DurationMs, 1)))
	}
	return h
}

// Follows reports whether the source is one that the header could have begun.
func (s *Source) Follows(h *Header) bool {
	own := s.Header()
	own.NominalMs, own.Discontinuity, own.Signed = h.NominalMs, h.Discontinuity && s.Discontinuity, h.Signed
	return own == *h
}
