package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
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

// A planner decides which channels lose which renditions. Estimates only size a cut. The sole proof that the fleet is short is that segments wait.
type planner struct {
	cuts map[string]int
	// Ladders are trimmed to the affordable share of their bytes.
	affordable float64
	wokeAt     time.Time
}

// A partPlan is the planner's state for one part of the fleet.
type partPlan struct {
	// Ladders are trimmed to a share of the peak credit. capacity is at its peak too.
	share, peak, capacity float64
	// busy says that little was free at the last plan, trims that it cut some channel, and spares that it cut no established one.
	busy, trims, spares bool
	// noRoomAt is when a first attempt last found no room.
	noRoomAt, fullSince, fullUntil time.Time
}

// overfull reports whether segments have kept waiting for longer than trimming takes to work.
func (p *partPlan) overfull(now time.Time) bool {
	return p.fullUntil.Sub(now) > fullFor-time.Second && now.Sub(p.fullSince) > deadlines.Gap+fullFor
}

// Afford says what share of the bytes of all whole ladders the gateway's link and memory can take.
func (p *planner) Afford(share float64) { p.affordable = share }

func (s *Scheduler) plan() {
	var kbps float64
	onAir, ofPart := make([]*channel, 0, len(s.channels)), map[*part][]*channel{}
	for _, c := range s.channels {
		if c.cut = 0; s.now.Before(c.onAirUntil) {
			p := s.partOf(c.rateCap)
			onAir, ofPart[p], kbps = append(onAir, c), append(ofPart[p], c), kbps+c.demands[0].kbps
		}
	}
	excessKbps, excess := (1-s.affordable)*kbps, map[*part]float64{}
	short := excessKbps > 0
	for _, p := range s.parts {
		excess[p], p.trims = s.planPart(p, ofPart[p]), false
		short = short || excess[p] > 0
	}
	if s.cuts = nil; !short {
		return
	}
	// One channel loses all but its lowest rendition before the next loses any, so that as many as can be stay whole, and the same ones.
	slices.SortFunc(onAir, func(a, b *channel) int {
		return cmp.Or(cmp.Compare(a.class, b.class), b.since.Compare(a.since), cmp.Compare(a.name, b.name))
	})
	s.cuts = map[string]int{}
	for _, c := range onAir {
		for p := s.partOf(c.rateCap); c.cut+1 < len(c.demands) && (excessKbps > 0 || excess[p] > 0); c.cut++ {
			was, is := c.demands[c.cut], c.demands[c.cut+1]
			excessKbps, excess[p] = excessKbps-was.kbps+is.kbps, excess[p]-was.cores+is.cores
			s.cuts[c.name], p.trims = c.cut+1, true
		}
	}
}

// planPart sets the share of a part's credit that its channels may take, and returns how many cores more their whole ladders would.
func (s *Scheduler) planPart(p *part, onAir []*channel) (excess float64) {
	var sum, floor, kept, spared float64 // what whole ladders take, what the lowest renditions do, what established channels do, and that with newcomers at their lowest
	for _, c := range onAir {
		whole, least := c.demands[0].cores, c.demands[len(c.demands)-1].cores
		sum, floor = sum+whole, floor+least
		if c.class >= established {
			kept, least = kept+whole, whole
		}
		spared += 1.001 * least
	}
	f, step := s.fleetOf(p), planEvery.Seconds()
	// Other gateways take the credit for a moment too, with a backlog or, in a small fleet, with one ladder. Workers that are lost take it for good.
	if p.capacity = max(f.Capacity, p.capacity*(1-shareFall*step)); f.Capacity < p.capacity*(1-1.0/someShare) {
		p.peak = 0
	}
	p.peak = max(f.Credit, p.peak*(1-peakFall*step), 1e-9)
	switch p.busy = f.Free < f.Capacity/someShare; {
	case f.Capacity == 0: // An outage is no overload.
		p.share = math.Inf(1)
	case f.Waited >= shortAfter && f.Free < f.Capacity/plentyShare:
		if s.now.After(p.fullUntil.Add(time.Second - fullFor)) {
			p.fullSince = s.now
		}
		// Room comes back only as segments end, and what waits may be only a backlog. So established channels that fit are spared for a while.
		// After a pause it cannot be told whether they fit, since their publishers have sent them to other gateways too.
		if kept <= p.peak && s.now.Sub(p.fullSince) < deadlines.Gap || s.now.Sub(s.wokeAt) < deadlines.Gap {
			floor = spared
		}
		p.share, p.fullUntil = max(min(p.share, plannedShare)*(1-shareFall*step), floor/p.peak), s.now.Add(fullFor)
	default:
		// Other gateways take their part of what is free.
		p.share += (shareRise + max(f.Free/f.Capacity-1.0/someShare, 0)/2) * step
	}
	p.spares = p.share*p.peak >= spared/1.001
	return sum - p.share*p.peak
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
