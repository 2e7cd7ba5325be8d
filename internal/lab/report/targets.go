package report

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/audit"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// A Verdict holds one field against its target. A null misses any target.
type Verdict struct {
	Field  string `json:"field"`
	Value  Number `json:"value"`
	Target string `json:"target"`
	Met    bool   `json:"met"`
}

// CheckTargets reports a target that names no number of a report, before a run is spent on it.
func CheckTargets(s *scenario.Scenario) error {
	blank := Report{Cheats: Cheats{Strategies: map[string]*CheatFigures{}}}
	for name := range s.Workers {
		blank.Cheats.Strategies[name] = new(CheatFigures)
	}
	blank.Refunds.Accounts = map[string]*RefundFigures{}
	for name := range s.Accounts {
		blank.Refunds.Accounts[name] = new(RefundFigures)
	}
	blank.Video = blankVideo(s)
	blank.targets, blank.Scopes = s.Targets, map[string]*ScopeFigures{}
	for key := range newScopeTallies(s) {
		blank.Scopes[key] = new(ScopeFigures)
	}
	return blank.conclude(audit.Blank())
}

func (r *Report) judge(targets map[string]scenario.Target) ([]Verdict, error) {
	whole, err := fieldsOf(r)
	if err != nil {
		return nil, err
	}
	verdicts := []Verdict{}
	for _, key := range slices.Sorted(maps.Keys(targets)) {
		t := targets[key]
		field, fields, owner := cmp.Or(t.Field, key), any(whole), "the report"
		scope := r.Scopes[key]
		if scope != nil {
			fields, owner = whole["scopes"].(map[string]any)[key], "a stretch of time or a group of channels"
		}
		value, ok := lookUp(fields, field)
		if !ok {
			return nil, fmt.Errorf("targets: %s has no number %q", owner, field)
		}
		if scope != nil && scope.Segments == 0 {
			value = unknown
		}
		v := Verdict{Field: key, Value: value, Met: value.finite(), Target: t.Field}
		bound := func(sign string, limit *float64, holds func(float64) bool) {
			if limit != nil {
				v.Target, v.Met = strings.TrimSpace(fmt.Sprint(v.Target, " ", sign, " ", *limit)), v.Met && holds(*limit)
			}
		}
		bound("at least", t.Min, func(limit float64) bool { return float64(value) >= limit })
		bound("at most", t.Max, func(limit float64) bool { return float64(value) <= limit })
		bound("below", t.Below, func(limit float64) bool { return float64(value) < limit })
		v.Target = strings.TrimSpace(fmt.Sprint(v.Target, " ", t.Scope))
		verdicts = append(verdicts, v)
	}
	return verdicts, nil
}

func fieldsOf(r *Report) (fields map[string]any, err error) {
	text, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text, &fields)
	return fields, err
}

func lookUp(value any, path string) (Number, bool) {
	for key := range strings.SplitSeq(path, ".") {
		object, _ := value.(map[string]any)
		var ok bool
		if value, ok = object[key]; !ok {
			return unknown, false
		}
	}
	if number, ok := value.(float64); ok {
		return Number(number), true
	}
	return unknown, value == nil
}

// Missed counts the targets that were.
func (r *Report) Missed() (n int) {
	for _, v := range r.Targets {
		if !v.Met {
			n++
		}
	}
	return n
}

func (q Quantiles) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", q.P50, q.P99, q.P999, q.Max)
}

// Timeline writes a line for each window.
func (r *Report) Timeline(w io.Writer) {
	fmt.Fprintln(w, "from s  offered refused    gaps  unseen trimmed   p50 ms   p99 ms | cores: gateways ledger workers audience")
	for _, x := range r.Windows {
		fmt.Fprintf(w, "%6v %8d %7d %7d %7d %7d %8v %8v | %15.2f %6.2f %7.2f %8.2f\n", x.FromS, x.Segments, x.Refused, x.Gaps, x.Unseen, x.Incomplete-x.Refused-x.Lost,
			x.WaitMs.P50, x.WaitMs.P99, x.Cores[scenario.RoleGateway], x.Cores[scenario.RoleLedger]+x.Cores[scenario.RoleCell], x.Cores["worker"], x.Cores["audience"])
	}
}

// Summarize writes the main figures.
func (r *Report) Summarize(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-9s "+format+"\n", append([]any{label}, args...)...)
	}
	line("scenario", "%s, seed %d", r.Scenario, r.Seed)
	line("segments", "%d, of which %d incomplete (%d gaps, %d listed but unseen, %d refused); %.0f jobs/s", r.Segments, r.Incomplete, r.Gaps, r.Unseen, r.Refused, r.JobsPerS)
	line("wait ms", "%v", r.WaitMs)
	line("late", "%d waited over %v, %d of them from %v after the first fault", r.Late, lateWait, r.LateAfterReaction, reactionTime)
	r.StagesMs.summarize(line)
	r.ByGateway.summarize(line)
	r.summarizeAudience(line)
	line("floor ms", "%v", r.FloorMs)
	line("path ms", "to dispatch p50 %v, p99 %v; to listing p50 %v, p99 %v; lab late p99 %v",
		r.DispatchMs.P50, r.DispatchMs.P99, r.ListingMs.P50, r.ListingMs.P99, r.LabLateMs.P99)
	line("work", "ratio %v, pay ratio %v; %.3f declined, %.3f cancelled; a source was sent %.2f times",
		r.WorkRatio, r.PayRatio, r.Declined, r.Cancelled, r.SourceCopies)
	if f := r.Refunds; f.Paid > f.Charged {
		line("refunds", "of %v paid, %v repaid, %v owed (%v unapproved) and %v pending", f.Paid, f.Repaid, f.Owed, f.Unapproved, f.Pending)
	}
	line("gateways", "%.2f cores, %v MB at most, %.0f channels a core", r.GatewayCores, r.GatewayPeakRSSMB, r.ChannelsPerGatewayCore)
	line("others", "ledger %.2f cores, workers %.2f, audience %.2f; %d of %d viewer requests failed",
		r.LedgerCores, r.WorkerCores, r.AudienceCores, r.ViewerFailures, r.ViewerRequests)
	line("ledger", "%.1f calls a second from each gateway, %.0f lists of disputes a second, %.1f calls to convict each cheat, %.1f MB of evidence",
		r.Ledger.CallsPerGatewayS, r.Ledger.ListsPerS, r.Ledger.ConvictCallsPerCheat, r.Ledger.EvidenceMB)
	if p := r.Packets; p.Shaped > 0 {
		line("packets", "%d shaped, %d dropped by links, %d held too long by the lab", p.Shaped, p.Dropped, p.Late)
		if p.Late > p.Shaped/20 {
			line("UNSOUND", "the lab delayed packets more than the scenario says, which the audit does not allow for; give it more cores")
		}
	}
	line("host", "%.1f%% of the cores' time was stolen; %d stalls, the longest %v ms", 100*r.Host.StolenShare, r.Host.Stalls, r.Host.LongestStallMs)
	r.Machines.summarize(line)
	r.Video.summarize(line)
	if c := r.Cheats; c.Total+c.HonestConvicted > 0 {
		line("cheats", "%d of %d caught, %d honest convicted, %d bad published, bans in %v ms, best net gain %v (%v of those that sign)",
			c.Caught, c.Total, c.HonestConvicted, c.BadPublished, c.MaxBanMs, c.NetGain, c.SignersNetGain)
		if c.WorstCheat != "" {
			line("worst", "%s published %v bad outputs; the best net gain of one key that signs was %v", c.WorstCheat, c.MaxBadPublished, c.MaxSignerNetGain)
		}
	}
	if s := r.Suspensions; s.Calls > 0 {
		line("suspended", "%d channels, the slowest in %v ms", s.Calls, s.MaxMs)
	}
	if s := r.Cheats.Sample; s.Guessed > 0 {
		line("sample", "%d of %d jobs that looked unchecked were checked (%v to %v)", s.Checked, s.Guessed, s.Low, s.High)
	}
	for _, v := range r.Targets {
		line(map[bool]string{true: "met", false: "MISSED"}[v.Met], "%s = %v (%s)", v.Field, v.Value, v.Target)
	}
	if len(r.Crashes) > 0 {
		line("CRASHED", "%s", strings.Join(r.Crashes[:min(10, len(r.Crashes))], ", "))
	}
	(&audit.Result{Violations: r.Violations, Unsound: r.Unsound, Rules: r.Audit, Allowances: r.Allowances}).Summarize(w, false)
}
