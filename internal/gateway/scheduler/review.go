package scheduler

import "slices"

// A Standard is what every output of a segment must have been through.
type Standard uint8

// The standards, from the lowest.
const (
	Sampled Standard = iota
	// Checked outputs were each made by two operators, or by a referee.
	Checked
	Refereed
)

// Review comes before each try to list a segment that is done. If an output is below the standard, or has since
// been disputed or had its maker accused or convicted, or a copy of it may yet differ, it takes the segment back and reports true. The outputs in hand are then
// checked, not bought again, and the segment is done once more. So no earlier proposal may still be able to commit, unless WouldPassReview.
func (s *Scheduler) Review(seg *Segment, standard Standard) (takenBack bool) {
	var convicts []*Worker
	for _, j := range seg.jobs {
		if j.accepted == nil {
			j.hopeless = true
			continue
		}
		if maker := j.accepted.worker; maker.Banned {
			convicts = append(convicts, maker)
		}
		if j.disputed = j.needsReferee(standard); !s.checker.review(j, standard) {
			j.accepted, j.handedOver, takenBack = nil, false, true
		}
	}
	s.payPossibleCopies(seg)
	if seg.markUnfetchable(); !takenBack {
		seg.listing = proposed
		for _, j := range seg.jobs {
			j.proposedWorkers = j.proposedWorkers || j.accepted != nil && !j.accepted.worker.Referee
		}
		seg.markFetchable() // Viewers can have a listing before this gateway hears that it stands.
	} else {
		seg.stage = rechecking
		if !slices.Contains(s.segments, seg) {
			s.segments = append(s.segments, seg)
		}
		for _, w := range convicts {
			s.distrust(w)
		}
		s.advance(seg)
	}
	return takenBack
}

// WouldPassReview takes nothing back.
func (s *Scheduler) WouldPassReview(seg *Segment, standard Standard) bool {
	return !slices.ContainsFunc(seg.jobs, func(j *job) bool { return j.accepted != nil && !s.checker.review(j, standard) })
}

// needsReferee is for a job that has an accepted output.
func (j *job) needsReferee(standard Standard) bool {
	tracker := j.seg.request.DisputeTracker
	return j.disputed || standard == Refereed || tracker != nil && tracker.Failed(j.accepted.output.Receipt.Output)
}

// review reports whether a job's accepted output may still be listed. If not, the job notes the check that it lacks.
func (c *checker) review(j *job, standard Standard) bool {
	t := j.accepted
	if standard >= Checked || c.suspects(t.worker) {
		j.requireCheck()
	}
	unheard := j.hasUnanswered(func(*task) bool { return true }) || j.stranded > 0 && (!j.noReferee || !j.confirms(t))
	lacksCheck := j.listable() == nil
	inDoubt := j.needsReferee(standard) || t.worker.Banned || lacksCheck || unheard
	return t.worker.Referee || !inDoubt
}
