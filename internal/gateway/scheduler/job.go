package scheduler

import (
	"slices"

	"github.com/tombola-live/tombola/proof"
)

const (
	// checkRate and spotRate are the shares of jobs that run again, under another operator and on a referee.
	checkRate = 0.05
	spotRate  = 0.005
	// Colluders cheat safely only on a job of which they hold both copies, so referees run this share of those.
	pairSpotRate = 0.05
	// maxFailures bounds the runs of one job that end badly, declines for lack of room apart.
	maxFailures = 8
	// After this many workers fail to transcode a source, a referee has the last word.
	maxEngineFailures = 2
)

// A job is one rendition of a segment, with every run of it that is going or has delivered.
type job struct {
	*proof.Job
	id  proof.Hash
	seg *Segment
	top bool

	runs []*run
	// avoid holds the workers that failed this job. engineFailures counts those whose failure may be the source's.
	avoid          []*Worker
	engineFailures int
	// left holds its runs on an engine where they could not be checked, if any.
	left *job

	// Once set, these stay set: losing a copy never waives a check.
	check, spot, disputed bool

	// verdict is a referee's output, which is right by definition.
	verdict  *run
	accepted *run
	hopeless bool
	queued   bool
	// handedOver says that the segment's Done had an output for it.
	handedOver bool
}

// closed reports whether the job's output is no longer wanted. A dispute may still be owed.
func (j *job) closed() bool { return j.accepted != nil || j.hopeless || j.seg.element == nil }

// onCourse reports whether a run is going and is not overdue.
func (j *job) onCourse() bool {
	return slices.ContainsFunc(j.runs, func(r *run) bool { return r.output == nil && !r.overdue })
}

// becameOverdue marks the runs that have passed their prediction, and reports whether there were any.
func (d *Dispatcher) becameOverdue(j *job) (found bool) {
	for _, r := range j.runs {
		switch {
		case r.output != nil || r.overdue:
		case d.late(r):
			r.overdue, found = true, true
		default:
			j.seg.lookBy(r.due)
		}
	}
	return found
}

// advance is called after every change to a job. It accepts an output if one has passed
// its checks, and otherwise starts the runs that are missing, or queues the job until it can.
func (d *Dispatcher) advance(j *job) {
	if !d.fill(j) {
		d.enqueue(j)
	}
	d.settle(j.seg)
}

// listable returns a run whose output needs no more checking.
func (j *job) listable() *run {
	if j.verdict != nil {
		// Wait for a worker that is on time, or a cheat could dodge referees by being a little slow.
		if !j.disputed && j.onCourse() {
			return nil
		}
		return j.verdict
	}
	if j.disputed {
		return nil
	}
	for _, r := range j.runs {
		if r.delivered() && (r.spared && !r.doubted || !j.spot && j.seconded(r)) {
			return r
		}
	}
	return nil
}

// seconded reports whether a referee or another operator delivered the same output as r.
func (j *job) seconded(r *run) bool {
	return slices.ContainsFunc(j.runs, func(o *run) bool {
		return o.delivered() && o.output.Receipt.Output == r.output.Receipt.Output &&
			(o.worker.referee || o.worker.Operator != r.worker.Operator)
	})
}

func (d *Dispatcher) accept(j *job, r *run) {
	j.accepted = r
	for _, o := range j.runs {
		if w := o.worker; o.delivered() && !o.passed && w.probation > 0 && j.seconded(o) && o.output.Receipt.Output == r.output.Receipt.Output {
			o.passed = true
			w.probation--
			w.passed++
		}
	}
	d.cancelRuns(j)
}

// fill accepts what it can, starts the runs that the job lacks, and reports whether it now has them all.
func (d *Dispatcher) fill(j *job) bool {
	if !j.closed() {
		// While no referee answers, another operator checks in its place.
		if j.spot && !d.hasReferee(j.Engine) {
			j.spot, j.check = false, true
		}
		if r := j.listable(); r != nil {
			d.accept(j, r)
		}
	}
	for {
		why, lacking := d.lack(j)
		if !lacking {
			return true
		}
		// What no worker can be found or paid for is checked by a referee.
		if d.start([]*job{j}, why) > 0 || why == purposeCheck && d.start([]*job{j}, purposeReferee) > 0 {
			continue
		}
		if !d.stranded(j, why) {
			return false
		}
		d.leaveEngine(j)
	}
}

// lack names the next run that the job needs. It counts on no run that is overdue, or whose bytes did not come.
func (d *Dispatcher) lack(j *job) (why purpose, lacking bool) {
	var counted *run
	var second, doubted, referee, dispute, overdue bool
	for _, r := range j.runs {
		switch {
		case r.output == nil && r.overdue:
			overdue = true
		case r.output != nil && !r.delivered():
		case r.worker.referee:
			referee = true
			dispute = dispute || r.purpose == purposeDispute && r.output == nil
		default:
			if counted == nil {
				counted = r
			}
			second = second || r.worker.Operator != counted.worker.Operator
			doubted = doubted || r.doubted
		}
	}
	if !dispute && slices.ContainsFunc(j.runs, (*run).accused) {
		return purposeDispute, true
	}
	if j.closed() {
		return 0, false
	}
	switch {
	case j.disputed, j.engineFailures >= maxEngineFailures && d.hasReferee(j.Engine):
		return purposeReferee, !referee
	case j.spot && !referee:
		return purposeReferee, true
	case counted == nil && overdue:
		return purposeHedge, !referee
	case counted == nil:
		return purposeFirst, !referee
	default:
		return purposeCheck, (j.check || doubted) && !second && !referee
	}
}

// sample flips the coins for a copy that has been sent. Until then nothing could give them away.
func (d *Dispatcher) sample(r *run) {
	j, flip := r.job, func(rate float64) bool { return d.dice.Float64() < rate }
	switch r.purpose {
	case purposeFirst:
		j.check, j.spot = flip(checkRate) || j.check, flip(spotRate) || j.spot
	case purposeHedge:
		// A second worker would show colluders that this is a hedge, and so that the first copy was spared.
		j.spot = flip(checkRate+spotRate) || j.spot
	case purposeCheck:
		j.requireCheck()
		j.spot = flip(pairSpotRate) || j.spot
	default:
		return
	}
	r.spared = !j.check && !j.spot
}

// requireCheck lets no copy be listed on one worker's word.
func (j *job) requireCheck() {
	j.check = true
	for _, r := range j.runs {
		r.spared = false
	}
}
