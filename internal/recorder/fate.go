package recorder

import (
	"context"
	"errors"
	"iter"
	"sort"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// This file finds in the store what has become of a segment that its channel's recordings have passed.

// A fate is what the store shows of a segment.
type fate uint8

const (
	// unknown is for one whose recording cannot be read.
	unknown fate = iota
	stored
	// erased is for one of a recording that was deleted, or has expired.
	erased
	unstored
)

// provesStored reports whether a head shows by itself that its recording has a segment.
func provesStored(head *recording.Head, seg *segment) bool {
	return head != nil && !head.Deleted && head.LostGaps == 0 && !seg.cursor().Before(head.First()) && seg.cursor().Before(head.Next)
}

// A shelf has the heads of one channel's recordings as of one moment, newest first.
type shelf struct {
	store *recording.Store
	// inSequence goes back to the first that ends before any of the segments in question.
	inSequence, late []*recording.Head
	pages            map[shelfPage][]recording.Entry
}

type shelfPage struct {
	head  *recording.Head
	index int
}

func readShelf(ctx context.Context, store *recording.Store, channel recording.Channel, from recording.Cursor) (*shelf, error) {
	s := &shelf{store: store, pages: map[shelfPage][]recording.Entry{}}
	var err error
	s.inSequence, err = s.readHeads(ctx, store.Recordings(ctx, channel), func(head *recording.Head) bool { return knowsItsEnd(head) && !from.Before(head.Next) })
	if err == nil {
		s.late, err = s.readHeads(ctx, store.LateRecordings(ctx, channel), func(*recording.Head) bool { return false })
	}
	return s, err
}

func knowsItsEnd(head *recording.Head) bool { return !head.Deleted || head.Next != recording.Cursor{} }

func (s *shelf) readHeads(ctx context.Context, refs iter.Seq2[recording.Ref, error], isLast func(*recording.Head) bool) (heads []*recording.Head, _ error) {
	for ref, err := range refs {
		if err != nil {
			return nil, err
		}
		head, err := recording.OrPlaceholder(s.store.Head(ctx, ref))
		if errors.Is(err, recording.ErrNoPack) {
			continue // Its first pack is on its way, or never came.
		} else if err != nil {
			return nil, err
		}
		if heads = append(heads, head); isLast(head) {
			break
		}
	}
	return heads, nil
}

func (s *shelf) fateOf(ctx context.Context, seg *segment) (fate, error) {
	found, err := s.fateInSequence(ctx, seg)
	for _, head := range s.late {
		if found != unstored || err != nil {
			break
		}
		found, err = s.fateInLate(ctx, head, seg)
	}
	return found, err
}

func (s *shelf) fateInLate(ctx context.Context, head *recording.Head, seg *segment) (fate, error) {
	switch {
	case head.Unreadable():
		return unknown, nil
	case !seg.cursor().Before(head.Next) || seg.epoch != head.Next.RestoreEpoch:
		return unstored, nil
	case head.Deleted && head.Started <= seg.entry.Time:
		return erased, nil
	case head.Deleted:
		return unstored, nil
	}
	found, _, err := s.search(ctx, head, seg)
	return found, err
}

func (s *shelf) fateInSequence(ctx context.Context, seg *segment) (fate, error) {
	before, after, unreadable := s.around(seg.cursor())
	if after != nil && !after.Deleted {
		if found, within, err := s.search(ctx, after, seg); within || err != nil {
			return found, err
		}
	}
	switch isTail := before != nil && wasCutOffBefore(before, seg); {
	case unreadable:
		return unknown, nil
	case s.lacksOneBetween(before, after), isTail && before.Deleted:
		return erased, nil
	case after != nil && after.Deleted && (!isTail || after.Started <= seg.entry.Time):
		return erased, nil // A tombstone does not say at which position its recording began.
	}
	return unstored, nil
}

// around returns the newest recording that ends before a cursor, and the next. Either may be nil.
// unreadable says that the next, or one between the two, cannot be read.
func (s *shelf) around(c recording.Cursor) (before, after *recording.Head, unreadable bool) {
	for _, head := range s.inSequence {
		switch {
		case !knowsItsEnd(head):
			unreadable = unreadable || head.Unreadable()
		case c.Before(head.Next):
			after, unreadable = head, head.Unreadable()
		default:
			return head, after, unreadable
		}
	}
	return nil, after, unreadable
}

// lacksOneBetween reports whether a number is missing. Only a deleted recording is ever forgotten.
func (s *shelf) lacksOneBetween(before, after *recording.Head) bool {
	var from, until uint32 = 1, 1
	if before != nil {
		from = before.Ref.Number + 1
	}
	if after != nil {
		until = after.Ref.Number
	} else if len(s.inSequence) > 0 {
		until = s.inSequence[0].Ref.Number + 1
	}
	return from < until
}

// wasCutOffBefore reports whether a recording would have gone on to a segment, had its recorders had that.
func wasCutOffBefore(head *recording.Head, seg *segment) bool {
	missed := playview.Time(seg.entry.Position - head.Next.Position)
	return head.LostGaps > 0 && seg.epoch == head.Next.RestoreEpoch && seg.at <= head.LastListed.Add(grace)+missed*nominalMs
}

// search looks for a segment in a recording that ends after it. within says that the recording begins no later than the segment.
func (s *shelf) search(ctx context.Context, head *recording.Head, seg *segment) (_ fate, within bool, err error) {
	entry := func(number int) *recording.Entry {
		at := shelfPage{head, number / proof.PageEntries}
		if s.pages[at] == nil && err == nil {
			s.pages[at], err = s.store.Page(ctx, head, at.index)
		}
		if page := s.pages[at]; number%proof.PageEntries < len(page) {
			return &page[number%proof.PageEntries]
		}
		return new(recording.Entry)
	}
	later := sort.Search(int(head.Manifest.Entries), func(number int) bool { return seg.cursor().Before(entry(number).Cursor) })
	if later == 0 {
		return unstored, false, err
	}
	if e := entry(later - 1); err == nil && e.Cursor == seg.cursor() && e.Gap != proof.GapLost {
		return stored, true, nil
	}
	return unstored, true, err
}

// lateGoesOnWith reports whether the newest late recording is open, and has come as far as a segment.
func (s *shelf) lateGoesOnWith(seg *segment) bool {
	return len(s.late) > 0 && !s.late[0].Closed() && s.late[0].Next == seg.cursor()
}
