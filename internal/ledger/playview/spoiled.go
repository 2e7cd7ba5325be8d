package playview

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// This file says what else cannot stand if one output is wrong.

// HasPart reports whether a shown part is among those that make the rendition up.
func (r *Rendition) HasPart(id ResultID) bool {
	for rest := r.PartResultIDs; len(rest) >= ResultIDBytes; rest = rest[ResultIDBytes:] {
		if rest[:ResultIDBytes] == string(id[:]) {
			return true
		}
	}
	return false
}

// NamingTheirParts returns a copy of a segment's renditions, with PartResultIDs.
// One with a gap in its parts names none, since another worker may have made it.
func NamingTheirParts(renditions []Rendition, parts []Part) []Rendition {
	renditions = slices.Clone(renditions)
	for i := range renditions {
		r := &renditions[i]
		if ids := ResultIDsOf(parts, r.Name); r.ResultID != (ResultID{}) && len(ids) == len(parts) && parts[len(parts)-1].Last {
			r.PartResultIDs = joinResultIDs(ids)
		}
	}
	return renditions
}

func joinResultIDs(ids []ResultID) string {
	joined := make([]byte, 0, proof.MaxParts*ResultIDBytes)
	for _, id := range ids {
		joined = append(joined, id[:]...)
	}
	return string(joined)
}

// ResultIDsOf returns those of one rendition's parts, in order.
func ResultIDsOf(parts []Part, rendition string) []ResultID {
	ids := make([]ResultID, 0, len(parts))
	for i := range parts {
		if r := parts[i].Find(rendition); r != nil {
			ids = append(ids, r.ResultID)
		}
	}
	return ids
}

// SpoiledBy returns a wrong output, and what it spoils of its segment. A wrong part spoils the later ones, which were encoded on
// top of it, and the whole that they make up. A wrong whole spoils all its parts, until its referee says which are right (playlist/rightparts.go).
func SpoiledBy(wrong ResultID, parts []Part, wholes []Rendition) []ResultID {
	spoiled := []ResultID{wrong}
	for _, whole := range wholes {
		switch {
		case whole.HasPart(wrong):
			spoiled = append(spoiled, whole.ResultID)
		case whole.ResultID == wrong && whole.PartResultIDs != "":
			spoiled = append(spoiled, ResultIDsOf(parts, whole.Name)...)
		}
	}
	for i, part := range parts {
		for _, r := range part.Renditions {
			if r.ResultID == wrong {
				spoiled = append(spoiled, ResultIDsOf(parts[i+1:], r.Name)...)
			}
		}
	}
	return spoiled
}
