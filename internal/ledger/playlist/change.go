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
	withdrawals     []Withdrawal // never changed in place
	undated         proof.Position
	holes           Holes
}

// bounds is all of a Change but its entries and parts.
type bounds struct {
	viewHeader
	// The view keeps the positions from oldest on. The Change has the entries and the parts that are not behind from.
	oldest proof.Position
	from   Cursor
}

// A Change is a View without the entries and parts that its receiver already has.
type Change struct {
	bounds
	added []Entry
	parts []Part
}

// DecodeChange reads what Machine.Since returned.
func DecodeChange(data []byte) (*Change, error) {
	var m pb.Change
	if err := proto.Unmarshal(data, &m); err != nil {
		return nil, err
	}
	header := viewHeader{
		m.Revision, proof.Position(m.First), m.Discontinuities, ladderOf(m.Ladder), m.Ended, m.Broadcast, accessOf(m.Access), convert(m.Withdrawals, withdrawalOf),
		proof.Position(m.Undated), Holes{m.SoundHoles, m.PictureHoles},
	}
	from := Cursor{proof.Position(m.From), uint8(m.FromParts)}
	change := &Change{bounds{header, proof.Position(m.Oldest), from}, convert(m.Entries, entryOf), convert(m.Parts, partOf)}
	if !change.sound() {
		return nil, errors.New("its positions do not fit together")
	}
	return change, nil
}

// Revision is that of the view which the change describes.
func (ch *Change) Revision() uint64 { return ch.revision }

// Since encodes the view's Change for a receiver that has all that is behind a cursor.
func (v *View) Since(have Cursor) []byte {
	header := viewHeader{v.Revision, v.First, v.Discontinuities, v.Ladder, v.Ended, v.Broadcast, v.Access, v.Withdrawals, v.Undated, v.Holes}
	b := bounds{header, v.oldest(), have.within(v.oldest(), v.End())}
	change := b.proto()
	change.Parts = PartsProto(partsFrom(v.Parts, b.from))
	for i := b.from.Position - b.oldest; i < proof.Position(len(v.kept)); i++ {
		change.Entries = append(change.Entries, v.kept[i].proto())
	}
	return appendMessage(nil, change)
}

func (b *bounds) proto() *pb.Change {
	return &pb.Change{
		Revision: b.revision, First: uint64(b.first), Discontinuities: b.discontinuities, Ladder: LadderProto(b.ladder),
		Ended: b.ended, Broadcast: b.broadcast, Oldest: uint64(b.oldest), From: uint64(b.from.Position), FromParts: uint32(b.from.Parts),
		Access: b.access.proto(), Withdrawals: convert(b.withdrawals, Withdrawal.proto), Undated: uint64(b.undated),
		SoundHoles: b.holes.Sound, PictureHoles: b.holes.Picture,
	}
}

func (ch *Change) sound() bool {
	return ch.oldest <= min(ch.from.Position, ch.first) && max(ch.from.Position, ch.first) <= ch.next()
}

func (ch *Change) next() proof.Position { return ch.from.Position + proof.Position(len(ch.added)) }

// Merge returns the newer of old, which may be nil, and the view that ch describes.
// It reports false if ch omits entries that old lacks. Views share their entries'
// memory, so old must be the result of the last Merge.
func (ch *Change) Merge(old *View) (*View, bool) {
	v := View{Revision: ch.revision, First: ch.first, Discontinuities: ch.discontinuities, Holes: ch.holes, Ladder: ch.ladder, Ended: ch.ended}
	v.Broadcast, v.Access, v.Withdrawals, v.Undated = ch.broadcast, ch.access, ch.withdrawals, ch.undated
	kept, parts := ch.added, ch.parts
	switch {
	case !ch.sound():
		return nil, false
	case old != nil && old.Revision >= v.Revision:
		return old, true
	case ch.from == Cursor{Position: ch.oldest}:
	case old == nil || old.oldest() > ch.oldest || old.End().Compare(ch.from) < 0 || old.Next() > ch.next():
		return nil, false
	default:
		kept = old.kept[ch.oldest-old.oldest():]
		kept = append(kept, ch.added[old.Next()-ch.from.Position:]...)
		parts = partsFrom(old.Parts, firstWithParts(ch.oldest, ch.next()))
		parts = append(parts, partsFrom(ch.parts, old.End())...)
	}
	if len(parts) > 0 {
		v.Parts = parts
	}
	v.keep(kept, int(v.First-ch.oldest))
	return &v, true
}
