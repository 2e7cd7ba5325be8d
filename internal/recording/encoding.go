package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/recording/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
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

// decodePrefix returns a pack's format, and where its head is.
func decodePrefix(pack uint32, prefix []byte) (format uint32, _ Location, _ error) {
	numbers, ok := bytes.CutPrefix(prefix, []byte(packMagic))
	if !ok {
		return 0, Location{}, fmt.Errorf("%w: it does not begin as a pack does", ErrDamaged)
	}
	at := Location{pack, binary.BigEndian.Uint64(numbers[4:]), binary.BigEndian.Uint32(numbers[12:])}
	if at.Offset > math.MaxUint32 {
		return 0, Location{}, fmt.Errorf("%w: no pack is as large as it says", ErrDamaged)
	}
	return binary.BigEndian.Uint32(numbers), at, nil
}

// checksumOf returns the field that goes before a head's others.
func checksumOf(fields []byte) []byte {
	return marshal(&pb.Head{Checksum: new(crc32.ChecksumIEEE(fields))})
}

func passesChecksum(head []byte) bool {
	const manifestTag = 1<<3 | byte(protowire.BytesType)
	size := min(len(head), len(checksumOf(nil)))
	return bytes.HasPrefix(head, []byte{manifestTag}) || bytes.HasPrefix(head, checksumOf(head[size:]))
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
			Gap: proof.GapKind(m.Gap), Listing: playview.ListingOf(m.Listing), proof: locationOf(m.Proof),
		}
		for _, at := range m.Renditions {
			entries[i].renditions = append(entries[i].renditions, locationOf(at))
		}
	}
	return entries, nil
}

func encodeHead(h *Head) []byte {
	m := &pb.Head{
		Manifest: canon.Marshal(&h.Manifest), Deleted: h.Deleted, Private: h.Private, Ladder: playview.LadderProto(h.Ladder),
		StartedUnixMs: h.Started, EndedUnixMs: h.Ended, DurationMs: h.DurationMs, Bytes: h.Bytes,
		Discontinuities: h.Discontinuities, ListedGaps: h.ListedGaps, LostGaps: h.LostGaps,
		RestoreEpoch: h.Next.RestoreEpoch, NextPosition: uint64(h.Next.Position), LastListed: uint64(h.LastListed), AnnouncedGaps: h.AnnouncedGaps,
		WrittenUnixMs: h.Written, Tracks: uint32(h.Tracks), Order: h.Order, InParts: h.InParts, DeletedUnixMs: h.DeletedAt,
	}
	for _, p := range h.Pages {
		m.Pages = append(m.Pages, &pb.PageRef{Location: p.proto(), StartMs: p.StartMs, Discontinuities: p.Discontinuities})
	}
	fields := marshal(m)
	return append(checksumOf(fields), fields...)
}

func decodeHead(ref Ref, pack uint32, data []byte) (*Head, error) {
	if !passesChecksum(data) {
		return nil, errors.New("its head fails its checksum")
	}
	var m pb.Head
	if err := proto.Unmarshal(data, &m); err != nil {
		return nil, err
	}
	manifest, err := proof.ParseManifest(m.Manifest)
	if err != nil {
		return nil, err
	}
	if len(m.Pages) != len(manifest.Pages) || m.Deleted && len(m.Pages) > 0 {
		return nil, errors.New("its head and its manifest differ in their pages")
	}
	h := &Head{
		Ref: ref, Pack: pack, Manifest: *manifest, Deleted: m.Deleted, Private: m.Private, Ladder: playview.LadderOf(m.Ladder),
		Totals: Totals{m.StartedUnixMs, m.EndedUnixMs, m.DurationMs, m.Bytes, m.Discontinuities, m.ListedGaps, m.LostGaps},
		Next:   Cursor{m.RestoreEpoch, proof.Position(m.NextPosition)}, LastListed: playview.Time(m.LastListed), AnnouncedGaps: m.AnnouncedGaps,
		Written: m.WrittenUnixMs, DeletedAt: m.DeletedUnixMs, Tracks: Tracks(m.Tracks), Order: m.Order, InParts: m.InParts, lacksChecksum: m.Checksum == nil,
	}
	for _, p := range m.Pages {
		h.Pages = append(h.Pages, PageRef{locationOf(p.Location), p.StartMs, p.Discontinuities})
	}
	return h, nil
}
