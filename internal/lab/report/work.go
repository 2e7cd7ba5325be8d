package report

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// Work is what the workers were asked to do, and were paid.
type Work struct {
	WorkRatio Number `json:"work_ratio"`
	PayRatio  Number `json:"pay_ratio"`
	// These are for each rendition of the segments that reached a worker, as WorkRatio is.
	Declined  Number `json:"declined_ratio"`
	Cancelled Number `json:"cancelled_ratio"`
	Refereed  Number `json:"refereed_ratio"`
	// JobsPerSegment and PricePerSegment count each rendition once. The price is that of the right outputs which were listed.
	JobsPerSegment  Number `json:"jobs_per_segment"`
	PricePerSegment Number `json:"price_per_segment"`
	// SourceCopies is how many workers a segment's source went to.
	SourceCopies Number    `json:"source_copies"`
	StallHoldMs  Quantiles `json:"stall_hold_ms"`
	StalledJobs  int       `json:"stalled_jobs"`
	// DispatchMs is from when a segment's header left to its first task, and ListingMs from its last needed reply to its listing.
	DispatchMs Quantiles `json:"dispatch_ms"`
	ListingMs  Quantiles `json:"listing_ms"`
}

// work divides by the segments that reached a worker, so that those that were turned away make nothing look cheaper.
func (f *facts) work(scope scenario.Scope) Work {
	var segments, jobs, runs, declined, cancelled, refereed, copies int
	var valid, value ticket.Amount
	dispatch, listing := histogram{}, histogram{}
	for s := range f.worked(scope) {
		jobs, segments = jobs+s.jobs, segments+1
		for _, t := range s.extra {
			valid += t.standing()
		}
		for i := range s.tasks {
			t, n := &s.tasks[i], 1
			valid += t.standing()
			if !slices.ContainsFunc(s.tasks[:i], func(u task) bool { return u.worker == t.worker && t.at-u.at < 100*time.Microsecond }) {
				copies++
			}
			if t.declined() {
				if declined++; !t.failed() {
					continue
				}
			}
			if t.dispute {
				n = 2
			}
			if runs += n; t.book == nil {
				refereed += n
			}
			if t.cancelled < t.replied {
				cancelled++
			}
		}
		if value += s.listedValue(); s.segment == nil {
			continue
		}
		if wait, _ := f.waitOf(s.segment); wait != record.Never {
			dispatch.add(s.tasks[0].at - s.segment.Began)
			listing.add(s.segment.Due + wait - s.lastReply(s.segment.Due+wait))
		}
	}
	holds := f.stallHolds(scope)
	return Work{
		WorkRatio: ratio(runs, jobs), PayRatio: ratio(valid, value), JobsPerSegment: ratio(jobs, segments), PricePerSegment: ratio(value, segments),
		Declined: ratio(declined, jobs), Cancelled: ratio(cancelled, jobs), Refereed: ratio(refereed, jobs),
		SourceCopies: ratio(copies, segments), StallHoldMs: holds.quantiles(), StalledJobs: holds.count(),
		DispatchMs: dispatch.quantiles(), ListingMs: listing.quantiles(),
	}
}

func (s *slot) lastReply(by record.Time) record.Time {
	last := s.segment.Due
	for _, t := range s.tasks {
		if t.replied <= by {
			last = max(last, t.replied)
		}
	}
	return last
}

// listedValue prices each listed rendition by the first valid ticket for it that was answered rightly, with those bytes.
// So a wrong output, or one that nobody was paid for, has no value.
func (s *slot) listedValue() (value ticket.Amount) {
	for r, seen := range s.seen {
		i := slices.IndexFunc(s.tasks, func(t task) bool {
			return int(t.rendition) == r && t.output == seen.hash && t.quality == record.Right && t.stands()
		})
		if seen.listed() && i >= 0 {
			value += s.tasks[i].slice.Size
		}
	}
	return value
}

// stallHolds measures, for each job of a paused worker, the time until another worker had it. That runs
// from the pause, or from the segment's header if that was later. A job that already had another copy is left out.
func (f *facts) stallHolds(scope scenario.Scope) histogram {
	// A paused worker reads what it was sent just after it wakes, and its cancel with it. A task without one is new work.
	const waking = 200 * time.Millisecond
	pauses, holds := map[string][]*record.Fault{}, histogram{}
	for _, fault := range f.faults {
		if fault.Do == string(scenario.Pause) {
			pauses[fault.Node] = append(pauses[fault.Node], fault)
		}
	}
	for s := range f.worked(scope) {
		if s.segment == nil {
			continue
		}
		for i, t := range s.tasks {
			for _, p := range pauses[f.run.Workers[t.worker].Name] {
				held := t.at < p.Began+time.Millisecond && min(t.replied, t.cancelled) > p.Ended-waking && s.segment.Answered > p.Began
				sent := t.at > p.Ended-waking && t.cancelled < p.Ended+waking && s.segment.Began < p.Ended-waking && s.segment.Answered > p.Began
				if hold, ok := s.handover(i, max(p.Began, s.segment.Began)); (held || sent) && ok {
					holds.add(min(hold, p.Ended-max(p.Began, s.segment.Began)))
				}
			}
		}
	}
	return holds
}

// handover returns how long after from another worker took a task's job, and false if one had it by then.
func (s *slot) handover(i int, from record.Time) (time.Duration, bool) {
	for j, t := range s.tasks {
		if j != i && t.rendition == s.tasks[i].rendition && !t.declined() {
			return t.at - from, t.at > from
		}
	}
	return record.Never, true
}
