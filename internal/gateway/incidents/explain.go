package incidents

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
)

const (
	lease = iota
	rescue
	compute
	lodge
	copying
	commit
)

var stageNames = [...]string{lease: "lease", rescue: "rescue", compute: "compute", lodge: "lodge", copying: "copy", commit: "commit"}

func isCheck(a scheduler.Trace) bool {
	return !slices.Contains([]string{"first", "retry", "hedge"}, a.Purpose)
}

// stages add up to the wait. The one in which a segment ran out of time has all that is left.
func (s *Segment) stages() (stages [len(stageNames)]time.Duration) {
	began := s.Made // With no run at all, it waited for a worker throughout.
	if i := slices.IndexFunc(s.Attempts, func(a scheduler.Trace) bool { return !isCheck(a) }); i >= 0 {
		last := s.Attempts[i]
		for _, a := range s.Attempts[i:] {
			if !isCheck(a) && a.Outcome == "delivered" && (last.Outcome != "delivered" || a.Ended.After(last.Ended)) {
				last = a
			}
		}
		began = last.Started
	}
	at := s.Ingested
	for i, end := range [...]time.Time{s.Leased, began, s.Made, s.Lodged, s.Copied, s.Decided} {
		if end.IsZero() {
			end = s.Decided
		}
		stages[i] = max(end.Sub(at), 0)
		at = at.Add(stages[i])
	}
	return stages
}

func (r *record) describe(now time.Time) vitals.Incident {
	ms := func(t time.Time) int64 { return t.Sub(r.Ingested).Milliseconds() }
	stages, attempts := r.stages(), r.Attempts
	if now.Sub(r.Decided) < secretFor {
		attempts = slices.DeleteFunc(slices.Clone(attempts), isCheck)
	}
	i := vitals.Incident{
		Time: r.Ingested.UTC().Truncate(time.Millisecond), Position: uint64(r.Position), Outcome: "listed",
		Cause: r.cause(stages, attempts), LateMs: r.late.Milliseconds(), WaitMs: ms(r.Decided),
		Stages: vitals.Stages{
			Lease: stages[lease].Milliseconds(), Rescue: stages[rescue].Milliseconds(), Compute: stages[compute].Milliseconds(),
			Lodge: stages[lodge].Milliseconds(), Copy: stages[copying].Milliseconds(), Commit: stages[commit].Milliseconds(),
		},
	}
	if r.Gap {
		i.Outcome = "gap"
	} else if r.Partial {
		i.Outcome = "partial"
	}
	for _, a := range attempts {
		run := vitals.Run{Worker: a.Worker, Operator: a.Operator, Purpose: a.Purpose, Outcome: a.Outcome, StartMs: ms(a.Started)}
		if !a.Ended.IsZero() {
			run.EndMs = new(ms(a.Ended))
		}
		i.Runs = append(i.Runs, run)
	}
	return i
}

// cause names whatever took the most time. It names no worker, since a channel's owner may read it.
func (r *record) cause(stages [len(stageNames)]time.Duration, attempts []scheduler.Trace) string {
	wait, longest := r.Decided.Sub(r.Ingested), slices.Max(stages[:])
	took := func(d time.Duration) string { return fmt.Sprintf("%.1f s", d.Seconds()) }
	var cause string
	switch stage := slices.Index(stages[:], longest); {
	case r.late+wait < slow && r.Cause != "":
		return r.Cause
	case r.late+wait < slow:
		return "its ladder was trimmed, because workers, the link or memory were short"
	case r.paused >= (r.late+wait)/2:
		cause = "the gateway was paused, or had no CPU, for " + took(r.paused)
	case r.late > longest:
		cause = "its last byte reached the gateway " + took(r.late) + " late; check the encoder and its uplink"
	case stage == lease:
		cause = "the ledger took " + took(longest) + " to give it funds and its position"
	case stage == lodge:
		cause = "the ledger's money group took " + took(longest) + " to record its tickets"
	case stage == copying:
		cause = "its copy to a second gateway took " + took(longest)
	case stage == commit:
		cause = "the ledger's playlist group took " + took(longest) + " to list it"
	default:
		cause = r.workersCause(attempts, stage) + " " + took(stages[rescue]+stages[compute])
	}
	if r.Cause != "" {
		return r.Cause + ": " + cause
	}
	return cause
}

var mishaps = map[string]string{
	"stalled": "a worker stopped answering", "link lost": "a worker's link broke", "failed": "a worker failed on it",
	"declined": "a worker declined it", "convicted": "its worker was convicted",
}

// workersCause returns words that a duration completes.
func (r *record) workersCause(attempts []scheduler.Trace, stage int) string {
	for _, a := range attempts {
		if mishap := mishaps[a.Outcome]; mishap != "" {
			return mishap + ", and transcoding took"
		}
	}
	switch {
	case slices.ContainsFunc(attempts, func(a scheduler.Trace) bool { return a.Purpose == "dispute" }):
		return "two workers' outputs differed, and a referee's verdict took"
	case slices.ContainsFunc(attempts, func(a scheduler.Trace) bool { return a.Purpose == "hedge" }):
		return "a worker fell behind, and with a second one's help transcoding took"
	case stage == rescue:
		return "no worker had room at first, and transcoding took"
	case r.Leased.After(r.Ingested):
		return "its work began only once it was whole, as after a takeover or an upload, and took"
	}
	return "after its last byte, its workers took"
}
