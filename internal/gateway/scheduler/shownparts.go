package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

// ReviewPart is for a released part whose commit has been slow. It reports whether each of its outputs would still be released.
func (s *Scheduler) ReviewPart(seg *Segment, outputs []*Output) bool {
	return !slices.ContainsFunc(outputs, func(out *Output) bool {
		passed := s.checker.passedPart(seg.jobOf(out.Receipt.Job.Profile), int(out.Part.Index))
		return passed == nil || !sameBytes(passed, out)
	})
}

// DisputeJob says that a job's output differs from a part that another gateway has shown. Only a referee's output then counts.
func (s *Scheduler) DisputeJob(seg *Segment, profile proof.Profile) {
	seg.jobOf(profile).markDisputed()
	s.enqueue(seg)
}

func (seg *Segment) jobOf(profile proof.Profile) *job {
	return seg.jobs[slices.Index(seg.request.Ladder, profile)]
}

// prefersOtherEngine reports whether a worker is passed over.
func (seg *Segment) prefersOtherEngine(w *Worker) bool {
	return seg.preferredEngine != "" && w.Engine != seg.preferredEngine
}
