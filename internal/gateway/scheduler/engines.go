package scheduler

import "slices"

// All of a job's tasks use one engine, since two may make different bytes. Its first task chooses it.

// hasReferee reports whether a referee on the engine is linked and answering.
func (s *Scheduler) hasReferee(engine string) bool {
	return slices.ContainsFunc(s.referees, func(w *Worker) bool { return w.Engine == engine && w.usable() })
}

func (s *Scheduler) hasAnyReferee() bool { return slices.ContainsFunc(s.referees, (*Worker).usable) }

// fits reports whether a worker's output could be compared with the job's others.
func (j *job) fits(w *Worker) bool {
	if len(j.tasks) == 0 {
		return (!j.left || w.Engine != j.engine) && !j.seg.prefersOtherEngine(w)
	}
	return w.Engine == j.engine
}

// leaveStranded finds a job with an output that nobody on its engine can check, while another engine could start afresh.
// It starts that job again, with a check, and reports whether there was one. The outputs stay paid for, and await a referee.
func (s *Scheduler) leaveStranded(jobs []*job, why purpose) bool {
	for _, j := range jobs {
		if len(s.engines) > min(s.engines[j.engine], 1) && !j.closed() && !j.left && len(j.tasks) > 0 && !s.hasReferee(j.engine) &&
			!j.has(func(t *task) bool { return t.state == running }) &&
			(why.forReferee() || !slices.ContainsFunc(s.workers, func(w *Worker) bool { return w.usable() && j.allows(w) })) {
			for _, t := range j.tasks {
				if t.state == delivered && !t.worker.Referee {
					s.checker.doubt(t)
				}
			}
			j.setAside(j.tasks...)
			j.tasks, j.left, j.disputed, j.check = nil, true, false, true
			return true
		}
	}
	return false
}

// setAside moves tasks on an engine that the job no longer uses to a closed job of their own.
func (j *job) setAside(tasks ...*task) {
	old := &job{seg: j.seg, profile: j.profile, bill: j.bill, engine: tasks[0].engine, hopeless: true, tasks: tasks}
	j.seg.allJobs = append(j.seg.allJobs, old)
	for _, t := range tasks {
		t.job = old
	}
}
