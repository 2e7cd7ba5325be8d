package playlist

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// A window is a View as a ledger node keeps it. A large network has a million entries, so they stay
// encoded: the collector has nothing to trace, and a change or a snapshot is a copy of bytes.
type window struct {
	playview.Header
	// infos has one for each entry, of which the first few are removed.
	infos   []entryInfo
	removed int
	// encoded ends with those entries, each as a field of a pb.Change. What is before start is forgotten.
	encoded []byte
	start   int
	// frozen says that a snapshot may be reading encoded, so it must not be moved in place.
	frozen bool
	// nextDate is when the last entry ends, or 0 if it has no date.
	nextDate uint64
	parts    []encodedPart
	// reconnectWindow is the channel's. The last entries overstay for that much longer.
	reconnectWindow time.Duration
	// sendingUntil is the channel's too. They overstay from then at the earliest.
	sendingUntil playview.Time
	// forgotten is nil unless the node keeps those entries.
	forgotten *[]forgottenEntry
}

// An entryInfo is what the machine needs to know of an entry.
type entryInfo struct {
	until             playview.Time
	durationMs, bytes uint32
	playview.Shape
	source proof.Hash // zero for a position that was never opened
}

func (s *window) listed() []entryInfo { return s.infos[s.removed:] }

func (s *window) oldest() proof.Position { return s.First - proof.Position(s.removed) }

func (s *window) next() proof.Position { return s.oldest() + proof.Position(len(s.infos)) }

func (s *window) add(e *playview.Entry, source proof.Hash) {
	// Room for an entry like the last, so that the append seldom has to allocate.
	if n := len(s.infos); n > 0 {
		s.makeRoom(int(s.infos[n-1].bytes))
	}
	before := len(s.encoded)
	s.encoded = pbconv.Append(s.encoded, &pb.Change{Entries: []*pb.Entry{e.Proto()}})
	s.infos = append(s.infos, entryInfo{until: e.Until, durationMs: e.DurationMs, bytes: uint32(len(s.encoded) - before), Shape: e.Shape(), source: source})
	if s.nextDate = 0; e.Time != 0 {
		s.nextDate = e.Time + uint64(e.DurationMs)
	}
}

func (s *window) makeRoom(bytes int) {
	if len(s.encoded)+bytes <= cap(s.encoded) {
		return
	}
	kept, into := s.encoded[s.start:], s.encoded[:0]
	// The spare eighth keeps moves to a few for each entry's life.
	if need := len(kept) + len(kept)/8 + bytes; s.frozen || cap(into) < need {
		into = slices.Grow([]byte(nil), need+bytes)
	}
	into = append(into, kept...)
	s.encoded, s.start, s.frozen = into, 0, false
}

// forget drops the first n entries, which are removed.
func (s *window) forget(n int) {
	s.remember(n)
	s.start += bytesOf(s.infos[:n])
	if s.infos, s.removed = s.infos[n:], s.removed-n; len(s.infos) == 0 {
		*s = window{Header: s.Header, parts: s.parts, forgotten: s.forgotten} // An idle channel keeps no arrays.
	}
	s.sweepParts()
	s.sweepWithdrawals()
}

func bytesOf(infos []entryInfo) (sum int) {
	for i := range infos {
		sum += int(infos[i].bytes)
	}
	return sum
}

// from returns the encoding of the entries from p on.
func (s *window) from(p proof.Position) []byte {
	return s.encoded[len(s.encoded)-bytesOf(s.infos[p-s.oldest():]):]
}

func (s *window) entry(p proof.Position) *playview.Entry {
	var one pb.Change
	if err := proto.Unmarshal(s.from(p)[:s.infos[p-s.oldest()].bytes], &one); err != nil {
		panic(err) // add encoded it.
	}
	return new(playview.EntryOf(one.Entries[0]))
}

// change encodes the Change for a receiver that has all that is behind a cursor.
func (s *window) change(have playview.Cursor) []byte { return s.encode(have, s.partsFrom(have)) }

func (s *window) encode(have playview.Cursor, parts []encodedPart) []byte {
	b := playview.Bounds{Header: s.Header, Oldest: s.oldest(), From: have.Within(s.oldest(), s.end())}
	entries := s.from(b.From.Position)
	const headerBytes = 128
	change := append(pbconv.Append(make([]byte, 0, headerBytes+len(entries)), b.Proto()), entries...)
	for _, part := range parts {
		change = append(change, part.data...)
	}
	return change
}

// restore fills the window from a Change with every entry, and the sources of those that are listed. It reports whether they fit together.
func (s *window) restore(whole *playview.Change, sources []proof.Hash) bool {
	v, ok := whole.Merge(nil)
	if !ok || len(sources) != len(v.Entries) {
		return false
	}
	*s = window{Header: whole.Header, removed: len(v.Removed)}
	for i := range v.Removed {
		s.add(&v.Removed[i], proof.Hash{})
	}
	for i := range v.Entries {
		s.add(&v.Entries[i], sources[i])
	}
	for i := range v.Parts {
		s.addPart(&v.Parts[i])
	}
	return true
}

// partsAt returns those that the window still has of a position.
func (s *window) partsAt(position proof.Position) (parts []playview.Part) {
	for _, encoded := range s.partsFrom(playview.Cursor{Position: position}) {
		if encoded.start.Position != position {
			break
		}
		var one pb.Change
		if err := proto.Unmarshal(encoded.data, &one); err != nil {
			panic(err) // addPart encoded it.
		}
		parts = append(parts, playview.PartOf(one.Parts[0]))
	}
	return parts
}

// renditionsAt takes a position that is not forgotten. It returns none before its entry is shown.
func (s *window) renditionsAt(position proof.Position) []playview.Rendition {
	if position >= s.next() {
		return nil
	}
	return s.entry(position).Renditions
}
