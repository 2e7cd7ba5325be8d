package archive

import (
	"cmp"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// LeftOut is what a set has that a state lacks, apart from what earlier restores have dealt with.
type LeftOut struct {
	Entries money.Spans
	// Decisions has each of theirs once, by count.
	Decisions []Decided
	// Holes has, for each hole in those branches, the count of its last entry. No file says what was decided there.
	Holes []uint64
}

// LeftOutOf compares the set with a state's history.
func (s *Set) LeftOutOf(history *moneyv1.History) (left LeftOut) {
	known := money.Spans(history.Applied).Union(history.LeftOut)
	for _, r := range s.runs {
		if r.end.Mark.Count < history.Applied[0].First {
			continue // The state's list of spans no longer reaches back so far.
		}
		lacking := r.entries.Without(known)
		left.Entries = left.Entries.Union(lacking)
		for _, d := range r.decisions {
			if lacking.Has(d.Mark) {
				left.Decisions = append(left.Decisions, d)
			}
		}
		if len(lacking) > 0 {
			left.noteHole(s, known, r.follows)
		}
	}
	for _, b := range s.Backups {
		if mark := b.Head.Moment.Mark; mark.Count >= history.Applied[0].First {
			left.noteHole(s, known, mark)
		}
	}
	byPlace := func(a, b Decided) int {
		return cmp.Or(cmp.Compare(a.Mark.Count, b.Mark.Count), cmp.Compare(a.Mark.Leadership, b.Mark.Leadership))
	}
	slices.SortFunc(left.Decisions, byPlace)
	left.Decisions = slices.CompactFunc(left.Decisions, func(a, b Decided) bool { return byPlace(a, b) == 0 })
	slices.Sort(left.Holes)
	left.Holes = slices.Compact(left.Holes)
	return left
}

func (l *LeftOut) noteHole(s *Set, known money.Spans, before *moneyv1.Mark) {
	if before.GetCount() > 0 && !known.Has(before) && s.leadingTo(before) == nil {
		l.Holes = append(l.Holes, before.Count)
	}
}

// DecidedLater returns the decisions that a state has and that outrank a left-out entry: its own since their branches parted,
// and those that earlier restores carried over from after that entry. If a hole hides where they parted, the hole's end counts.
func (s *Set) DecidedLater(state *moneyv1.History, leftOut *moneyv1.Mark) (later []Decided) {
	history, fork := money.Spans(state.Applied), leftOut.Count
	for r := s.leadingTo(leftOut); r != nil; r = s.leadingTo(r.follows) {
		if fork = r.entries.Without(history)[0].First; r.follows == nil || history.Has(r.follows) {
			break
		}
	}
	for _, r := range s.runs {
		for _, d := range r.decisions {
			if d.Mark.Count >= fork && history.Has(d.Mark) || d.Mark.Count > leftOut.Count && money.Spans(state.LeftOut).Has(d.Mark) {
				later = append(later, d)
			}
		}
	}
	return later
}
