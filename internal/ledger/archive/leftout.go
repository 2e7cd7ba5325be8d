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
	// Holes has entries of those branches that no file has. More may be missing before each.
	Holes money.Spans
}

// LeftOutOf compares the set with a state's history.
func (s *Set) LeftOutOf(history *moneyv1.History) (left LeftOut) {
	known := money.Spans(history.Applied).Union(history.LeftOut)
	// The state's list of spans does not reach back for ever.
	isAncient := func(mark *moneyv1.Mark) bool { return mark.Count < history.Applied[0].First }
	var mentioned, offline money.Spans
	for _, r := range s.runs {
		if isAncient(r.end.Mark) {
			continue
		}
		lacking := r.entries.Without(known)
		left.Entries = left.Entries.Union(lacking)
		for _, d := range r.decisions {
			if lacking.Has(d.Mark) {
				left.Decisions = append(left.Decisions, d)
			}
		}
		if r.follows.GetOffline() {
			offline = offline.With(r.follows.Leadership, r.follows.Count)
		} else if r.follows != nil && len(lacking) > 0 {
			mentioned = mentioned.With(r.follows.Leadership, r.follows.Count)
		}
	}
	for _, b := range s.Backups {
		if mark := b.Head.Moment.Mark; !isAncient(mark) && !known.Has(mark) {
			mentioned = mentioned.Union(b.Head.History.Applied)
		}
	}
	left.Holes = mentioned.Union(nil).Without(slices.Concat(known, left.Entries, offline))
	byPlace := func(a, b Decided) int {
		return cmp.Or(cmp.Compare(a.Mark.Count, b.Mark.Count), cmp.Compare(a.Mark.Leadership, b.Mark.Leadership))
	}
	slices.SortFunc(left.Decisions, byPlace)
	left.Decisions = slices.CompactFunc(left.Decisions, func(a, b Decided) bool { return byPlace(a, b) == 0 })
	return left
}

// branchStart returns the count of the first entry that led to a left-out one and is not in a history. A hole ends the search.
func (s *Set) branchStart(history money.Spans, leftOut *moneyv1.Mark) (first uint64) {
	for mark := leftOut; !history.Has(mark); {
		r := s.leadingTo(mark)
		if r == nil {
			break
		}
		first, mark = r.entries.Without(history)[0].First, r.follows
	}
	return first
}

// DecidedLater returns the decisions that a state has and that outrank a left-out entry.
// Those are its own since their branches parted, and any that an earlier restore carried over from after that entry.
func (s *Set) DecidedLater(state *moneyv1.History, leftOut *moneyv1.Mark) (later []Decided) {
	parted := s.branchStart(state.Applied, leftOut)
	for _, r := range s.runs {
		for _, d := range r.decisions {
			ownSince := d.Mark.Count >= parted && money.Spans(state.Applied).Has(d.Mark)
			carriedFromLater := d.Mark.Count > leftOut.Count && money.Spans(state.LeftOut).Has(d.Mark)
			if ownSince || carriedFromLater {
				later = append(later, d)
			}
		}
	}
	return later
}
