package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A shelf is a View as a ledger node keeps it. A large network has a million entries, so they stay
// encoded: the collector has nothing to trace, and a change or a snapshot is a copy of bytes.
type shelf struct {
	heading
	// spines has one for each entry, of which the first few are removed.
	spines  []spine
	removed int
	// encoded ends with those entries. What is before start is forgotten.
	encoded []byte
	start   int
	// frozen says that a snapshot may be reading encoded, so it must not be moved in place.
	frozen bool
}

// A spine is what the machine needs to know of an entry.
type spine struct {
	until              Time
	durationMs, bytes  uint32
	discontinuity, gap bool
	source             proof.Hash // zero for a position that was never opened
}

func (s *shelf) listed() []spine { return s.spines[s.removed:] }

func (s *shelf) oldest() proof.Position { return s.first - proof.Position(s.removed) }

func (s *shelf) next() proof.Position { return s.oldest() + proof.Position(len(s.spines)) }

func (s *shelf) add(e *Entry, source proof.Hash) {
	// Room for an entry like the last, so that the append seldom has to allocate.
	if n := len(s.spines); n > 0 {
		s.makeRoom(int(s.spines[n-1].bytes))
	}
	before := len(s.encoded)
	s.encoded = canon.Append(s.encoded, e)
	s.spines = append(s.spines, spine{e.Until, e.DurationMs, uint32(len(s.encoded) - before), e.Discontinuity, e.Gap(), source})
}

func (s *shelf) makeRoom(bytes int) {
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
func (s *shelf) forget(n int) {
	s.start += bytesOf(s.spines[:n])
	if s.spines, s.removed = s.spines[n:], s.removed-n; len(s.spines) == 0 {
		*s = shelf{heading: s.heading} // An idle channel keeps no arrays.
	}
}

func bytesOf(spines []spine) (sum int) {
	for i := range spines {
		sum += int(spines[i].bytes)
	}
	return sum
}

// from returns the encoding of the entries from p on.
func (s *shelf) from(p proof.Position) []byte {
	return s.encoded[len(s.encoded)-bytesOf(s.spines[p-s.oldest():]):]
}

func (s *shelf) entry(p proof.Position) *Entry {
	e := new(Entry)
	if err := canon.Unmarshal(s.from(p)[:s.spines[p-s.oldest()].bytes], e); err != nil {
		panic(err) // add encoded it.
	}
	return e
}

// An excerpt encodes as the Change for a receiver that has every position before next. It cannot be decoded.
type excerpt struct {
	*shelf
	next proof.Position
}

func (x *excerpt) Fields(c *canon.Codec) {
	b := bounds{x.heading, x.oldest(), min(max(x.next, x.oldest()), x.shelf.next())}
	count := uint32(x.shelf.next() - b.from)
	b.Fields(c)
	canon.U32(c, &count)
	c.Fixed(x.from(b.from))
}

// Fields handles a whole Change, and then the sources of the listed entries.
func (s *shelf) Fields(c *canon.Codec) {
	if !c.Decoding() {
		(&excerpt{shelf: s}).Fields(c)
		count := uint32(len(s.listed()))
		canon.U32(c, &count)
		for i := range s.listed() {
			s.listed()[i].source.Fields(c)
		}
		return
	}
	var whole Change
	var sources []proof.Hash
	whole.Fields(c)
	canon.List(c, &sources, MaxEntries)
	v, ok := whole.Merge(nil)
	ok = ok && len(sources) == len(v.Entries)
	if c.Require(ok); !ok {
		return
	}
	*s = shelf{heading: whole.heading, removed: len(v.Removed)}
	for i, source := range append(make([]proof.Hash, s.removed), sources...) {
		s.add(&v.kept[i], source)
	}
}
