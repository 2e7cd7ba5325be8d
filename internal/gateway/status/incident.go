package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
)

const (
	// A segment is slow once its lateness and its wait add up to this, which is over half of what a player has in hand.
	slow = time.Second
	// A worker can still answer for a segment that is decided, so it must not learn within secretFor that nobody checked it.
	secretFor = time.Minute
)

// steps are the parts of a wait, in order. Each has the words for when it took longest, but for the workers' two.
var steps = [...]struct{ name, blame string }{
	{"lease", "the ledger took %s to give it funds and its position"},
	{name: "rescue"},
	{name: "compute"},
	{"lodge", "the ledger's money group took %s to record its tickets"},
	{"copy", "its copy to a second gateway took %s"},
	{"commit", "the ledger's playlist group took %s to list it"},
}

const rescue, compute = 1, 2

func isCheck(a scheduler.Trace) bool {
	return !slices.Contains([]string{"first", "retry", "hedge"}, a.Purpose)
}

// stages add up to the wait. The one in which a segment ran out of time has all that is left.
func (s *segment) stages() (stages [len(steps)]time.Duration) {
	began := s.Made // With no run at all, it waited for a worker throughout.
	var last *scheduler.Trace
	for i, a := range s.Attempts {
		if !isCheck(a) && (last == nil || a.Outcome == "delivered" && (last.Outcome != "delivered" || a.Ended.After(last.Ended))) {
			last, began = &s.Attempts[i], a.Started
		}
	}
	at := s.ingested
	for i, end := range [...]time.Time{s.Cleared(), began, s.Made, s.Registered, s.Copied, s.Decided} {
		if end.IsZero() {
			end = s.Decided
		}
		stages[i] = max(end.Sub(at), 0)
		at = at.Add(stages[i])
	}
	return stages
}

func (s *segment) outcome() string {
	switch {
	case s.Result.Gap:
		return "gap"
	case s.Result.Partial:
		return "partial"
	}
	return "listed"
}

func (s *segment) describe(now time.Time, ingestNaps []nap) vitals.Incident {
	ms := func(t time.Time) int64 { return t.Sub(s.ingested).Milliseconds() }
	stages, attempts := s.stages(), s.Attempts
	if now.Sub(s.Decided) < secretFor {
		attempts = slices.DeleteFunc(slices.Clone(attempts), isCheck)
	}
	i := vitals.Incident{
		Time: s.ingested.UTC().Truncate(time.Millisecond), Position: uint64(s.position), Outcome: s.outcome(),
		Cause: s.cause(stages, attempts, s.ingestPause(ingestNaps)), LateMs: s.late.Milliseconds(), WaitMs: ms(s.Decided),
		Stages: vitals.Stages{
			Lease: stages[0].Milliseconds(), Rescue: stages[rescue].Milliseconds(), Compute: stages[compute].Milliseconds(),
			Lodge: stages[3].Milliseconds(), Copy: stages[4].Milliseconds(), Commit: stages[5].Milliseconds(),
		},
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

// ingestPause sums up the naps that held the segment back, or left a backlog before it.
func (s *segment) ingestPause(naps []nap) (sum nap) {
	for _, n := range naps {
		if n.from.Before(s.Decided) && n.to.Add(aftermath).After(s.ingested.Add(-s.late-s.duration)) {
			sum.ingest, sum.slept = n.ingest, sum.slept+n.slept
		}
	}
	return sum
}

// cause names whatever took the most time. It names no worker, since a channel's owner may read it.
func (s *segment) cause(stages [len(steps)]time.Duration, attempts []scheduler.Trace, ingestPause nap) string {
	wait, longest := s.wait(), slices.Max(stages[:])
	took := func(d time.Duration) string { return fmt.Sprintf("%.1f s", d.Seconds()) }
	var cause string
	switch stage := slices.Index(stages[:], longest); {
	case s.late+wait < slow && s.Result.Cause != "":
		return s.Result.Cause
	case s.late+wait < slow:
		return "its ladder was trimmed, because workers, the link or memory were short"
	case s.paused >= (s.late+wait)/2:
		cause = nap{slept: s.paused}.String()
	case ingestPause.slept >= (s.late+wait)/2:
		return ingestPause.String() // The result names the step at which its time ran out, which is not at fault.
	case s.late > longest:
		cause = "its last byte reached the gateway " + took(s.late) + " late; check the encoder and its uplink"
	case steps[stage].blame != "":
		cause = fmt.Sprintf(steps[stage].blame, took(longest))
	default:
		cause = s.workersCause(attempts, stage) + " " + took(stages[rescue]+stages[compute])
	}
	if s.Result.Cause != "" {
		return s.Result.Cause + ": " + cause
	}
	return cause
}

var mishaps = map[string]string{
	"stalled": "a worker stopped answering", "link lost": "a worker's link broke", "failed": "a worker failed on it",
	"declined": "a worker declined it", "convicted": "its worker was convicted",
}

// workersCause returns words that a duration completes.
func (s *segment) workersCause(attempts []scheduler.Trace, stage int) string {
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
	case s.Leased.After(s.ingested):
		return "its work began only once it was whole, as after a takeover or an upload, and took"
	}
	return "after its last byte, its workers took"
}
