package standby

import (
	"slices"

	"google.golang.org/protobuf/proto"

	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// The cell knows no seed, so it must keep every stub. Most of a stub is its book's id and its worker's key, of which there are few.

// An idTable numbers the ids and keys in a queue. It only grows, until the queue is empty.
type idTable struct {
	ids     [][]byte
	indexes map[string]uint64
	bytes   int
}

func (t *idTable) indexOf(id []byte) uint64 {
	index, known := t.indexes[string(id)]
	if !known {
		if t.indexes == nil {
			t.indexes = map[string]uint64{}
		}
		index = uint64(len(t.ids))
		t.ids, t.indexes[string(id)], t.bytes = append(t.ids, id), index, t.bytes+len(id)
	}
	return index
}

// A ticket's stub is four numbers. A charge's lacks the last, which is its worker.
const ticketWidth, chargeWidth = 4, 3

// pack takes the stubs out of the entry.
func (t *idTable) pack(entry *pb.StandbyEntry) []byte {
	packed := &standbyv1.PackedEntry{Entry: entry}
	if tickets := entry.Tickets; tickets != nil {
		packed.Stubs = t.packStubs(tickets.Stubs, ticketWidth)
		packed.Charges, packed.Flagged = t.packStubs(tickets.Charges, chargeWidth), t.packStubs(tickets.Flagged, chargeWidth)
		entry.Tickets = &pb.LodgeRequest{Debts: tickets.Debts}
	}
	return encode(packed)
}

func (t *idTable) packStubs(stubs []*pb.Stub, width int) []uint64 {
	numbers := make([]uint64, 0, width*len(stubs))
	for _, stub := range stubs {
		if numbers = append(numbers, t.indexOf(stub.Book), stub.Offset, stub.Size); width == ticketWidth {
			numbers = append(numbers, t.indexOf(stub.Worker))
		}
	}
	return numbers
}

func (t *idTable) unpack(data []byte) *pb.StandbyEntry {
	var packed standbyv1.PackedEntry
	if err := proto.Unmarshal(data, &packed); err != nil {
		panic(err) // This package encoded it, and snapshots have checksums.
	}
	if tickets := packed.Entry.Tickets; tickets != nil {
		tickets.Stubs = t.unpackStubs(packed.Stubs, ticketWidth)
		tickets.Charges, tickets.Flagged = t.unpackStubs(packed.Charges, chargeWidth), t.unpackStubs(packed.Flagged, chargeWidth)
	}
	return packed.Entry
}

func (t *idTable) unpackStubs(numbers []uint64, width int) (stubs []*pb.Stub) {
	for n := range slices.Chunk(numbers, width) {
		stub := &pb.Stub{Book: t.ids[n[0]], Offset: n[1], Size: n[2]}
		if width == ticketWidth {
			stub.Worker = t.ids[n[3]]
		}
		stubs = append(stubs, stub)
	}
	return stubs
}
