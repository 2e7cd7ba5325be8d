package playlist

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// This file says what else cannot stand if one output is wrong.

// HasPart reports whether a shown part is among those that make the rendition up.
func (r *Rendition) HasPart(id ResultID) bool {
	for rest := r.PartResultIDs; len(rest) >= resultIDBytes; rest = rest[resultIDBytes:] {
		if rest[:resultIDBytes] == string(id[:]) {
			return true
		}
	}
	return false
}

// namingTheirParts returns a copy of a segment's renditions, with PartResultIDs.
// One with a gap in its parts names none, since another worker may have made it.
func namingTheirParts(renditions []Rendition, parts []Part) []Rendition {
	renditions = slices.Clone(renditions)
	for i := range renditions {
		r := &renditions[i]
		if ids := resultIDsOf(parts, r.Name); r.ResultID != (ResultID{}) && len(ids) == len(parts) && parts[len(parts)-1].Last {
			r.PartResultIDs = joinResultIDs(ids)
		}
	}
	return renditions
}

func joinResultIDs(ids []ResultID) string {
	joined := make([]byte, 0, proof.MaxParts*resultIDBytes)
	for _, id := range ids {
		joined = append(joined, id[:]...)
	}
	return string(joined)
}

// resultIDsOf returns those of one rendition's parts, in order.
func resultIDsOf(parts []Part, rendition string) []ResultID {
	ids := make([]ResultID, 0, len(parts))
	for i := range parts {
		if r := parts[i].Find(rendition); r != nil {
			ids = append(ids, r.ResultID)
		}
	}
	return ids
}

// spoiledBy returns a wrong output, and what it spoils of its segment. A wrong part spoils the later ones, which were encoded on
// top of it, and the whole that they make up. A wrong whole spoils all its parts, until its referee says which are right (rightparts.go).
func spoiledBy(wrong ResultID, parts []Part, wholes []Rendition) []ResultID {
	spoiled := []ResultID{wrong}
	for _, whole := range wholes {
		switch {
		case whole.HasPart(wrong):
			spoiled = append(spoiled, whole.ResultID)
		case whole.ResultID == wrong && whole.PartResultIDs != "":
			spoiled = append(spoiled, resultIDsOf(parts, whole.Name)...)
		}
	}
	for i, part := range parts {
		for _, r := range part.Renditions {
			if r.ResultID == wrong {
				spoiled = append(spoiled, resultIDsOf(parts[i+1:], r.Name)...)
			}
		}
	}
	return spoiled
}

// partsAt returns those that the window still has of a position.
func (s *window) partsAt(position proof.Position) (parts []Part) {
	for _, encoded := range s.partsFrom(Cursor{Position: position}) {
		if encoded.start.Position != position {
			break
		}
		var one pb.Change
		if err := proto.Unmarshal(encoded.data, &one); err != nil {
			panic(err) // addPart encoded it.
		}
		parts = append(parts, partOf(one.Parts[0]))
	}
	return parts
}

// renditionsAt takes a position that is not forgotten. It returns none before its entry is shown.
func (s *window) renditionsAt(position proof.Position) []Rendition {
	if position >= s.next() {
		return nil
	}
	return s.entry(position).Renditions
}
