package playview

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// This file has what gateways see of a low-latency channel's parts. playlist/partrules.go has the group's rules.
// See journal/decisions/ledger/committed-parts.md.

// PartsKeptFor is how many of a channel's last entries keep their parts. Playlists list those of three, and players may fetch them for as long again.
const PartsKeptFor = 8

// A Part is about a third of a second of all of a segment's renditions. It never changes once it is shown.
type Part struct {
	Index int
	// Last says that it takes the rest of its segment.
	Last bool
	// Renditions holds those that have this part. In any other it is a gap, as are the segment's later parts.
	Renditions []PartRendition
	// Seal is the digest of the gateway's seal on it.
	Seal proof.Hash
	// Holders names the gateways that first held the bytes.
	Holders [2]string
	// Time is the source's signed time, in Unix ms. In a View it is the date that the segment's entry has, or will have.
	Time uint64

	// The group fills in the rest when it shows the part.

	Position proof.Position
	// DurationMs is nominal, and at most 334. It stands in where a rendition has no EndTicks.
	DurationMs uint32
	// Discontinuity is that of the segment's entry.
	Discontinuity bool
	// Private says that the part needs a token. The segment's later parts and its entry then do too.
	Private bool
}

// A PartRendition is one part of one rendition.
type PartRendition struct {
	Name string
	// Hash is that of the media, which the receipt names.
	Hash proof.Hash
	// ResultID is zero for the audio rendition.
	ResultID ResultID
	// Bytes counts the media and the proof that is served after it.
	Bytes uint32
	// EndTicks is the time from the segment's first frame to the next part's first or to the segment's end, at 90 kHz. It is 0 if that is not known.
	EndTicks uint32
}

// Find returns nil if the part is a gap in that rendition.
func (p *Part) Find(rendition string) *PartRendition {
	if i := slices.IndexFunc(p.Renditions, func(r PartRendition) bool { return r.Name == rendition }); i >= 0 {
		return &p.Renditions[i]
	}
	return nil
}

// Key names the bytes that are served for one of its renditions: the media and its proof. Renditions with the same media may have different proofs.
func (p *Part) Key(r *PartRendition) proof.Hash {
	return proof.Sum(slices.Concat(p.Seal[:], r.Hash[:], []byte(r.Name)))
}

// A PartInput is what another gateway needs in order to make a part again.
type PartInput struct {
	// Bytes and Hash describe the start of the source that it was made from.
	Bytes uint32
	Hash  proof.Hash
	// Engines has one for each of its renditions. That of the audio rendition is empty.
	Engines []string
}

// CommittedParts are those of an undecided position.
type CommittedParts struct {
	Parts []Part
	// Input is that of the last.
	Input PartInput
}

// EngineOf returns the engine that made a rendition's last part, or "".
func (c *CommittedParts) EngineOf(rendition string) string {
	for i, engine := range c.Input.Engines {
		if c.Parts[len(c.Parts)-1].Renditions[i].Name == rendition {
			return engine
		}
	}
	return ""
}

// A Cursor is a point in a channel's history. All positions before Position are behind it, and so many Parts of that one.
type Cursor struct {
	Position proof.Position
	Parts    uint8
}

// Compare orders two cursors.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(cmp.Compare(c.Position, other.Position), cmp.Compare(c.Parts, other.Parts))
}

// Within returns the nearest point of a history that runs from oldest to end.
func (c Cursor) Within(oldest proof.Position, end Cursor) Cursor {
	switch {
	case c.Position < oldest:
		return Cursor{Position: oldest}
	case c.Compare(end) > 0:
		return end
	}
	return c
}

// Start returns the point just before the part.
func (p *Part) Start() Cursor { return Cursor{Position: p.Position, Parts: uint8(p.Index)} }

// partsFrom leaves out the parts that are behind a cursor.
func partsFrom(parts []Part, from Cursor) []Part {
	i, _ := slices.BinarySearchFunc(parts, from, func(p Part, c Cursor) int { return p.Start().Compare(c) })
	return parts[i:]
}

// PartsAt returns the parts of a position, in order.
func (v *View) PartsAt(position proof.Position) []Part {
	parts := partsFrom(v.Parts, Cursor{Position: position})
	later := partsFrom(parts, Cursor{Position: position, Parts: proof.MaxParts})
	return slices.Clip(parts[:len(parts)-len(later)])
}

// End returns the point after all that the view shows.
func (v *View) End() Cursor {
	return Cursor{Position: v.Next(), Parts: uint8(len(v.PartsAt(v.Next())))}
}

// HasPart reports whether the view shows a part, if only as a gap.
func (v *View) HasPart(position proof.Position, index int) bool {
	return index < len(v.PartsAt(position))
}

// FirstWithParts returns the point from which a view with these positions keeps parts.
func FirstWithParts(oldest, next proof.Position) Cursor {
	return Cursor{Position: max(oldest, next-min(next, PartsKeptFor))}
}
