package money

import (
	"cmp"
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

// Without returns the entries that the others lack.
func (spans Spans) Without(others Spans) Spans {
	for _, other := range others {
		var rest Spans
		for _, s := range spans {
			if s.Leadership != other.Leadership || s.Last < other.First || other.Last < s.First {
				rest = append(rest, s)
				continue
			}
			if s.First < other.First {
				rest = append(rest, &moneyv1.Span{Leadership: s.Leadership, First: s.First, Last: other.First - 1})
			}
			if other.Last < s.Last {
				rest = append(rest, &moneyv1.Span{Leadership: s.Leadership, First: other.Last + 1, Last: s.Last})
			}
		}
		spans = rest
	}
	return spans
}

// Union shares no span with its operands, and joins those that touch.
func (spans Spans) Union(others Spans) (all Spans) {
	for _, s := range slices.SortedFunc(slices.Values(slices.Concat(spans, others)), func(a, b *moneyv1.Span) int {
		return cmp.Or(cmp.Compare(a.Leadership, b.Leadership), cmp.Compare(a.First, b.First))
	}) {
		if last := len(all) - 1; last >= 0 && all[last].Leadership == s.Leadership && s.First <= all[last].Last+1 {
			all[last].Last = max(all[last].Last, s.Last)
		} else {
			all = append(all, proto.CloneOf(s))
		}
	}
	return all
}

// Count returns how many entries the spans have, if none overlap.
func (spans Spans) Count() (entries uint64) {
	for _, s := range spans {
		entries += s.Last - s.First + 1
	}
	return entries
}

func (spans Spans) newest() Spans { return spans[max(len(spans)-keptSpans, 0):] }

// extendHistory replaces the mark, since hooks keep the old one.
func (s *common) extendHistory(cmd *moneyv1.Command, entry []byte) {
	h, sum := s.history, proof.Sum(entry)
	hash := proof.Sum(slices.Concat(h.Mark.GetHash(), sum[:]))
	h.Mark = &moneyv1.Mark{Count: h.Mark.GetCount() + 1, Leadership: cmd.Leadership, Hash: hash[:], Offline: cmd.GetRestore().GetReplay() != nil}
	h.Applied = Spans(h.Applied).With(cmd.Leadership, h.Mark.Count).newest()
}

func (s *common) moment() *moneyv1.Moment {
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
