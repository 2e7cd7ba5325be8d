package segmentstore

import (
	"context"
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A low-latency segment is held part by part. Its last Hold names those blobs again, and gives each whole rendition as slices of them.
// The segment then takes the parts' place on both holders, so no media is sent or kept twice.

// A Slice is the Data of another blob of the same Hold, from an offset on.
type Slice struct {
	// Blob is an index.
	Blob uint16
	From uint32
}

// Fields implements canon.Value.
func (s *Slice) Fields(c *canon.Codec) {
	canon.U16(c, &s.Blob)
	canon.U32(c, &s.From)
}

// HoldPart is Hold for one part of a segment.
func (s *Store) HoldPart(ctx context.Context, channel string, position proof.Position, blobs []Blob) (holders [2]string, err error) {
	seg := s.newSegment(channel, position, blobs)
	seg.part = true
	return s.holdTwice(ctx, seg, nil)
}

// LendPart is LendEntry for a part as it is served: its media, and then its proof.
func (s *Store) LendPart(ctx context.Context, channel string, part *playview.Part, r *playview.PartRendition, cut func()) (pieces [][]byte, done func(), err error) {
	// Players ask for a part only while it is among the newest, so a copy that was fetched goes sooner than a segment's.
	return s.lend(ctx, channel, part.Key(r), part.Holders, cut)
}

// pieces returns the bytes of one of the segment's blobs.
func (seg *segment) pieces(hash proof.Hash) [][]byte {
	b := &seg.blobs[seg.blob(hash)]
	pieces := make([][]byte, 0, len(b.Slices)+2)
	for _, slice := range b.Slices {
		pieces = append(pieces, seg.blobs[slice.Blob].Data[slice.From:])
	}
	return slices.DeleteFunc(append(pieces, b.Data, b.Suffix), func(piece []byte) bool { return len(piece) == 0 })
}

// sound reports whether all slices are within the segment's blobs.
func (seg *segment) sound() bool {
	outside := func(s Slice) bool { return int(s.Blob) >= len(seg.blobs) || int(s.From) > len(seg.blobs[s.Blob].Data) }
	return !slices.ContainsFunc(seg.blobs, func(b Blob) bool { return slices.ContainsFunc(b.Slices, outside) })
}

// partsOf returns the held parts whose blobs a whole segment has too.
func (sh *shelf) partsOf(whole *segment) (parts []*segment) {
	lacked := func(b Blob) bool { return whole.blob(b.Hash) < 0 }
	for _, seg := range sh.segments {
		if seg.part && !whole.part && seg.held && seg.position == whole.position && !slices.ContainsFunc(seg.blobs, lacked) {
			parts = append(parts, seg)
		}
	}
	return parts
}

// heldBlob passes over a blob that was fetched, whose Data has its Suffix too.
func (c *cache) heldBlob(channel string, hash proof.Hash) (Blob, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, seg := range slices.Backward(c.shelf(channel).segments) {
		if i := seg.blob(hash); i >= 0 && seg.held {
			return seg.blobs[i], true
		}
	}
	return Blob{}, false
}

// absorbParts drops the parts of a whole segment that is held twice.
func (c *cache) absorbParts(whole *segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, part := range c.shelf(whole.channel).partsOf(whole) {
		part.absorbed = true
		c.drop(part)
	}
}

// copiesOfParts says which gateway has each blob that was held for a segment's position, and which took the last.
func (c *cache) copiesOfParts(of *segment) (at map[proof.Hash]incarnation, last incarnation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at = map[proof.Hash]incarnation{}
	for _, seg := range c.shelf(of.channel).segments {
		if seg.part && seg.held && seg.position == of.position && seg.partner != 0 {
			for _, b := range seg.blobs {
				at[b.Hash], last = seg.partner, seg.partner
			}
		}
	}
	return at, last
}
