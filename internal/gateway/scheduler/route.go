package scheduler

import (
	"math"
	"slices"
)

const (
	// A job goes to the best of a few random workers, and to the best of more if none of those suits it.
	fewChoices  = 3
	mostChoices = 24
)

// choose returns the worker for the first of the jobs, or nil. It prefers one with room for them all.
func (d *Dispatcher) choose(jobs []*job, why purpose) *Worker {
	j := jobs[0]
	if why.forReferee() {
		return d.chooseReferee(j)
	}
	if len(d.ready) == 0 {
		return nil
	}
	// Finishing before the segment's slowest job gains nothing, which leaves cheap jobs to slow workers.
	typical := d.speeds.typical(j).Seconds()
	enough := typical
	if why == purposeFirst && d.now.Equal(j.seg.submitted) {
		enough = max(enough, 0.8*d.speeds.typical(&j.seg.jobs[0]).Seconds())
	}

	var best *Worker
	bestScore, suits, seen := math.Inf(1), false, 0
	consider := func(w *Worker) {
		if !j.allows(w) {
			return
		}
		seen++
		// Speed beyond a little better than usual earns nothing, so that cheating does not attract work.
		finish := max(typical*math.Exp(w.speed.mean-d.speeds.fleet), 0.95*enough)
		if d.now.Before(w.starvedUntil) {
			finish = max(finish, 2*typical)
		}
		score := finish / enough
		score += 0.25 * float64(w.Rate) / float64(j.seg.RateCap)
		score += 0.2 / float64(w.room()) // Another gateway may have taken a last slot already.
		score += 0.5 * float64(max(len(jobs)-w.room(), 0))
		// Only a referee on its engine can convict a worker.
		refereed := len(d.engines) == 1 || d.hasReferee(w.Engine)
		if !refereed {
			score++
		}
		if score < bestScore {
			best, bestScore, suits = w, score, finish < 1.1*enough && w.room() >= len(jobs) && refereed
		}
	}
	for range min(mostChoices, 2*len(d.ready)) {
		if consider(d.ready[d.dice.IntN(len(d.ready))]); suits && seen >= fewChoices {
			return best
		}
	}
	for i, first := 0, d.dice.IntN(len(d.ready)); best == nil && i < len(d.ready); i++ {
		consider(d.ready[(first+i)%len(d.ready)])
	}
	return best
}

// allows reports whether w may run the job: within the cap, on its engine, and under an operator that holds no other copy.
func (j *job) allows(w *Worker) bool {
	return w.Rate <= j.seg.RateCap && j.fits(w) && !slices.Contains(j.avoid, w) &&
		!slices.ContainsFunc(j.runs, func(r *run) bool { return !r.revived && r.worker.Operator == w.Operator })
}

func (d *Dispatcher) chooseReferee(j *job) (best *Worker) {
	for _, w := range d.referees {
		busy := slices.ContainsFunc(j.runs, func(r *run) bool { return r.worker == w && r.output == nil })
		if d.available(w) && j.fits(w) && !busy && (best == nil || w.room() > best.room()) {
			best = w
		}
	}
	return best
}
