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
	// Ladders are cut to a share of the credit. Each second it falls by one part while segments wait, from no more than
	// plannedShare, which leaves the rest to checks. Otherwise it rises by the other.
	plannedShare, shareFall, shareRise = 0.95, 0.2, 0.01
	// The credit is taken at its recent peak, less this much of that each second.
	peakFall = 0.05
	// A segment that has waited scrapsAfter for room, and is lateAfter past its end, takes what fits, since it hides those behind it.
	// If the plan spares its channel, it waits until it would be listed without the rest in any case.
	scrapsAfter, lateAfter = 400 * time.Millisecond, time.Second
)

// A demand is what ladders take: nominal cores of the fleet, and kbit/s of the gateway's link and memory.
type demand struct{ cores, kbps float64 }

func (d demand) plus(o demand, times float64) demand {
	return demand{d.cores + times*o.cores, d.kbps + times*o.kbps}
}

func (d demand) within(o demand) bool { return d.cores <= o.cores && d.kbps <= o.kbps }

// A planner decides which channels lose which renditions. Estimates only size a cut. The sole proof that the fleet is short is that segments wait.
type planner struct {
	cuts map[string]int
	// Ladders are trimmed to a share of the peak credit, and to the affordable share of their bytes.
	share, peak, affordable float64
	// capacity is the fleet's, at its peak too.
	capacity float64
	// busy says that little of the fleet was free at the last plan, and spares that it cut no established channel.
	busy, spares                 bool
	fullSince, fullUntil, wokeAt time.Time
}

// Afford says what share of the bytes of all whole ladders the gateway's link and memory can take.
func (p *planner) Afford(share float64) { p.affordable = share }

func (s *Scheduler) plan() {
	var sum demand
	var floor, kept, spared float64 // what the lowest renditions take, what established channels do, and that with newcomers at their lowest
	onAir := make([]*channel, 0, len(s.channels))
	s.cuts = nil
	for _, c := range s.channels {
		if c.cut = 0; s.now.Before(c.onAirUntil) {
			whole, least := s.demandOf(c, 0).cores, s.demandOf(c, len(c.demands)-1).cores
			sum, onAir, floor = sum.plus(s.demandOf(c, 0), 1), append(onAir, c), floor+least
			if c.class >= established {
				kept, least = kept+whole, whole
			}
			spared += 1.001 * least
		}
	}
	f, step := s.Fleet(), planEvery.Seconds()
	// Other gateways take the credit for a moment too, with a backlog or, in a small fleet, with one ladder. Workers that are lost take it for good.
	if s.capacity = max(f.Capacity, s.capacity*(1-shareFall*step)); f.Capacity < s.capacity*(1-1.0/someShare) {
		s.peak = 0
	}
	s.peak = max(f.Credit, s.peak*(1-peakFall*step), 1e-9)
	switch s.busy = f.Free < f.Capacity/someShare; {
	case f.Capacity == 0: // An outage is no overload.
		s.share = math.Inf(1)
	case f.Waited >= shortAfter && f.Free < f.Capacity/plentyShare:
		if s.now.After(s.fullUntil.Add(time.Second - fullFor)) {
			s.fullSince = s.now
		}
		// Room comes back only as segments end, and what waits may be only a backlog. So established channels that fit are spared for a while.
		// After a pause it cannot be told whether they fit, since their publishers have sent them to other gateways too.
		if kept <= s.peak && s.now.Sub(s.fullSince) < gapAfter || s.now.Sub(s.wokeAt) < gapAfter {
			floor = spared
		}
		s.share, s.fullUntil = max(min(s.share, plannedShare)*(1-shareFall*step), floor/s.peak), s.now.Add(fullFor)
	default:
		// Other gateways take their part of what is free.
		s.share += (shareRise + max(f.Free/f.Capacity-1.0/someShare, 0)/2) * step
	}
	most := demand{s.share * s.peak, s.affordable * sum.kbps}
	if s.spares = most.cores >= spared/1.001; sum.within(most) {
		return
	}
	// One channel loses all but its lowest rendition before the next loses any, so that as many as can be stay whole, and the same ones.
	slices.SortFunc(onAir, func(a, b *channel) int {
		return cmp.Or(cmp.Compare(a.class, b.class), b.since.Compare(a.since), cmp.Compare(a.name, b.name))
	})
	s.cuts = map[string]int{}
	for _, c := range onAir {
		for ; c.cut+1 < len(c.demands) && (sum.kbps > most.kbps || sum.cores > most.cores && !s.canPayMore(c.rateCap)); c.cut++ {
			sum, s.cuts[c.name] = sum.plus(s.demandOf(c, c.cut), -1).plus(s.demandOf(c, c.cut+1), 1), c.cut+1
		}
	}
}

// demandOf is what a channel takes of the gateway, and of the workers that are watched, with so many renditions cut.
func (s *Scheduler) demandOf(c *channel, cut int) demand {
	if s.canPayMore(c.rateCap) {
		return demand{kbps: c.demands[cut].kbps}
	}
	return c.demands[cut]
}

// uncut returns the jobs that the plan leaves to their channel. A segment that is nearly a gap keeps only its lowest.
func (s *Scheduler) uncut(jobs []*job) []*job {
	seg := jobs[0].seg
	cut := seg.jobs[:len(seg.jobs)-1]
	if s.timeLeft(seg, wholeShare) >= 0 {
		cut = cut[:min(seg.channel.cut, len(cut))]
	}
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
