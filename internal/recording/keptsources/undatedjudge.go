package keptsources

import "github.com/tombola-live/tombola/proof"

// This file places the sources of undated.go, by their positions and their signers' clocks. It is frozen, and can go with version 8.

// An undatedSearch goes through a channel's recordings for one source, newest first.
type undatedSearch struct {
	src *proof.Source
	termsCheck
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

func (j *judge) placeUndated(src *proof.Source, check termsCheck) (placing, error) {
	s := undatedSearch{src: src, termsCheck: check}
	for _, ref := range j.refs {
		r, err := j.recording(ref)
		if err != nil {
			return placing{}, err
		} else if r == nil {
			continue
		}
		hasBroadcast, isOlder := s.look(r)
		// One that was written after the source had come may have had its broadcast.
		mayHaveHadIt := r.Deleted && s.byGap != nil && s.confirmedAt() < r.Written
		switch {
		case r.err != nil:
			return placing{}, r.err
		case (hasBroadcast || mayHaveHadIt) && s.mayGoOnInLater():
			return placing{wait, s.byGap}, nil
		case hasBroadcast:
			v := s.verdictIn(r)
			return placing{v, r}, r.err
		case mayHaveHadIt:
			return placing{verdict: discard}, nil
		}
		if s.next, s.end = r, max(s.end, r.Next.Position); isOlder {
			break
		}
	}
	if s.byGap != nil {
		return placing{s.ifByGap, s.byGap}, nil
	}
	return placing{verdict: s.unclaimed()}, nil
}

// look reports whether a recording has the source's broadcast and begins no later than it, or else whether it has an earlier broadcast.
func (s *undatedSearch) look(r *recorded) (hasBroadcast, isOlder bool) {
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
func (s *undatedSearch) mayGoOnInLater() bool {
	return s.byGap != nil && !s.byGap.Closed() && s.replacedBy == nil
}

// verdictIn is the verdict if the source belongs to this recording.
func (s *undatedSearch) verdictIn(r *recorded) verdict {
	last, successor := r.around(s.src.Broadcast)
	at := r.at(s.src.Position)
	switch pastEnd := at == r.count(); {
	case r.tieTo(s.src) == listsIt:
		return discard
	case last >= at:
		return keep // The broadcast was listed after it, so no order came before it.
	case s.replacedBy != nil && s.src.Position >= s.replacedBy.Position && s.src.Time >= s.replacedBy.Time:
		return discard // The times are of two signers' clocks, so they decide only where the positions cannot.
	case !r.Closed() && successor == none && (pastEnd || !s.confirmed):
		return wait
	case !s.confirmed:
		return discard
	case !pastEnd || successor != none:
		return keep
	case s.next == nil:
		return keepAtEnd
	case s.confirmedAt() >= r.Written && (s.next.Deleted || s.next.Ref.Number != r.Ref.Number+1):
		return s.unclaimed() // It came after this one's end, so it may be of the one that was deleted.
	}
	return keep
}

// unclaimed is the verdict on a source that no recording has a place for. The next one begins at their end.
func (s *undatedSearch) unclaimed() verdict {
	if s.src.Position < s.end {
		return discard
	}
	return homeless
}
