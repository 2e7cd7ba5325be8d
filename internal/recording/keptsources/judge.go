package keptsources

import (
	"context"
	"errors"
	"math"

	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/proof"
)

// This file decides which recording a source belongs to, if any. It belongs to the one that has its broadcast or its gap, unless:
//
//   - it was listed after all;
//   - a later broadcast was on air by its time;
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

// laterRecordings sums up those after the one that is being looked at.
type laterRecordings struct {
	// next is the one just after, and end follows the last position of them all.
	next *recorded
	end  proof.Position
	// replacedAt is the time of the first segment of a later broadcast than the source's.
	replacedAt uint64
}

// place returns a source's verdict, and the recording that it is about.
func (j *judge) place(src *proof.Source, terms termsCheck) (verdict, *recording.Head, error) {
	later := laterRecordings{replacedAt: math.MaxUint64}
	for _, ref := range j.refs {
		r, err := j.recording(ref)
		if err != nil {
			return wait, nil, err
		} else if r == nil {
			continue
		}
		if !r.Deleted && r.count() > 0 {
			if v, decided := later.judgeIn(r, src, terms); decided || r.err != nil {
				return v, r.Head, r.err
			}
		}
		later.next, later.end = r, max(later.end, r.Next.Position)
	}
	return later.unclaimed(src), nil, nil
}

// unclaimed is the verdict on a source that no recording has a place for. The next one begins at their end.
func (l *laterRecordings) unclaimed(src *proof.Source) verdict {
	if src.Position < l.end {
		return discard
	}
	return homeless
}

// judgeIn decides nothing if the source may belong to an earlier recording.
func (l *laterRecordings) judgeIn(r *recorded, src *proof.Source, terms termsCheck) (_ verdict, decided bool) {
	last, successor := r.around(src.Broadcast)
	if successor != none {
		l.replacedAt = r.source(successor).Time
	}
	if src.Position < r.entry(0).Position {
		return discard, false
	}
	at := r.at(src.Position)
	pastEnd := at == r.count()
	hasBroadcast := last != none && r.source(last).Broadcast == src.Broadcast
	hasGap := !pastEnd && r.entry(at).Position == src.Position && r.entry(at).Gap != 0 && last < at && (successor == none || at < successor)
	switch {
	case hasBroadcast, hasGap:
	case last == none:
		return discard, false
	default:
		l.end = max(l.end, r.Next.Position)
		return l.unclaimed(src), true
	}
	switch {
	case !pastEnd && isSameSegment(r.source(at), src):
		return discard, true
	case hasBroadcast && last >= at:
		return keep, true // The broadcast was listed after it, so no order came before it.
	case src.Time >= l.replacedAt:
		return discard, true
	case !r.Closed() && successor == none && (pastEnd || terms != confirmed):
		return wait, true
	case terms != confirmed:
		return discard, true
	case !pastEnd || successor != none:
		return keep, true
	case l.next == nil:
		return keepAtEnd, true
	case l.next.Deleted || l.next.Ref.Number != r.Ref.Number+1:
		return l.unclaimed(src), true // It may be of the one that was deleted.
	}
	return keep, true
}

func isSameSegment(listed, src *proof.Source) bool {
	return listed != nil && listed.Position == src.Position && (listed.Hash == src.Hash || listed.Broadcast == src.Broadcast && listed.Time == src.Time)
}
