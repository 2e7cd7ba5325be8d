package playlist

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// This file says what else cannot stand if one output is wrong.

// partHashBytes is how much of each part's hash a Rendition keeps. No cheat can make a wrong part share that much with a right one.
const partHashBytes = 10

// HasPart reports whether a shown part with this hash is among those that make the rendition up.
func (r *Rendition) HasPart(hash proof.Hash) bool {
	for rest := r.PartHashes; len(rest) >= partHashBytes; rest = rest[partHashBytes:] {
		if rest[:partHashBytes] == string(hash[:partHashBytes]) {
			return true
		}
	}
	return false
}

// withPartHashes returns a copy of a segment's renditions that name their parts. One with a gap in its parts names none, since another worker may have made it.
func withPartHashes(renditions []Rendition, parts []Part) []Rendition {
	renditions = slices.Clone(renditions)
	for i := range renditions {
		r := &renditions[i]
		if hashes := hashesOf(parts, r.Name); len(hashes) == len(parts) && parts[len(parts)-1].Last {
			r.PartHashes = joinStarts(hashes)
		}
	}
	return renditions
}

func joinStarts(hashes []proof.Hash) string {
	joined := make([]byte, 0, proof.MaxParts*partHashBytes)
	for _, hash := range hashes {
		joined = append(joined, hash[:partHashBytes]...)
	}
	return string(joined)
}

// hashesOf returns those of one rendition's parts, in order.
func hashesOf(parts []Part, rendition string) []proof.Hash {
	hashes := make([]proof.Hash, 0, len(parts))
	for i := range parts {
		if r := parts[i].Find(rendition); r != nil {
			hashes = append(hashes, r.Hash)
		}
	}
	return hashes
}

// spoiledBy returns a wrong output, and what it spoils of its segment. A wrong part spoils the later ones, which were encoded on
// top of it, and the whole that they make up. A wrong whole spoils all its parts, since a verdict does not say which differ.
func spoiledBy(wrong proof.Hash, parts []Part, wholes []Rendition) []proof.Hash {
	spoiled := []proof.Hash{wrong}
	for _, whole := range wholes {
		switch {
		case whole.HasPart(wrong):
			spoiled = append(spoiled, whole.Hash)
		case whole.Hash == wrong && whole.PartHashes != "":
			spoiled = append(spoiled, hashesOf(parts, whole.Name)...)
		}
	}
	for i, part := range parts {
		for _, r := range part.Renditions {
			if r.Hash == wrong {
				spoiled = append(spoiled, hashesOf(parts[i+1:], r.Name)...)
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
