package playlist

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// A window is a View as a ledger node keeps it. A large network has a million entries, so they stay
// encoded: the collector has nothing to trace, and a change or a snapshot is a copy of bytes.
type window struct {
	viewHeader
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
	// forgotten is nil unless the node keeps those entries.
	forgotten *[]forgottenEntry
}

// An entryInfo is what the machine needs to know of an entry.
type entryInfo struct {
	until              Time
	durationMs, bytes  uint32
	discontinuity, gap bool
	hasPicture         bool
	transcoded         bool
	source             proof.Hash // zero for a position that was never opened
}

func (e *Entry) info() entryInfo {
	return entryInfo{until: e.Until, durationMs: e.DurationMs, discontinuity: e.Discontinuity, gap: e.Gap(), hasPicture: e.HasPicture(), transcoded: e.isTranscoded()}
}

func (s *window) listed() []entryInfo { return s.infos[s.removed:] }

func (s *window) oldest() proof.Position { return s.first - proof.Position(s.removed) }

func (s *window) next() proof.Position { return s.oldest() + proof.Position(len(s.infos)) }

func (s *window) add(e *Entry, source proof.Hash) {
	// Room for an entry like the last, so that the append seldom has to allocate.
	if n := len(s.infos); n > 0 {
		s.makeRoom(int(s.infos[n-1].bytes))
	}
	before := len(s.encoded)
	s.encoded = appendMessage(s.encoded, &pb.Change{Entries: []*pb.Entry{e.proto()}})
	info := e.info()
	info.bytes, info.source = uint32(len(s.encoded)-before), source
	s.infos = append(s.infos, info)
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
		*s = window{viewHeader: s.viewHeader, parts: s.parts, forgotten: s.forgotten} // An idle channel keeps no arrays.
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

func (s *window) entry(p proof.Position) *Entry {
	var one pb.Change
	if err := proto.Unmarshal(s.from(p)[:s.infos[p-s.oldest()].bytes], &one); err != nil {
		panic(err) // add encoded it.
	}
	return new(entryOf(one.Entries[0]))
}

// change encodes the Change for a receiver that has all that is behind a cursor.
func (s *window) change(have Cursor) []byte { return s.encode(have, s.partsFrom(have)) }

func (s *window) encode(have Cursor, parts []encodedPart) []byte {
	b := bounds{s.viewHeader, s.oldest(), have.within(s.oldest(), s.end())}
	entries := s.from(b.from.Position)
	const headerBytes = 128
	change := append(appendMessage(make([]byte, 0, headerBytes+len(entries)), b.proto()), entries...)
	for _, part := range parts {
		change = append(change, part.data...)
	}
	return change
}

// restore fills the window from a Change with every entry, and the sources of those that are listed. It reports whether they fit together.
func (s *window) restore(whole *Change, sources []proof.Hash) bool {
	v, ok := whole.Merge(nil)
	if !ok || len(sources) != len(v.Entries) {
		return false
	}
	*s = window{viewHeader: whole.viewHeader, removed: len(v.Removed)}
	for i, source := range append(make([]proof.Hash, s.removed), sources...) {
		s.add(&v.kept[i], source)
	}
	for i := range v.Parts {
		s.addPart(&v.Parts[i])
	}
	return true
}
