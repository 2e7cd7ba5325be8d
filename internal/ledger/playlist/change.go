package playlist

import (
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A viewHeader is a View without its entries.
type viewHeader struct {
	revision        uint64
	first           proof.Position
	discontinuities uint64
	ladder          []proof.Profile
	ended           bool
	broadcast       uint64
	firstUpload     Upload
}

// bounds is all of a Change but its entries.
type bounds struct {
	viewHeader
	// The view keeps the positions from oldest on. Those from from on are in the Change.
	oldest, from proof.Position
}

func (b *bounds) Fields(c *canon.Codec) {
	b.fieldsV1(c)
	canon.U64(c, &b.broadcast)
	b.firstUpload.Fields(c)
}

func (b *bounds) fieldsV1(c *canon.Codec) {
	canon.U64(c, &b.revision)
	canon.U64(c, &b.first)
	canon.U64(c, &b.discontinuities)
	canon.List(c, &b.ladder, proof.MaxRenditions)
	c.Bool(&b.ended)
	canon.U64(c, &b.oldest)
	canon.U64(c, &b.from)
}

// A Change is a View without the entries that its receiver already has.
type Change struct {
	bounds
	added []Entry
}

// Fields implements canon.Value.
func (ch *Change) Fields(c *canon.Codec) {
	ch.bounds.Fields(c)
	canon.List(c, &ch.added, 2*MaxEntries)
	c.Require(ch.sound())
}

func (ch *Change) sound() bool {
	return ch.oldest <= min(ch.from, ch.first) && max(ch.from, ch.first) <= ch.next()
}

func (ch *Change) next() proof.Position { return ch.from + proof.Position(len(ch.added)) }

// Merge returns the newer of old, which may be nil, and the view that ch describes.
// It reports false if ch omits entries that old lacks. Views share their entries'
// memory, so old must be the result of the last Merge.
func (ch *Change) Merge(old *View) (*View, bool) {
	v := View{Revision: ch.revision, First: ch.first, Discontinuities: ch.discontinuities, Ladder: ch.ladder, Ended: ch.ended}
	v.Broadcast = ch.broadcast
	kept := ch.added
	switch {
	case !ch.sound():
		return nil, false
	case old != nil && old.Revision >= v.Revision:
		return old, true
	case ch.from == ch.oldest:
	case old == nil || old.oldest() > ch.oldest || old.Next() < ch.from || old.Next() > ch.next():
		return nil, false
	default:
		kept = old.kept[ch.oldest-old.oldest():]
		kept = append(kept, ch.added[old.Next()-ch.from:]...)
	}
	v.keep(kept, int(v.First-ch.oldest))
	return &v, true
}
