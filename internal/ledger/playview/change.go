package playview

import (
	"errors"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// A Header is a View without its entries.
type Header struct {
	Revision        uint64
	First           proof.Position
	Discontinuities uint64
	Ladder          []proof.Profile
	Ended           bool
	Broadcast       uint64
	Access          Access
	Withdrawals     []Withdrawal // never changed in place
	Undated         proof.Position
	Holes           Holes
	Reconnecting    bool
	SinceMs         uint64
	Tracks          Tracks
	CutBreak        *cues.Break // never changed in place
}

// Bounds is all of a Change but its entries and parts.
type Bounds struct {
	Header
	// The view keeps the positions from Oldest on. The Change has the entries and the parts that are not behind From.
	Oldest proof.Position
	From   Cursor
}

// A Change is a View without the entries and parts that its receiver already has.
type Change struct {
	Bounds
	Added []Entry
	Parts []Part
}

// DecodeChange reads what Since returned, of a View or of a playlist.Machine.
func DecodeChange(data []byte) (*Change, error) {
	var m pb.Change
	if err := proto.Unmarshal(data, &m); err != nil {
		return nil, err
	}
	header := Header{
		Revision: m.Revision, First: proof.Position(m.First), Discontinuities: m.Discontinuities, Ladder: LadderOf(m.Ladder), Ended: m.Ended, Broadcast: m.Broadcast, Access: AccessFromProto(m.Access), Withdrawals: pbconv.Slice(m.Withdrawals, WithdrawalOf),
		Undated: proof.Position(m.Undated), Holes: Holes{Sound: m.SoundHoles, Picture: m.PictureHoles}, Reconnecting: m.Reconnecting, SinceMs: m.SinceMs, Tracks: TracksOf(m.Tracks), CutBreak: BreakOf(m.CutBreak),
	}
	from := Cursor{Position: proof.Position(m.From), Parts: uint8(m.FromParts)}
	change := &Change{Bounds: Bounds{Header: header, Oldest: proof.Position(m.Oldest), From: from}, Added: pbconv.Slice(m.Entries, EntryOf), Parts: pbconv.Slice(m.Parts, PartOf)}
	if !change.sound() {
		return nil, errors.New("its positions do not fit together")
	}
	return change, nil
}

// Since encodes the view's Change for a receiver that has all that is behind a cursor.
func (v *View) Since(have Cursor) []byte {
	header := Header{Revision: v.Revision, First: v.First, Discontinuities: v.Discontinuities, Ladder: v.Ladder, Ended: v.Ended, Broadcast: v.Broadcast, Access: v.Access, Withdrawals: v.Withdrawals, Undated: v.Undated, Holes: v.Holes, Reconnecting: v.Reconnecting, SinceMs: v.SinceMs, Tracks: v.Tracks, CutBreak: v.CutBreak}
	b := Bounds{Header: header, Oldest: v.oldest(), From: have.Within(v.oldest(), v.End())}
	change := b.Proto()
	change.Parts = PartsProto(partsFrom(v.Parts, b.From))
	for i := b.From.Position - b.Oldest; i < proof.Position(len(v.kept)); i++ {
		change.Entries = append(change.Entries, v.kept[i].Proto())
	}
	return pbconv.Append(nil, change)
}

// Proto returns a Change with no entries or parts.
func (b *Bounds) Proto() *pb.Change {
	return &pb.Change{
		Revision: b.Revision, First: uint64(b.First), Discontinuities: b.Discontinuities, Ladder: LadderProto(b.Ladder),
		Ended: b.Ended, Broadcast: b.Broadcast, Oldest: uint64(b.Oldest), From: uint64(b.From.Position), FromParts: uint32(b.From.Parts),
		Access: b.Access.Proto(), Withdrawals: pbconv.Slice(b.Withdrawals, Withdrawal.Proto), Undated: uint64(b.Undated),
		SoundHoles: b.Holes.Sound, PictureHoles: b.Holes.Picture, Reconnecting: b.Reconnecting, SinceMs: b.SinceMs, Tracks: b.Tracks.Proto(), CutBreak: BreakProto(b.CutBreak),
	}
}

func (ch *Change) sound() bool {
	return ch.Oldest <= min(ch.From.Position, ch.First) && max(ch.From.Position, ch.First) <= ch.next()
}

func (ch *Change) next() proof.Position { return ch.From.Position + proof.Position(len(ch.Added)) }

// Merge returns the newer of old, which may be nil, and the view that ch describes.
// It reports false if ch omits entries that old lacks. Views share their entries'
// memory, so old must be the result of the last Merge.
func (ch *Change) Merge(old *View) (*View, bool) {
	v := View{Revision: ch.Revision, First: ch.First, Discontinuities: ch.Discontinuities, Holes: ch.Holes, Ladder: ch.Ladder, Ended: ch.Ended, Reconnecting: ch.Reconnecting, Tracks: ch.Tracks, CutBreak: ch.CutBreak}
	v.Broadcast, v.Access, v.Withdrawals, v.Undated, v.SinceMs = ch.Broadcast, ch.Access, ch.Withdrawals, ch.Undated, ch.SinceMs
	kept, parts := ch.Added, ch.Parts
	switch {
	case !ch.sound():
		return nil, false
	case old != nil && old.Revision >= v.Revision:
		return old, true
	case ch.From == Cursor{Position: ch.Oldest}:
	case old == nil || old.oldest() > ch.Oldest || old.End().Compare(ch.From) < 0 || old.Next() > ch.next():
		return nil, false
	default:
		kept = old.kept[ch.Oldest-old.oldest():]
		kept = append(kept, ch.Added[old.Next()-ch.From.Position:]...)
		parts = partsFrom(old.Parts, FirstWithParts(ch.Oldest, ch.next()))
		parts = append(parts, partsFrom(ch.Parts, old.End())...)
	}
	if len(parts) > 0 {
		v.Parts = parts
	}
	v.keep(kept, int(v.First-ch.Oldest))
	return &v, true
}
