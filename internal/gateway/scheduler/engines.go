package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A job's first task chooses its engine, and a job that has lost all of its tasks chooses again.

func (j *job) useEngine(engine string) {
	if len(j.tasks) == 0 {
		named := work.JobOf(j.seg.Header, j.seg.Digest, j.profile, engine)
		j.engine, j.id = engine, named.ID()
	}
}

// hasReferee reports whether a referee on the engine is linked and answering.
func (s *Scheduler) hasReferee(engine string) bool {
	return slices.ContainsFunc(s.referees, func(w *Worker) bool { return w.Engine == engine && w.usable() })
}

// fits reports whether a worker's output could be compared with the job's others.
func (j *job) fits(w *Worker) bool {
	if len(j.tasks) == 0 {
		return j.left == nil || w.Engine != j.left.engine
	}
	return w.Engine == j.engine
}

// stranded reports whether a job has an output that nobody on its engine can check, while another engine could start afresh.
func (s *Scheduler) stranded(j *job, why purpose) bool {
	others := len(s.engines)
	if s.engines[j.engine] > 0 {
		others--
	}
	if others == 0 || j.closed() || j.left != nil || len(j.tasks) == 0 || s.hasReferee(j.engine) ||
		j.has(func(t *task) bool { return t.state == running }) {
		return false
	}
	return why.forReferee() || !slices.ContainsFunc(s.workers, func(w *Worker) bool { return w.usable() && j.allows(w) })
}

// leaveEngine starts a job again, with a check. Its outputs stay paid for, and their disputes go on.
func (j *job) leaveEngine() {
	j.left = j.forDisputes(j.engine)
	j.left.tasks, j.tasks = j.tasks, nil
	for _, t := range j.left.tasks {
		t.job = j.left
	}
	j.disputed, j.check = false, true
}

// forDisputes adds a closed job that holds tasks on an engine that j no longer uses.
func (j *job) forDisputes(engine string) *job {
	old := &job{seg: j.seg, profile: j.profile, engine: engine, hopeless: true}
	j.seg.oldJobs = append(j.seg.oldJobs, old)
	return old
}

func (seg *Segment) allJobs() []*job {
	if len(seg.oldJobs) == 0 {
		return seg.jobs
	}
	return slices.Concat(seg.jobs, seg.oldJobs)
}
