package keptsources

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// This file decides which recording a source belongs to. That is the one that lists its broadcast before it, or has its gap.
// Failing that, it is the first that was still open when the source came.
//
// A position alone cannot tell. One that is refused is used again, and so is one that an outage kept from the ledger.

const (
	// forgottenAfter is how long the store keeps a deleted recording's tombstone at least.
	forgottenAfter = 24 * time.Hour
	// Two copies of one piece of video have dates within datesDifferBy, even if they are from two tries of an upload.
	datesDifferBy = 10 * time.Minute
)

// A verdict is what becomes of a source.
type verdict uint8

const (
	// discard is for one that was listed after all, or whose recording is deleted.
	discard verdict = iota
	keep
	// wait is for a live recording to grow.
	wait
	// keepAtEnd is for a source past the end of the last recording, and homeless for one that none has a place for. The next recording may yet take either.
	keepAtEnd
	homeless
	// unjudged is for one that seems forbidden to a ledger which may lack some orders.
	unjudged
)

// A judge has one channel's recordings as of one moment.
type judge struct {
	ctx   context.Context
	store *recording.Store
	// now is the ledger's date.
	now uint64
	// refs has them newest first, and so has late. read has those that have been needed.
	refs, late []recording.Ref
	read       map[recording.Ref]*recorded
}

func newJudge(ctx context.Context, store *recording.Store, channel recording.Channel, now uint64) (*judge, error) {
	j := &judge{ctx: ctx, store: store, now: now, read: map[recording.Ref]*recorded{}}
	for ref, err := range store.Recordings(ctx, channel) {
		if err != nil {
			return nil, err
		}
		j.refs = append(j.refs, ref)
	}
	for ref, err := range store.LateRecordings(ctx, channel) {
		if err != nil {
			return nil, err
		}
		j.late = append(j.late, ref)
	}
	return j, nil
}

// recording returns nil for one that has no pack.
func (j *judge) recording(ref recording.Ref) (*recorded, error) {
	if r, known := j.read[ref]; known {
		return r, nil
	}
	head, err := recording.OrPlaceholder(j.store.Head(j.ctx, ref))
	if err == nil {
		j.read[ref] = newRecorded(j.ctx, j.store, head)
	} else if errors.Is(err, recording.ErrNotFound) {
		j.read[ref], err = nil, nil
	}
	return j.read[ref], err
}

// A placing is a verdict, with the recording that it is about.
type placing struct {
	verdict verdict
	home    *recorded
}

// A search goes through a channel's recordings for one source, newest first.
type search struct {
	src   *proof.Source
	dates Dates
	// home is the best so far, and tie what it has of the source.
	home *recorded
	tie  tie
	// undecided says that a later recording may yet turn out to go on with the source's broadcast.
	undecided bool
}

func (j *judge) place(src *proof.Source, dates Dates) (placing, error) {
	s := search{src: src, dates: dates}
	var newest *recorded
	for _, ref := range j.refs {
		r, err := j.recording(ref)
		if err != nil {
			return placing{}, err
		} else if r == nil {
			continue
		}
		tie := r.tieTo(src)
		if r.err != nil || tie == listsIt {
			return placing{verdict: discard}, r.err
		}
		newest = cmp.Or(newest, r)
		if s.consider(r, tie); !s.wasOpen(r) && (src.Broadcast == 0 || src.Position >= r.First().Position) {
			break
		}
	}
	if isErased, err := j.isErasedElsewhere(&s); isErased || err != nil {
		return placing{verdict: discard}, err
	}
	if s.home == nil {
		return placing{verdict: homeless}, nil
	}
	v := s.verdict(s.home == newest)
	return placing{v, s.home}, s.home.err
}

// isErasedElsewhere reports whether a source that no recording has the position of may have been deleted with one that the search does not see.
func (j *judge) isErasedElsewhere(s *search) (bool, error) {
	if s.tie >= hasItsGap {
		return false, nil
	}
	if s.home != nil && j.now >= s.dates.Latest+uint64(forgottenAfter.Milliseconds()) {
		if before := (recording.Ref{Channel: s.home.Ref.Channel, Number: s.home.Ref.Number - 1}); before.Number > 0 && !slices.Contains(j.refs, before) {
			return true, nil // Not even a tombstone is left of that one.
		}
	}
	own, err := j.ownRecordingsFor(s.dates)
	return slices.ContainsFunc(own, func(r *recorded) bool { return s.dates.Latest+uint64(homelessPatience.Milliseconds()) < r.DeletedAt }), err
}

// candidatesFor returns every recording that any recorder could choose for a source that came then, in an order on which all agree.
func (j *judge) candidatesFor(dates Dates) (candidates []*recorded, _ error) {
	for _, ref := range j.refs {
		r, err := j.recording(ref)
		if err != nil {
			return nil, err
		} else if r == nil {
			continue
		}
		if candidates = append(candidates, r); r.Closed() && r.Written+uint64(datesDifferBy.Milliseconds()) <= dates.Latest {
			break
		}
	}
	own, err := j.ownRecordingsFor(dates)
	return append(candidates, own...), err
}

// wasOpen reports whether a recording had yet to close when the source came.
func (s *search) wasOpen(r *recorded) bool { return !r.Closed() || s.dates.Latest < r.Written }

// consider takes a recording that is earlier than all so far.
func (s *search) consider(r *recorded, tie tie) {
	var isBetter bool
	switch isPlaced := s.src.Broadcast != 0; {
	case r.Deleted:
		isBetter = s.isErasedWith(r)
	case s.tie == precedesIt:
	case tie == precedesIt && s.tie == hasItsGap && s.home.listsNothing():
		s.undecided = !s.home.Closed() // Once it is closed, those gaps were nobody else's.
	case tie == precedesIt:
		isBetter = s.wasOpen(r) || s.home == nil || s.src.Position < r.Next.Position
	case tie == hasItsGap:
		isBetter = true
	case s.wasOpen(r):
		isBetter = s.home == nil || !isPlaced || !s.home.Deleted && s.tie <= tie
	default:
		isBetter = s.home == nil && !isPlaced && s.dates.Allowed < r.Written
	}
	if isBetter {
		s.home, s.tie = r, tie
	}
}

// isErasedWith reports whether the source belongs to a deleted recording, of which only dates and the last position are left.
func (s *search) isErasedWith(r *recorded) bool {
	cameBeforeDeletion := s.dates.Earliest < r.DeletedAt // In doubt, the order wins.
	if wasLive := r.DeletedAt == r.Written; wasLive && cameBeforeDeletion {
		return true // Even if its gap was listed only later.
	}
	hadItsSender := cameBeforeDeletion && s.dates.Allowed < r.Written
	return s.tie < hasItsGap && (s.wasOpen(r) || hadItsSender || s.src.Broadcast != 0 && s.src.Position < r.Next.Position)
}

func (s *search) verdict(homeIsNewest bool) verdict {
	r := s.home
	switch {
	case r.Deleted:
		return discard
	case s.undecided:
		return wait
	case s.src.Broadcast == 0 && !s.wasOpen(r):
		return keepAtEnd
	case s.src.Broadcast == 0, s.src.Position < r.Next.Position, !homeIsNewest:
		return keep
	}
	switch _, successor := r.around(s.src.Broadcast); {
	case successor != none:
		return keep
	case r.Closed():
		return keepAtEnd
	}
	return wait // It may yet be listed.
}
