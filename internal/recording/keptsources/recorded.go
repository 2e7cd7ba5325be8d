package keptsources

import (
	"context"
	"errors"
	"io"
	"sort"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// none is the number of no entry.
const none = -1

// A recorded is one recording, of which pages and proofs are read as they are needed. Only a segment's proof says which broadcast it is from.
// After a read has failed, its answers mean nothing, and err is set.
type recorded struct {
	*recording.Head
	ctx   context.Context
	store *recording.Store

	pages   map[int][]recording.Entry
	sources map[int]*proof.Source
	err     error
}

func newRecorded(ctx context.Context, store *recording.Store, head *recording.Head) *recorded {
	return &recorded{Head: head, ctx: ctx, store: store, pages: map[int][]recording.Entry{}, sources: map[int]*proof.Source{}}
}

func (r *recorded) count() int { return int(r.Manifest.Entries) }

func (r *recorded) entry(number int) *recording.Entry {
	index := number / proof.PageEntries
	if r.pages[index] == nil && r.err == nil {
		r.pages[index], r.err = r.store.Page(r.ctx, r.Head, index)
	}
	if page := r.pages[index]; number%proof.PageEntries < len(page) {
		return &page[number%proof.PageEntries]
	}
	return &recording.Entry{Gap: proof.GapLost}
}

// source returns nil for a gap, and for an entry whose proof the store has lost.
func (r *recorded) source(number int) *proof.Source {
	source, known := r.sources[number]
	if blob, listed := r.entry(number).Proof(); listed && !known && r.err == nil {
		source, r.err = r.readSource(blob)
		r.sources[number] = source
	}
	return source
}

func (r *recorded) readSource(blob recording.Blob) (*proof.Source, error) {
	stored, err := r.store.Open(r.ctx, r.Ref, blob)
	if errors.Is(err, recording.ErrNotFound) || errors.Is(err, recording.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer stored.Close()
	data, err := io.ReadAll(stored)
	if err != nil || proof.Sum(data) != blob.Hash {
		return nil, err
	}
	p, err := proof.Parse(data)
	if err != nil {
		return nil, err
	}
	return &p.Source, nil
}

// listedFrom returns the first listed entry from this one on, going by a step of 1 or -1.
func (r *recorded) listedFrom(number, step int) int {
	for ; 0 <= number && number < r.count() && r.err == nil; number += step {
		if r.source(number) != nil {
			return number
		}
	}
	return none
}

// at returns the first entry whose position is not before this one, or the count.
func (r *recorded) at(position proof.Position) int {
	return sort.Search(r.count(), func(number int) bool { return r.entry(number).Position >= position })
}

// around returns the last listed entry of this broadcast or an earlier one, and the first of a later one.
func (r *recorded) around(broadcast uint64) (last, successor int) {
	if last = r.listedFrom(r.count()-1, -1); last == none || r.source(last).Broadcast <= broadcast {
		return last, none
	}
	boundary := sort.Search(last, func(number int) bool {
		listed := r.listedFrom(number, 1)
		return listed == none || r.source(listed).Broadcast > broadcast
	})
	return r.listedFrom(boundary-1, -1), r.listedFrom(boundary, 1)
}

func (r *recorded) listsNothing() bool { return r.listedFrom(r.count()-1, -1) == none }

// A tie is what a recording has of a source. A closer one is greater.
type tie uint8

const (
	unrelated tie = iota
	// followsIt says that it begins with the source's broadcast, at or after its position.
	followsIt
	// hasItsGap says that it has a gap at that position, which may be another broadcast's.
	hasItsGap
	// precedesIt says that it lists the source's broadcast, and begins before the source or with its gap.
	precedesIt
	listsIt
)

func (r *recorded) tieTo(src *proof.Source) tie {
	if r.Deleted || r.count() == 0 || src.Broadcast == 0 {
		return unrelated
	}
	last, successor := r.around(src.Broadcast)
	hasBroadcast := last != none && r.source(last).Broadcast == src.Broadcast
	at := r.at(src.Position)
	hasPosition := at < r.count() && r.entry(at).Position == src.Position
	isListed := hasPosition && isSameSegment(r.source(at), src)
	if isListed && (src.Frames == 0 || hasPicture(r.entry(at))) {
		return listsIt
	}
	hasGap := isListed || hasPosition && r.source(at) == nil && (successor == none || at < successor)
	switch {
	case hasBroadcast && (hasGap || src.Position > r.entry(0).Position):
		return precedesIt
	case hasGap && last < at:
		return hasItsGap
	case hasBroadcast:
		return followsIt
	}
	return unrelated
}

func isSameSegment(listed, src *proof.Source) bool {
	return listed != nil && (listed.Hash == src.Hash || listed.Broadcast == src.Broadcast && listed.Time == src.Time)
}

func hasPicture(e *recording.Entry) bool { return (&playview.Entry{Listing: e.Listing}).HasPicture() }
