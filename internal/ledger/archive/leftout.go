package archive

import (
	"cmp"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// Compare goes by lives first. A life follows all that its restore carried over, though that may have had higher counts.
func (p Place) Compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Life, other.Life), cmp.Compare(p.Mark.Count, other.Mark.Count), cmp.Compare(p.Mark.Leadership, other.Mark.Leadership))
}

// LeftOut is what a set has that a state lacks, apart from what earlier restores have dealt with.
type LeftOut struct {
	Entries money.Spans
	// Decisions has each of theirs once, in order.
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
	byPlace := func(a, b Decided) int { return a.Compare(b.Place) }
	slices.SortFunc(left.Decisions, byPlace)
	left.Decisions = slices.CompactFunc(left.Decisions, func(a, b Decided) bool { return byPlace(a, b) == 0 })
	return left
}

// HasOtherBranches reports whether any entry is outside a history, though an earlier restore may have dealt with it.
func (s *Set) HasOtherBranches(history money.Spans) bool {
	return slices.ContainsFunc(s.runs, func(r *run) bool { return len(r.entries.Without(history)) > 0 })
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

// SinceParting returns a test for the entries that a state has applied since its branch parted from that of a left-out one.
func (s *Set) SinceParting(state *moneyv1.History, leftOut Place) func(Place) bool {
	parted := s.branchStart(state.Applied, leftOut.Mark)
	return func(p Place) bool {
		return (p.Mark.Count >= parted || p.Life > leftOut.Life) && money.Spans(state.Applied).Has(p.Mark)
	}
}

// NewestLeadingTo returns the last of some decisions from which the files lead to an entry with no hole. It may be that entry.
func (s *Set) NewestLeadingTo(mark *moneyv1.Mark, among []Decided) (newest Decided, found bool) {
	for r := s.leadingTo(mark); r != nil && len(among) > 0 && !found; r = s.leadingTo(mark) {
		for _, d := range among {
			if d.Mark.Count <= mark.Count && d.Mark.Count > newest.Mark.GetCount() && r.entries.Has(d.Mark) {
				newest, found = d, true
			}
		}
		mark = r.follows
	}
	return newest, found
}

// Decisions returns those of all branches, once for each file that has them.
func (s *Set) Decisions() (all []Decided) {
	for _, r := range s.runs {
		all = append(all, r.decisions...)
	}
	return all
}

// Starts returns where each channel began a broadcast, on any branch.
func (s *Set) Starts() map[string][]Place {
	all := map[string][]Place{}
	for _, r := range s.runs {
		for _, start := range r.starts {
			all[start.channel] = append(all[start.channel], start.Place)
		}
	}
	return all
}

// EndedUploaders returns each channel's, on any branch, encoded. Each may be there more than once.
func (s *Set) EndedUploaders() map[string][][]byte {
	all := map[string][][]byte{}
	for _, r := range s.runs {
		for _, e := range r.endedUploaders {
			all[e.Channel] = append(all[e.Channel], e.Uploader)
		}
	}
	return all
}

// Sessions returns each channel's, on any branch, oldest first. A node that restarts archives old ones again, so only the first copy counts.
func (s *Set) Sessions() map[string][]*moneyv1.Batch_Session {
	var copies []session
	for _, r := range s.runs {
		copies = append(copies, r.sessions...)
	}
	slices.SortStableFunc(copies, func(a, b session) int { return a.Compare(b.Place) })
	type key struct {
		channel string
		id      uint64
	}
	all, seen := map[string][]*moneyv1.Batch_Session{}, map[key]bool{}
	for _, c := range copies {
		if k := (key{c.shown.Channel, c.shown.Id}); !seen[k] {
			seen[k], all[k.channel] = true, append(all[k.channel], c.shown)
		}
	}
	return all
}
