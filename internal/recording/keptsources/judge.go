package keptsources

import (
	"context"
	"errors"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// This file decides which recording a source belongs to, if any. It belongs to the one that has its broadcast or its gap, unless:
//
//   - it was listed after all;
//   - a later broadcast was on air by its position and its time;
//   - it may be from after an end or a new key;
//   - that recording is deleted.
//
// It needs no gap. A position that is refused is used again, a long outage begins another broadcast, and an encoder may leave before the ledger is back.

// A verdict is what becomes of a source.
type verdict uint8

const (
	discard verdict = iota
	keep
	// wait is for a live recording to grow.
	wait
	// keepAtEnd is for a source past the end of a ready recording, and homeless for one that none has a place for. The next recording may yet take either.
	keepAtEnd
	homeless
)

// A judge has one channel's recordings as of one moment.
type judge struct {
	ctx   context.Context
	store *recording.Store
	// refs has them newest first, and read those that have been needed.
	refs []recording.Ref
	read map[recording.Ref]*recorded
}

func newJudge(ctx context.Context, store *recording.Store, channel recording.Channel) (*judge, error) {
	j := &judge{ctx: ctx, store: store, read: map[recording.Ref]*recorded{}}
	for ref, err := range store.Recordings(ctx, channel) {
		if err != nil {
			return nil, err
		}
		j.refs = append(j.refs, ref)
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

// A search goes through a channel's recordings for one source, newest first.
type search struct {
	src *proof.Source
	standing
	// next is the recording after the one that is being looked at, and end follows the last position of all so far.
	next *recorded
	end  proof.Position
	// replacedBy is the first segment of a later broadcast than the source's, or nil.
	replacedBy *proof.Source

	// byGap is a recording that has no listing of the source's broadcast, but may have its gap. It gets the source if no earlier one has that broadcast.
	byGap *recorded
	// ifByGap is the verdict in that case.
	ifByGap verdict
}

// place returns a source's verdict, and the recording that it is about.
func (j *judge) place(src *proof.Source, known standing) (verdict, *recording.Head, error) {
	s := search{src: src, standing: known}
	for _, ref := range j.refs {
		r, err := j.recording(ref)
		if err != nil {
			return wait, nil, err
		} else if r == nil {
			continue
		}
		hasBroadcast, isOlder := s.look(r)
		// One that was written after the source had come may have had its broadcast.
		mayHaveHadIt := r.Deleted && s.byGap != nil && s.confirmedAt < r.Written
		switch {
		case r.err != nil:
			return wait, nil, r.err
		case (hasBroadcast || mayHaveHadIt) && s.mayGoOnInLater():
			return wait, s.byGap.Head, nil
		case hasBroadcast:
			v := s.verdictIn(r)
			return v, r.Head, r.err
		case mayHaveHadIt:
			return discard, nil, nil
		}
		if s.next, s.end = r, max(s.end, r.Next.Position); isOlder {
			break
		}
	}
	if s.byGap != nil {
		return s.ifByGap, s.byGap.Head, nil
	}
	return s.unclaimed(), nil, nil
}

// look reports whether a recording has the source's broadcast and begins no later than it, or else whether it has an earlier broadcast.
func (s *search) look(r *recorded) (hasBroadcast, isOlder bool) {
	if r.Deleted || r.count() == 0 {
		return false, false
	}
	last, successor := r.around(s.src.Broadcast)
	if successor != none {
		s.replacedBy = r.source(successor)
	}
	isOlder = last != none && r.source(last).Broadcast < s.src.Broadcast
	switch at := r.at(s.src.Position); {
	case s.src.Position < r.entry(0).Position:
	case last != none && !isOlder:
		return true, false
	case s.byGap != nil:
	case at < r.count() && r.entry(at).Position == s.src.Position && last < at && (successor == none || at < successor),
		last == none && successor == none: // It has nothing but gaps, which may be any broadcast's.
		s.byGap, s.ifByGap = r, s.verdictIn(r)
	}
	return false, isOlder
}

// mayGoOnInLater reports whether the source's broadcast may turn out to have gone on in a later recording, which has only gaps so far.
func (s *search) mayGoOnInLater() bool {
	return s.byGap != nil && !s.byGap.Closed() && s.replacedBy == nil
}

// verdictIn is the verdict if the source belongs to this recording.
func (s *search) verdictIn(r *recorded) verdict {
	last, successor := r.around(s.src.Broadcast)
	at := r.at(s.src.Position)
	switch pastEnd := at == r.count(); {
	case !pastEnd && isSameSegment(r.source(at), s.src):
		return discard
	case last >= at:
		return keep // The broadcast was listed after it, so no order came before it.
	case s.replacedBy != nil && s.src.Position >= s.replacedBy.Position && s.src.Time >= s.replacedBy.Time:
		return discard // The times are of two signers' clocks, so they decide only where the positions cannot.
	case !r.Closed() && successor == none && (pastEnd || s.terms != confirmed):
		return wait
	case s.terms != confirmed:
		return discard
	case !pastEnd || successor != none:
		return keep
	case s.next == nil:
		return keepAtEnd
	case s.confirmedAt >= r.Written && (s.next.Deleted || s.next.Ref.Number != r.Ref.Number+1):
		return s.unclaimed() // It came after this one's end, so it may be of the one that was deleted.
	}
	return keep
}

// unclaimed is the verdict on a source that no recording has a place for. The next one begins at their end.
func (s *search) unclaimed() verdict {
	if s.src.Position < s.end {
		return discard
	}
	return homeless
}

func isSameSegment(listed, src *proof.Source) bool {
	return listed != nil && listed.Position == src.Position && (listed.Hash == src.Hash || listed.Broadcast == src.Broadcast && listed.Time == src.Time)
}
