package money

import (
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/proof"
)

// Every entry of version 6 or later moves the state's Mark on, whether it is accepted or refused. A replay that reaches
// the same hash has therefore reached the same state. See journal/decisions/ledger/restore-by-replay.md.

// keptSpans bounds each list of spans in the state. There is one span for each election.
const keptSpans = 4096

// Spans is a set of entries. One leadership writes one sequence of entries, so a leadership and a count name an entry.
// That shows which states descend from which without the entries between them.
type Spans []*moneyv1.Span

// Has reports whether the set has the entry that led to a mark.
func (spans Spans) Has(mark *moneyv1.Mark) bool {
	return slices.ContainsFunc(spans, func(s *moneyv1.Span) bool {
		return s.Leadership == mark.GetLeadership() && s.First <= mark.GetCount() && mark.GetCount() <= s.Last
	})
}

// With adds an entry. It may change the last span in place.
func (spans Spans) With(leadership, count uint64) Spans {
	if len(spans) > 0 {
		if last := spans[len(spans)-1]; last.Leadership == leadership && last.Last+1 == count {
			last.Last = count
			return spans
		}
	}
	return append(spans, &moneyv1.Span{Leadership: leadership, First: count, Last: count})
}

func (spans Spans) newest() Spans { return spans[max(len(spans)-keptSpans, 0):] }

// extendHistory replaces the mark, since hooks keep the old one.
func (s *state) extendHistory(leadership uint64, entry []byte) {
	h, sum := s.history, proof.Sum(entry)
	hash := proof.Sum(slices.Concat(h.Mark.GetHash(), sum[:]))
	h.Mark = &moneyv1.Mark{Count: h.Mark.GetCount() + 1, Leadership: leadership, Hash: hash[:]}
	h.Applied = Spans(h.Applied).With(leadership, h.Mark.Count).newest()
}

func (s *state) moment() *moneyv1.Moment {
	return &moneyv1.Moment{Mark: s.history.Mark, Life: Name(s.lineage.Present), UnixMs: s.roundUnixMs}
}

// History returns a copy. It has no mark until an entry of version 6 has been applied.
func (m *Machine) History() *moneyv1.History {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return proto.CloneOf(m.history)
}

// FreezeWithHead is Freeze, and says which state that was.
func (m *Machine) FreezeWithHead() (*moneyv1.BackupPart_Head, func(io.Writer) error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return &moneyv1.BackupPart_Head{Moment: m.moment(), History: proto.CloneOf(m.history)}, m.freeze()
}
