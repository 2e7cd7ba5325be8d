package scheduler

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/ration"
)

// A segment that has waited scrapsAfter for room, and is lateAfter past its end, takes what fits, since it hides those behind it.
// If the plan spares its channel, it waits until it would be listed without the rest in any case.
const scrapsAfter, lateAfter = 400 * time.Millisecond, time.Second

// trimCores cuts this gateway's part of the pool's excess, from channels in the order of their ranks.
// One loses all but its lowest rendition before the next loses any, so that as many as can be stay whole, and the same ones.
func trimCores(channels []*channel, pool ration.Pool) {
	excess, others := pool.Excess(pool.Target), pool.Others
	for _, c := range channels {
		var newer ration.Group
		newer, others = ration.Below(others, c.rank)
		if excess -= newer.Saving; excess <= 0 || !pool.Scope.Covers(c.rank) {
			return
		}
		for ; excess > 0 && c.cut+1 < len(c.demands); c.cut++ {
			excess -= c.demands[c.cut].cores - c.demands[c.cut+1].cores
		}
	}
}

// trimBytes goes on in the same way, until a share of the whole ladders' bytes is left.
func trimBytes(channels []*channel, share float64) {
	var excess float64
	for _, c := range channels {
		excess += c.demands[c.cut].kbps - share*c.demands[0].kbps
	}
	for _, c := range channels {
		for ; excess > 0 && c.cut+1 < len(c.demands); c.cut++ {
			excess -= c.demands[c.cut].kbps - c.demands[c.cut+1].kbps
		}
	}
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
	late := seg.age(s.now) >= lateAfter && seg.channel.cut > 0 || seg.age(s.now)+seg.channel.pace.of(seg.input.Ms) >= settleAfter
	return late && s.now.Sub(seg.waitingSince) >= scrapsAfter
}

// drop cuts jobs from their ladder for good.
func (s *Scheduler) drop(jobs []*job) {
	for _, j := range jobs {
		j.hopeless = true
		j.seg.shortfall.Cut++
		s.Counts.Trimmed++
		s.close(j)
	}
}

// catchUpOnReferee gives a trimmed segment's last job to a referee that has room to spare, in the first moments of a shortage.
// Lost workers leave a backlog, which a fleet that barely fits the lowest renditions would carry for a long time.
func (s *Scheduler) catchUpOnReferee(j *job) bool {
	seg := j.seg
	sudden := s.now.Sub(s.partOf(seg.request.RateCap).safeAt) < deadlines.Gap
	backlog := time.Duration(seg.input.Ms)*time.Millisecond >= shortAfter
	if !sudden || !backlog || seg.channel.cut == 0 || seg.request.Newcomer || j.refereeFailures > 0 {
		return false
	}
	jobs := []*job{j}
	referee, _ := s.best(s.referees, jobs, purposeReferee, cost(jobs, purposeReferee), s.spareRoom)
	if referee == nil {
		return false
	}
	if len(seg.history) == 0 {
		seg.priced = 1
	}
	return s.start(referee, jobs, purposeReferee)
}
