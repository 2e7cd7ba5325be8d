package scheduler

import (
	"slices"
	"time"
)

// A listing cannot be taken back once it is proposed. So no copy of its outputs may then be able to differ: each
// one that had the trailer has answered its cancel, or has lost its link, or else a referee has confirmed the output.

// hasUnanswered reports whether a copy that matches may yet sign an output. A convict's is never read.
func (j *job) hasUnanswered(match func(*task) bool) bool {
	return slices.ContainsFunc(j.seg.cancelled, func(t *task) bool { return t.job == j && !t.worker.Banned && t.worker.state != gone && match(t) })
}

// waitsFor reports whether the answer to a cancel is likely to come before a referee's output would.
func (c *checker) waitsFor(t *task) bool {
	w := t.worker
	awaited := c.now.Before(c.awaitedUntil(t)) || w.Referee && t.seg.age(c.now) < settleAfter && !c.dispatcher.hasBetterReferee(w)
	return (w.state == serving || w.state == silent && w.lossy()) && awaited
}

func (c *checker) awaitedUntil(t *task) time.Time {
	patience := answerGrace
	if t.worker.onTrial() || t.seg.age(c.now) > settleAfter {
		patience = progressGrace + t.worker.roundTrip
	}
	return t.answerBy.Add(patience - cancelTimeout)
}

// lacksOnlyAnswers reports whether two operators' output is ready, with no referee to vouch for it against a copy that is still out.
func (j *job) lacksOnlyAnswers() bool {
	return j.noReferee && j.seg.isDone() && j.mayBeProposed() && j.confirms(j.accepted)
}

// barsListing reports whether a copy's link must end, so that a listing can be proposed. Its worker can hand it in once that is decided.
func (s *Scheduler) barsListing(t *task) bool {
	return t.job.lacksOnlyAnswers() && t.job.hasUnanswered(func(o *task) bool { return o == t }) && s.overdue(t.worker, s.checker.awaitedUntil(t))
}

// withoutReferee has another operator confirm the jobs that no referee can take now, and reports whether there was one.
func withoutReferee(jobs []*job) (some bool) {
	for _, j := range jobs {
		if j.unheard && !j.noReferee {
			j.noReferee, some = true, true
		}
	}
	return some
}

// mayBeProposed reports whether a worker's output of the job is on its way to a playlist.
// A mere doubt waits for that, or its referee would be one more copy to wait for.
func (j *job) mayBeProposed() bool {
	return j.accepted != nil && !j.accepted.worker.Referee && !j.disputed && j.seg.mayYetBeListed()
}
