package playlist

import (
	"errors"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// A viewHeader is a View without its entries.
type viewHeader struct {
	revision        uint64
	first           proof.Position
	discontinuities uint64
	ladder          []proof.Profile
	ended           bool
	broadcast       uint64
	access          Access
}

// bounds is all of a Change but its entries.
type bounds struct {
	viewHeader
	// The view keeps the positions from oldest on. Those from from on are in the Change.
	oldest, from proof.Position
}

// A Change is a View without the entries that its receiver already has.
type Change struct {
	bounds
	added []Entry
}

// DecodeChange reads what Machine.Since returned.
func DecodeChange(data []byte) (*Change, error) {
	var m pb.Change
	if err := proto.Unmarshal(data, &m); err != nil {
		return nil, err
	}
	header := viewHeader{m.Revision, proof.Position(m.First), m.Discontinuities, ladderOf(m.Ladder), m.Ended, m.Broadcast, accessOf(m.Access)}
	change := &Change{bounds{header, proof.Position(m.Oldest), proof.Position(m.From)}, convert(m.Entries, entryOf)}
	if !change.sound() {
		return nil, errors.New("its positions do not fit together")
	}
	return change, nil
}

// Revision is that of the view which the change describes.
func (ch *Change) Revision() uint64 { return ch.revision }

// Since encodes the view's Change for a receiver that has every position before next.
func (v *View) Since(next proof.Position) []byte {
	b := bounds{viewHeader{v.Revision, v.First, v.Discontinuities, v.Ladder, v.Ended, v.Broadcast, v.Access}, v.oldest(), min(max(next, v.oldest()), v.Next())}
	change := b.proto()
	for i := b.from - b.oldest; i < proof.Position(len(v.kept)); i++ {
		change.Entries = append(change.Entries, v.kept[i].proto())
	}
	return appendMessage(nil, change)
}

func (b *bounds) proto() *pb.Change {
	return &pb.Change{
		Revision: b.revision, First: uint64(b.first), Discontinuities: b.discontinuities, Ladder: LadderProto(b.ladder),
		Ended: b.ended, Broadcast: b.broadcast, Oldest: uint64(b.oldest), From: uint64(b.from), Access: b.access.proto(),
	}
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
	v.Broadcast, v.Access = ch.broadcast, ch.access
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
