package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	planEvery = 100 * time.Millisecond
	// The fleet is short once a segment has waited this long for room. Less is the remainder of a burst.
	shortAfter = 150 * time.Millisecond
	// What was started by then is over after fullFor.
	fullFor = 3 * time.Second
	// Ladders are then cut to this share of the credit, which leaves the rest to checks and to the backlog.
	plannedShare = 0.9
	// While the load is under this share of the credit, or the gateway has just been paused, what waits is only a backlog.
	backlogShare = 0.85
	// Each second, the budget falls by one share while segments still wait, and otherwise probes upward by the other.
	budgetFall, budgetProbe = 0.2, 0.01
	// The gateway's share of the credit is taken at its recent peak, less this much of that each second.
	shareFall = 0.05
	// A segment that has waited scrapsAfter for room, and is lateAfter past its end, takes what fits, since it hides those behind it.
	// If the plan spares its channel, it waits until it would be listed without the rest in any case.
	scrapsAfter, lateAfter = 400 * time.Millisecond, time.Second
)

// A demand is what ladders take: nominal cores of the fleet, and kbit/s of the gateway's link and memory.
type demand struct{ cores, kbps float64 }

func (d demand) plus(o demand, times float64) demand {
	return demand{d.cores + times*o.cores, d.kbps + times*o.kbps}
}

// A Trim says how the channels on air fit the fleet.
type Trim struct {
	// Demand is the nominal cores for their whole ladders, and Least for their lowest renditions alone.
	Demand, Least float64
	// Cuts holds how many top renditions each channel loses, if any. It is never changed.
	Cuts map[string]int
}

// Afford says what share of the bytes of all whole ladders the gateway's link and memory can take.
func (s *Scheduler) Afford(share float64) { s.affordable = share }

// plan decides which channels lose which renditions. Estimates only size a cut. The sole proof that the fleet is short is that segments wait.
func (s *Scheduler) plan() {
	var sum demand
	var ofNewcomers, dearest float64 // what trimming them saves, and the cost of one ladder
	onAir := s.onAir[:0]
	s.trim = Trim{}
	for _, c := range s.channels {
		if c.cut = 0; s.now.Before(c.onAirUntil) {
			least := c.demands[len(c.demands)-1].cores
			sum, onAir, s.trim.Least = sum.plus(c.demands[0], 1), append(onAir, c), s.trim.Least+least
			if dearest = max(dearest, c.demands[0].cores); c.class < established {
				ofNewcomers += c.demands[0].cores - least
			}
		}
	}
	s.onAir, s.trim.Demand, s.spared = onAir, sum.cores, 1.001*(sum.cores-ofNewcomers)
	f, step := s.Fleet(), planEvery.Seconds()
	// In a small fleet, one ladder that another gateway starts or ends is a large part of the credit. A larger dip is no such thing.
	s.creditShare = max(f.Credit/max(f.Capacity, 1e-9), s.creditShare*(1-shareFall*step))
	switch s.busy = f.Free < f.Capacity/someShare; {
	case f.Capacity == 0: // An outage is no overload.
		s.budget = math.Inf(1)
	case f.Waited >= shortAfter && f.Free < f.Capacity/plentyShare:
		if s.now.After(s.fullUntil.Add(time.Second - fullFor)) {
			s.fullSince = s.now
		}
		// Room comes back only as segments end. Until that has had its time, established channels are spared if it may be enough.
		floor, lasted := f.Least, s.now.Sub(s.fullSince)
		fits := s.spared <= min(s.creditShare*f.Capacity, f.Credit+2*dearest) && f.Waited < lateAfter
		if fits || s.now.Sub(s.wokeAt) < gapAfter || s.spared < backlogShare*f.Credit && lasted < gapAfter || ofNewcomers >= sum.cores/someShare && lasted < fullFor {
			floor = s.spared
		}
		s.budget, s.fullUntil = max(min(s.budget, plannedShare*f.Credit)*(1-budgetFall*step), floor), s.now.Add(fullFor)
	default:
		// Other gateways take their part of what is free.
		s.budget += (budgetProbe*s.budget + max(f.Free-f.Capacity/someShare, 0)/2) * step
	}
	if most := (demand{s.budget, s.affordable * sum.kbps}); sum.cores > most.cores || sum.kbps > most.kbps {
		s.trim.Cuts = cutLadders(onAir, sum, most)
	}
}

// cutLadders takes one class of channels at a time, and has all of them lose one rendition before any loses two. The youngest goes first.
func cutLadders(channels []*channel, sum, most demand) map[string]int {
	slices.SortFunc(channels, func(a, b *channel) int {
		return cmp.Or(cmp.Compare(a.class, b.class), b.since.Compare(a.since), cmp.Compare(a.name, b.name))
	})
	cuts := map[string]int{}
	for len(channels) > 0 {
		class := channels
		if end := slices.IndexFunc(class, func(c *channel) bool { return c.class != class[0].class }); end > 0 {
			class = class[:end]
		}
		cutAny := false
		for _, c := range class {
			if c.cut+1 < len(c.demands) && (sum.cores > most.cores || sum.kbps > most.kbps) {
				sum = sum.plus(c.demands[c.cut], -1).plus(c.demands[c.cut+1], 1)
				c.cut++
				cuts[c.name], cutAny = c.cut, true
			}
		}
		if !cutAny {
			channels = channels[len(class):]
		}
	}
	return cuts
}

// uncut returns the jobs that the plan leaves to their channel.
func (seg *Segment) uncut(jobs []*job) []*job {
	cut := seg.jobs[:min(seg.channel.cut, len(seg.jobs)-1)]
	for len(jobs) > 0 && slices.Contains(cut, jobs[0]) && (len(jobs) > 1 || seg.hasMoreThan(jobs)) {
		jobs = jobs[1:]
	}
	return jobs
}

// hasMoreThan reports whether a segment would have a rendition without these jobs.
func (seg *Segment) hasMoreThan(jobs []*job) bool {
	return slices.ContainsFunc(seg.jobs, func(j *job) bool { return !j.hopeless && !slices.Contains(jobs, j) })
}

func (s *Scheduler) takesScraps(seg *Segment) bool {
	late := seg.age(s.now) >= lateAfter && seg.channel.cut > 0 || seg.age(s.now)+seg.pace.of(seg.input.Ms) >= settleAfter
	return late && s.now.Sub(seg.waitingSince) >= scrapsAfter
}

// drop cuts jobs from their ladder for good.
func (s *Scheduler) drop(jobs []*job) {
	for _, j := range jobs {
		j.hopeless = true
		j.seg.Cut++
		s.Counts.Trimmed++
		s.close(j)
	}
}
