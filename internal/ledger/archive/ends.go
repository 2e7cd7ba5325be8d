package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// An End is a state that nothing in the set goes on from. A whole archive has one. A hole or a fork makes another.
type End struct {
	*moneyv1.Moment
	// Path is of a file that has it.
	Path string
	// Dismissed says that an earlier restore has left it out.
	Dismissed bool
	// Base is the newest backup that leads to it. It is nil if a hole lies between the end and every backup.
	Base *Backup
	// route has the runs from Base on.
	route []*run
}

func isSame(a, b *moneyv1.Mark) bool { return bytes.Equal(a.GetHash(), b.GetHash()) }

// passes reports whether a run begins at a state or leads to it.
func (r *run) passes(mark *moneyv1.Mark) bool { return r.entries.Has(mark) || isSame(r.follows, mark) }

// Ends returns them by their counts, highest first.
func (s *Set) Ends() (ends []*End) {
	consider := func(moment *moneyv1.Moment, path string) {
		if !slices.ContainsFunc(ends, func(e *End) bool { return isSame(e.Mark, moment.Mark) }) && !s.goesOnFrom(moment.Mark) {
			end := &End{Moment: moment, Path: path}
			end.Dismissed = slices.ContainsFunc(s.Backups, func(b *Backup) bool { return money.Spans(b.Head.History.LeftOut).Has(end.Mark) })
			end.Base, end.route = s.routeTo(end.Mark)
			ends = append(ends, end)
		}
	}
	for _, r := range s.runs {
		consider(r.end, r.path)
	}
	for _, b := range s.Backups {
		consider(b.Head.Moment, b.Path)
	}
	slices.SortStableFunc(ends, func(a, b *End) int { return cmp.Compare(b.Mark.Count, a.Mark.Count) })
	return ends
}

// goesOnFrom reports whether a later state descends from this one. A backup shows that even across a hole.
func (s *Set) goesOnFrom(mark *moneyv1.Mark) bool {
	return slices.ContainsFunc(s.runs, func(r *run) bool { return r.end.Mark.Count > mark.Count && r.passes(mark) }) ||
		slices.ContainsFunc(s.Backups, func(b *Backup) bool {
			return b.Head.Moment.Mark.Count > mark.Count && money.Spans(b.Head.History.Applied).Has(mark)
		})
}

// leadingTo returns a run that has a state's last entry, or nil. All such runs agree, so any will do.
func (s *Set) leadingTo(mark *moneyv1.Mark) *run {
	for _, r := range s.runs {
		if r.entries.Has(mark) {
			return r
		}
	}
	return nil
}

// routeTo walks back from a state until it meets a backup. At a hole it returns nothing.
func (s *Set) routeTo(mark *moneyv1.Mark) (*Backup, []*run) {
	var route []*run
	for {
		if base := s.newestBackup(func(at *moneyv1.Mark) bool { return isSame(at, mark) }); base != nil {
			return base, route
		}
		r := s.leadingTo(mark)
		if r == nil {
			return nil, nil
		}
		route = slices.Insert(route, 0, r)
		if base := s.newestBackup(func(at *moneyv1.Mark) bool { return at.Count < mark.Count && r.entries.Has(at) }); base != nil {
			return base, route
		}
		mark = r.follows
	}
}

func (s *Set) newestBackup(fits func(*moneyv1.Mark) bool) (newest *Backup) {
	for _, b := range s.Backups {
		if at := b.Head.Moment.Mark; fits(at) && (newest == nil || at.Count > newest.Head.Moment.Mark.Count) {
			newest = b
		}
	}
	return newest
}

// Unheard returns the nodes that were members at an end, and of which the set has no entries. One of them may have gone further.
// It reports false if the end is only a backup, which says nothing of what came after it.
func (s *Set) Unheard(end *End) (nodes []string, known bool) {
	for _, r := range s.runs {
		if isSame(r.end.Mark, end.Mark) {
			nodes, known = append(nodes, r.members...), true
		}
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node string) bool {
		return slices.ContainsFunc(s.runs, func(r *run) bool { return r.node == node })
	}), known
}

// Replay takes a machine from the end's Base to the end itself, and checks that by the hash.
func (s *Set) Replay(end *End, machine *money.Machine) error {
	applied := end.Base.Head.Moment.Mark.Count
	for i, r := range end.route {
		until := end.Mark.Count
		if i+1 < len(end.route) {
			until = end.route[i+1].follows.Count
		}
		var unreadable error
		err := s.readBatches(r.path, func(b *moneyv1.Batch) {
			for j, entry := range b.Entries {
				if count := b.Follows.GetCount() + uint64(j) + 1; unreadable == nil && count == applied+1 && count <= until {
					unreadable, _ = machine.Apply(entry.Command).(error)
					applied++
				}
			}
		})
		if unreadable != nil {
			return fmt.Errorf("%s: %w", r.path, unreadable)
		}
		if err != nil && !errors.Is(err, errDamaged) {
			return err
		}
	}
	if reached := machine.History().Mark; !isSame(reached, end.Mark) {
		return fmt.Errorf("the entries after %s lead to hash %x, and %s has %x; leave out one of those folders", end.Base.Path, reached.Hash, end.Path, end.Mark.Hash)
	}
	return nil
}

// NewestDate returns the highest of any branch: the name of a life, or what a leader's clock read.
func (s *Set) NewestDate() (newest int64) {
	for _, r := range s.runs {
		newest = max(newest, r.end.Life, r.end.UnixMs)
	}
	for _, b := range s.Backups {
		newest = max(newest, b.Head.Moment.Life, b.Head.Moment.UnixMs)
	}
	return newest
}
