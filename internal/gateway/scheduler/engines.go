package scheduler

import "slices"

// Two engines may make different bytes of one source, so all runs of a job use one.
// The first run chooses it, and a job that has lost all of its runs chooses again.

// hasReferee reports whether a referee on the engine is linked and answering.
func (d *Dispatcher) hasReferee(engine string) bool {
	return slices.ContainsFunc(d.referees, func(w *Worker) bool { return w.Engine == engine && w.serving() })
}

// fits reports whether a worker's output could be compared with the job's others.
func (j *job) fits(w *Worker) bool {
	if len(j.runs) == 0 {
		return j.left == nil || w.Engine != j.left.Engine
	}
	return w.Engine == j.Engine
}

// stranded reports whether a job has an output that nobody on its engine can check, while another engine could start afresh.
func (d *Dispatcher) stranded(j *job, why purpose) bool {
	others := len(d.engines)
	if d.engines[j.Engine] > 0 {
		others--
	}
	if others == 0 || j.closed() || j.left != nil || len(j.runs) == 0 || d.hasReferee(j.Engine) ||
		slices.ContainsFunc(j.runs, func(r *run) bool { return r.output == nil }) {
		return false
	}
	return why.forReferee() || !slices.ContainsFunc(d.linked, func(w *Worker) bool { return !w.referee && w.serving() && j.allows(w) })
}

// leaveEngine starts a job again, with a check. Its outputs stay paid for, and their disputes go on.
func (d *Dispatcher) leaveEngine(j *job) {
	old := j.forDisputes(j.Engine)
	old.runs, j.runs = j.runs, nil
	for _, r := range old.runs {
		r.job = old
	}
	j.left, j.disputed = old, false
	j.requireCheck()
	d.advance(old)
}

// forDisputes returns a closed job that holds the runs on an engine that j no longer uses.
func (j *job) forDisputes(engine string) *job {
	named := *j.Job
	named.Engine = engine
	return &job{Job: &named, id: named.ID(), seg: j.seg, hopeless: true}
}

func (j *job) useEngine(engine string) {
	if len(j.runs) == 0 {
		j.Engine = engine
		j.id = j.ID()
	}
}
