package scheduler

import (
	"math"
	"slices"
	"time"
)

const (
	// A run is overdue this many standard deviations past its prediction, plus a little for timers.
	// The segment waits for its top rendition, so hedges are spent on that.
	topSigmas, lowerSigmas, bundleSigmas = 2.0, 3.5, 2.5
	overdueSlack                         = 10 * time.Millisecond
	// However uncertain the prediction, a hedge after this could not finish in time.
	longestPatience = 3 * time.Second
	// Estimates drift by these variances between observations.
	workerDrift  = 1e-5
	channelDrift = 3e-5
	// newcomerVariance allows for a worker twice as slow as the rest.
	newcomerVariance = 0.1
	forgetChannel    = time.Minute
)

// An estimate is a belief about the logarithm of a time or of a factor.
type estimate struct {
	mean, variance float64
	// prior is what the estimate still borrows from, until its own first observation.
	prior *estimate
}

func (e *estimate) current() estimate {
	if e.prior != nil {
		return *e.prior
	}
	return *e
}

// A rung is what costs differ by within a channel. Renditions that share a worker may share its decoder.
type rung struct {
	height  uint16
	bundled bool
}

type channelCost struct {
	rungs  map[rung]*estimate
	usedAt time.Time
}

// speeds predicts a run's time as channel cost × worker speed × duration, and splits each
// error between the first two by how uncertain each is, as a Kalman filter does.
type speeds struct {
	channels map[string]*channelCost
	// priors describes the channels seen so far, for those not yet seen.
	priors map[rung]*estimate
	// fleet is the median speed of the workers.
	fleet float64
	// noise is the variance between runs that nothing predicts.
	noise float64
}

func newSpeeds() speeds {
	return speeds{channels: map[string]*channelCost{}, priors: map[rung]*estimate{}, noise: 0.04}
}

func (s *speeds) newcomer() estimate { return estimate{mean: s.fleet, variance: newcomerVariance} }

func (s *speeds) channel(name string, now time.Time) *channelCost {
	c := s.channels[name]
	if c == nil {
		c = &channelCost{rungs: map[rung]*estimate{}}
		s.channels[name] = c
	}
	c.usedAt = now
	return c
}

func (s *speeds) cost(j *job, bundled bool) *estimate {
	key := rung{j.Profile.Height, bundled}
	e := j.seg.channel.rungs[key]
	if e == nil {
		if s.priors[key] == nil {
			s.priors[key] = &estimate{mean: math.Log(0.5), variance: 4}
		}
		e = &estimate{prior: s.priors[key]}
		j.seg.channel.rungs[key] = e
	}
	return e
}

// scale allows for a segment's length. Starting a run costs the same for any, so a short one counts as half.
func scale(j *job) float64 { return float64(max(j.seg.Source.DurationMs, 1000)) / 2000 }

func seconds(logarithm float64, j *job) time.Duration {
	return time.Duration(min(math.Exp(logarithm)*scale(j), 60) * float64(time.Second))
}

// usual is the job's time on a worker of the usual speed.
func (s *speeds) usual(j *job, bundled bool) time.Duration {
	return seconds(s.cost(j, bundled).current().mean+s.fleet, j) + time.Microsecond
}

func (s *speeds) typical(j *job) time.Duration { return s.usual(j, j.seg.bundled) }

// patience is how long a run may take before it is overdue.
func (s *speeds) patience(r *run) time.Duration {
	cost, speed := r.cost.current(), r.worker.speed
	sigma := math.Sqrt(cost.variance + speed.variance + s.noise)
	// A worker cannot buy time by being slow on purpose.
	mean := cost.mean + min(speed.mean, s.fleet+math.Log(3))
	sigmas := lowerSigmas
	switch {
	case r.job.seg.bundled:
		sigmas = bundleSigmas
	case r.job == &r.job.seg.jobs[0]:
		sigmas = topSigmas
	}
	wait := min(seconds(mean+sigmas*sigma, r.job)+overdueSlack, longestPatience)
	if r.purpose == purposeDispute {
		return 2 * wait
	}
	return wait
}

// tooFast reports whether a result came sooner than honest work plausibly could.
func (s *speeds) tooFast(r *run, took time.Duration) bool {
	cost := r.cost.current()
	least := seconds(cost.mean+s.fleet-math.Log(3)-2*math.Sqrt(cost.variance), r.job)
	return took+overdueSlack/2 < least
}

func (s *speeds) observe(r *run, took time.Duration) {
	cost, speed := r.cost, &r.worker.speed
	seen := math.Log(max(took, time.Microsecond).Seconds() / scale(r.job))
	if prior := cost.prior; prior != nil {
		*cost = *prior
		miss := seen - speed.mean - prior.mean
		weight := max(0.05, prior.variance/(prior.variance+1))
		prior.mean += weight * miss
		prior.variance += max(0.05, weight/2) * (min(miss*miss, 1) - prior.variance)
	}
	total := cost.variance + speed.variance + s.noise
	miss := seen - cost.mean - speed.mean
	// One straggler must not move the estimates far, but a second one in a row may.
	limit := 3 * math.Sqrt(total)
	surprising := math.Abs(miss) > limit
	miss = max(-limit, min(miss, limit))

	s.noise = max(1e-4, s.noise*(1+0.01*(s.noise/total)*(miss*miss/total-1)))
	cost.update(miss, total, channelDrift)
	speed.update(miss, total, workerDrift)
	if surprising {
		cost.variance = min(3*cost.variance, 1)
		speed.variance = min(3*speed.variance, newcomerVariance)
	}
}

func (e *estimate) update(miss, total, drift float64) {
	gain := e.variance / total
	e.mean += gain * miss
	e.variance = e.variance*(1-gain) + drift
}

// fade lets a worker that is getting no jobs earn another try.
func (s *speeds) fade(speed *estimate) {
	speed.mean += 0.05 * (s.fleet - speed.mean)
	speed.variance += 0.05 * (newcomerVariance - speed.variance)
}

func (s *speeds) sweep(now time.Time, linked []*Worker) {
	for name, c := range s.channels {
		if now.Sub(c.usedAt) > forgetChannel {
			delete(s.channels, name)
		}
	}
	if len(linked) > 0 {
		means := make([]float64, len(linked))
		for i, w := range linked {
			means[i] = w.speed.mean
		}
		slices.Sort(means)
		s.fleet = means[len(means)/2]
	}
}
