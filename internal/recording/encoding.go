package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A pack begins with packMagic and three big-endian numbers: its format, and the offset and the size of its head.
const (
	packMagic   = "TOMBPACK"
	packFormat  = 1
	prefixBytes = 8 + 4 + 8 + 4
)

// A packBody is a pack's bytes, in pieces, so that no segment is copied on its way to the store.
type packBody struct {
	pack  uint32
	parts [][]byte
	size  uint64
}

func newPackBody() packBody { return packBody{parts: [][]byte{nil}, size: prefixBytes} }

func (b *packBody) add(data []byte) Location {
	at := Location{b.pack, b.size, uint32(len(data))}
	b.parts, b.size = append(b.parts, data), b.size+uint64(len(data))
	return at
}

func (b *packBody) finish(head *Head) [][]byte {
	at := b.add(encodeHead(head))
	prefix := binary.BigEndian.AppendUint32([]byte(packMagic), packFormat)
	b.parts[0] = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(prefix, at.Offset), at.Bytes)
	return b.parts
}

// headLocation reads a pack's prefix.
func headLocation(pack uint32, prefix []byte) (Location, error) {
	numbers, ok := bytes.CutPrefix(prefix, []byte(packMagic))
	if !ok {
		return Location{}, fmt.Errorf("%w: it does not begin as a pack does", ErrDamaged)
	}
	if format := binary.BigEndian.Uint32(numbers); format != packFormat {
		return Location{}, fmt.Errorf("it has format %d, and this build reads format %d", format, packFormat)
	}
	at := Location{pack, binary.BigEndian.Uint64(numbers[4:]), binary.BigEndian.Uint32(numbers[12:])}
	if at.Offset > math.MaxUint32 {
		return Location{}, fmt.Errorf("%w: no pack is as large as it says", ErrDamaged)
	}
	return at, nil
}

func marshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err) // These messages have no field that can be invalid.
	}
	return data
}

func (l Location) proto() *pb.Location {
	return &pb.Location{Pack: l.Pack, Offset: l.Offset, Bytes: l.Bytes}
}

func locationOf(m *pb.Location) Location { return Location{m.GetPack(), m.GetOffset(), m.GetBytes()} }

// EncodePage returns a page as a pack has it.
func EncodePage(entries []Entry) []byte {
	page := &pb.Page{Entries: make([]*pb.Entry, len(entries))}
	for i := range entries {
		e := &entries[i]
		page.Entries[i] = &pb.Entry{
			Position: uint64(e.Position), RestoreEpoch: e.RestoreEpoch, DurationMs: e.DurationMs, Discontinuity: e.Discontinuity,
			Gap: uint32(e.Gap), Listing: e.Listing.Proto(), Proof: e.proof.proto(),
		}
		for _, at := range e.renditions {
			page.Entries[i].Renditions = append(page.Entries[i].Renditions, at.proto())
		}
	}
	return marshal(page)
}

// DecodePage undoes EncodePage, and fails unless the result is the page that the head's manifest signs.
func (h *Head) DecodePage(index int, data []byte) ([]Entry, error) {
	entries, err := decodePage(data)
	if err != nil || index >= len(h.Pages) || proof.Sum(canon.Marshal(new(Public(entries)))) != h.Manifest.Pages[index] {
		return nil, fmt.Errorf("%w in page %d", ErrDamaged, index)
	}
	return entries, nil
}

func decodePage(data []byte) ([]Entry, error) {
	var page pb.Page
	if err := proto.Unmarshal(data, &page); err != nil {
		return nil, err
	}
	entries := make([]Entry, len(page.Entries))
	for i, m := range page.Entries {
		if len(m.Renditions) != len(m.Listing.GetRenditions()) {
			return nil, errors.New("an entry does not say where each of its renditions is")
		}
		entries[i] = Entry{
			Cursor: Cursor{m.RestoreEpoch, proof.Position(m.Position)}, DurationMs: m.DurationMs, Discontinuity: m.Discontinuity,
			Gap: proof.GapKind(m.Gap), Listing: playlist.ListingOf(m.Listing), proof: locationOf(m.Proof),
		}
		for _, at := range m.Renditions {
			entries[i].renditions = append(entries[i].renditions, locationOf(at))
		}
	}
	return entries, nil
}

func encodeHead(h *Head) []byte {
	m := &pb.Head{
		Manifest: canon.Marshal(&h.Manifest), Deleted: h.Deleted, Private: h.Private, Ladder: playlist.LadderProto(h.Ladder),
		StartedUnixMs: h.Started, EndedUnixMs: h.Ended, DurationMs: h.DurationMs, Bytes: h.Bytes,
		Discontinuities: h.Discontinuities, ListedGaps: h.ListedGaps, LostGaps: h.LostGaps,
		RestoreEpoch: h.Next.RestoreEpoch, NextPosition: uint64(h.Next.Position), LastListed: uint64(h.LastListed), AnnouncedGaps: h.AnnouncedGaps,
		WrittenUnixMs: h.Written, Tracks: uint32(h.Tracks), Order: h.Order,
	}
	for _, p := range h.Pages {
		m.Pages = append(m.Pages, &pb.PageRef{Location: p.proto(), StartMs: p.StartMs, Discontinuities: p.Discontinuities})
	}
	return marshal(m)
}

func decodeHead(ref Ref, pack uint32, data []byte) (*Head, error) {
	var m pb.Head
	if err := proto.Unmarshal(data, &m); err != nil {
		return nil, err
	}
	manifest, err := proof.ParseManifest(m.Manifest)
	if err != nil {
		return nil, err
	}
	if len(m.Pages) != len(manifest.Pages) {
		return nil, errors.New("its head and its manifest differ in their pages")
	}
	h := &Head{
		Ref: ref, Pack: pack, Manifest: *manifest, Deleted: m.Deleted, Private: m.Private, Ladder: playlist.LadderOf(m.Ladder),
		Totals: Totals{m.StartedUnixMs, m.EndedUnixMs, m.DurationMs, m.Bytes, m.Discontinuities, m.ListedGaps, m.LostGaps},
		Next:   Cursor{m.RestoreEpoch, proof.Position(m.NextPosition)}, LastListed: playlist.Time(m.LastListed), AnnouncedGaps: m.AnnouncedGaps,
		Written: m.WrittenUnixMs, Tracks: Tracks(m.Tracks), Order: m.Order,
	}
	for _, p := range m.Pages {
		h.Pages = append(h.Pages, PageRef{locationOf(p.Location), p.StartMs, p.Discontinuities})
	}
	return h, nil
}
