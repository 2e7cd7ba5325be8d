package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// Each job adds hedgeShare to the budget for hedges, which holds at most hedgeBurst.
	hedgeShare = 0.04
	hedgeBurst = 100
	// A worker may lose its free slots to other gateways this many times between deliveries. After that it is lying.
	maxEmptyOffers = 16
)

type purpose int

const (
	purposeFirst purpose = iota // or again, after a run was lost
	purposeHedge
	purposeCheck
	purposeReferee
	purposeDispute
	purposes
)

// Purposes names the entries of Counts.Runs.
var Purposes = [purposes]string{"first", "hedge", "check", "referee", "dispute"}

func (p purpose) forReferee() bool { return p == purposeReferee || p == purposeDispute }

// A run is one task on one worker.
type run struct {
	job     *job
	worker  *Worker
	id      work.TaskID
	purpose purpose
	engine  string
	pay     *work.Pay
	cost    *estimate
	// claims are the runs that this dispute settles.
	claims []*run

	// due is when its result is overdue or, once it is cancelled, the answer to that.
	sent, due       time.Time
	overdue, warned bool
	// passed says that it has counted toward its worker's probation.
	passed bool
	// spared says that its own coins asked for no check. Those of a later hedge do not hold it up.
	spared bool
	// doubted says that the output cannot be listed on this worker's word alone.
	doubted bool
	// inDispute says that the output awaits a referee's ruling.
	inDispute bool
	// revived says that the output was read after its cancel. It can accuse another, but vouches for none,
	// since its worker chose the moment and no coin was flipped for that.
	revived bool
	output  *Output
}

// delivered reports whether the run has an output that could be listed.
func (r *run) delivered() bool { return r.output != nil && !r.output.Missing && !r.revived }

func (r *run) accused() bool { return r.inDispute }

// late reports whether the run is past its prediction, and not for a result that waits unread.
func (d *Dispatcher) late(r *run) bool {
	return r.overdue || d.now.After(r.due) && d.caughtUp(r.worker, r.due)
}

// start sends jobs of one segment to one worker, as many as it has room for, and returns how many.
func (d *Dispatcher) start(jobs []*job, why purpose) int {
	if d.now.After(d.leaseUntil) || why == purposeHedge && d.hedges < 1 {
		return 0
	}
	w := d.choose(jobs, why)
	if w == nil {
		return 0
	}
	jobs = jobs[:min(len(jobs), w.room())]
	tasks := make([]work.Task, 0, len(jobs))
	for _, j := range jobs {
		j.useEngine(w.Engine)
		r := &run{job: j, worker: w, purpose: why, engine: w.Engine, sent: d.now, doubted: w.probation > 0 || w.accusations > 0}
		if !w.referee {
			if r.pay = d.pay(j, w, why); r.pay == nil {
				break
			}
		}
		r.cost = d.speeds.cost(j, len(jobs) > 1)
		r.due = d.now.Add(d.speeds.patience(r))
		tasks = append(tasks, d.attach(r))
	}
	if len(tasks) == 0 {
		return 0
	}
	w.link.Assign(jobs[0].seg, tasks, d.leaseUntil.Add(leaveWithin))
	d.rank(w)
	if why == purposeHedge {
		d.hedges--
	}
	for _, r := range w.runs[len(w.runs)-len(tasks):] {
		d.sample(r)
	}
	return len(tasks)
}

// pay keeps checks out of the books of first runs, where the gaps would give the sample away.
func (d *Dispatcher) pay(j *job, w *Worker, why purpose) *work.Pay {
	price := w.Rate.Price(j.Profile, j.seg.Source.DurationMs)
	if why == purposeFirst {
		if pay := d.purse.Issue(j.seg.Account, false, price, w.Key, j.id); pay != nil {
			return pay
		}
	}
	return d.purse.Issue(j.seg.Account, true, price, w.Key, j.id)
}

func (d *Dispatcher) attach(r *run) work.Task {
	w, j := r.worker, r.job
	w.lastTask++
	r.id = w.lastTask
	task := work.Task{ID: r.id, Profile: j.Profile, Pay: r.pay}
	if r.purpose == purposeDispute {
		for _, o := range j.runs {
			if o.inDispute && len(r.claims) < work.MaxClaims {
				r.claims = append(r.claims, o)
				task.Claims = append(task.Claims, o.output.Receipt)
			}
		}
	}
	if len(w.runs) == 0 {
		w.busySince, w.excused = d.now, 0
		w.transit = transit(w, len(j.seg.Data))
	}
	w.runs = append(w.runs, r)
	j.runs = append(j.runs, r)
	j.seg.lookBy(r.due)
	d.Counts.Runs[r.purpose]++
	return task
}

// giveUp ends a job that can have no output, and blames nobody for it.
func (d *Dispatcher) giveUp(j *job) {
	j.hopeless = true
	for _, r := range j.runs {
		d.acquit(r)
	}
	d.cancelRuns(j)
}

// cancelRuns stops every run of a closed job but its disputes.
func (d *Dispatcher) cancelRuns(j *job) {
	// When several tried and none finished, the source is at fault.
	tooHard := len(j.runs) > 1 && !slices.ContainsFunc(j.runs, func(r *run) bool { return r.output != nil })
	for _, r := range slices.Backward(j.runs) {
		if r.output != nil || r.purpose == purposeDispute {
			continue
		}
		if d.late(r) && d.now.Sub(d.wokeAt) > stallAfter {
			d.learn(r)
			if !tooHard {
				d.blame(j.seg, r.worker)
			}
		}
		d.cancel(r)
	}
}

// blame counts a failure once for each segment, or one hard source would set aside a worker that had all of its renditions.
func (d *Dispatcher) blame(seg *Segment, w *Worker) {
	if !slices.Contains(seg.blamed, w) {
		seg.blamed = append(seg.blamed, w)
		d.strike(w)
	}
}

func (d *Dispatcher) forget(r *run) {
	r.job.runs = slices.DeleteFunc(r.job.runs, func(o *run) bool { return o == r })
}

func (d *Dispatcher) void(r *run) {
	if r.pay != nil {
		d.purse.Void(r.pay)
		r.pay = nil
	}
}

// learn takes the time that a run has had so far, unless the gateway's own lag is in it.
func (d *Dispatcher) learn(r *run) {
	if r.purpose != purposeDispute && !r.sent.Before(d.laggedAt) {
		d.speeds.observe(r, d.now.Sub(r.sent))
		r.worker.timedAt = d.now
	}
}

// Cost returns the most that one run of each rung would cost, and the most for any one of them.
func Cost(ladder []proof.Profile, durationMs uint32, rate ticket.Rate) (all, one ticket.Amount) {
	for _, p := range ladder {
		price := rate.Price(p, durationMs)
		all, one = all+price, max(one, price)
	}
	return all, one
}
