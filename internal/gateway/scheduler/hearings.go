package scheduler

import (
	"slices"
	"time"
)

// One conviction is enough, and a referee's link is the scarcest thing that a dispute takes. So a segment's source goes to a
// referee once: one job is disputed, and the others that need a check are simply made beside it.
// See journal/decisions/checks/one-hearing.md.

// resultsWithin is how long a dispute waits for the rest of an attempt's results, which are usually right behind its first.
const resultsWithin = 30 * time.Millisecond

// purposeAt returns the purpose of an attempt's task. Beside a dispute, only a job that needs no output, or may need a withdrawal, is one too.
func purposeAt(jobs []*job, i int, why purpose) purpose {
	if j := jobs[i]; why == purposeDispute && i > 0 && !j.closed() && (!j.hasAccused() || !j.mayBeShown()) {
		return purposeReferee
	}
	return why
}

// awaitsResults reports whether a segment with an accusation is about to have more outputs, which may need a referee too.
func (s *Scheduler) awaitsResults(seg *Segment) bool {
	ending := func(a *attempt) bool { return !a.worker.Referee && s.now.Sub(a.resultAt) < resultsWithin }
	return s.checker.disputes > 0 && slices.ContainsFunc(seg.attempts, ending) && slices.ContainsFunc(seg.jobs, (*job).hasAccused)
}

func (j *job) hasAccused() bool { return j.has((*task).isAccused) }

// hearTogether starts a dispute about a segment's lowest accused rendition, whose evidence is the smallest, and reports whether it did.
func (s *Scheduler) hearTogether(lacking *[purposes][]*job) bool {
	var disputed *job
	for _, j := range lacking[purposeDispute] {
		if j.hasAccused() {
			disputed = j
		}
	}
	if disputed == nil || !s.mayStart(disputed.seg, purposeDispute) {
		return false
	}
	jobs := []*job{disputed}
	for _, j := range slices.Concat(lacking[purposeDispute], lacking[purposeReferee], lacking[purposeCheck]) {
		if j != disputed && !j.closed() && j.refereeFailures == 0 {
			jobs = append(jobs, j)
		}
	}
	started, _ := s.tryToStart(jobs, purposeDispute)
	return started
}

// disputeWaits reports whether a job's dispute may not start yet, or may never be needed.
func (s *Scheduler) disputeWaits(j *job) bool {
	needsOwn := func(t *task) bool { return t.doubted && !t.worker.Banned && !s.isInHearing(t.worker) }
	return j.mayBeProposed() || j.needsOnlyConviction() && !j.has(needsOwn)
}

// needsOnlyConviction reports whether a job has its referee's output, and a verdict would have nothing to withdraw.
func (j *job) needsOnlyConviction() bool {
	return j.verdict != nil && j.accepted == j.verdict && !j.mayBeShown()
}

// mayBeShown reports whether viewers may get a worker's output of the job, from here or from another gateway.
func (j *job) mayBeShown() bool {
	return j.proposedWorkers || len(j.releasedParts) > 0 || j.seg.request.Resent || j.seg.scrutiny == everyJobAndReferee
}

// isInHearing reports whether a referee that keeps up is ruling on an accusation against the worker.
func (s *Scheduler) isInHearing(w *Worker) bool {
	against := func(claim *task) bool { return claim.worker == w && claim.accused }
	hears := func(t *task) bool { return t.onTime() && slices.ContainsFunc(t.claims, against) }
	return slices.ContainsFunc(s.referees, func(referee *Worker) bool {
		return slices.ContainsFunc(referee.attempts, func(a *attempt) bool { return slices.ContainsFunc(a.tasks, hears) })
	})
}

// sendUnheardEvidence has the dispute tracker send the evidence of the accusations that no referee has taken.
func (s *Scheduler) sendUnheardEvidence(seg *Segment) {
	tracker := seg.request.DisputeTracker
	if s.checker.disputes == 0 || tracker == nil || s.awaitsResults(seg) {
		return
	}
	for _, j := range seg.allJobs {
		for _, t := range j.tasks {
			if t.accused && !t.evidenceSent && !j.countTasks(keepingUp).dispute && !s.disputeWaits(j) {
				t.evidenceSent = true
				tracker.SendEvidence(t.output)
			}
		}
	}
}
