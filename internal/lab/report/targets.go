package report

import (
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
	blank.Video = blankVideo(s)
	blank.targets = s.Targets
	return blank.conclude(audit.Blank())
}

func (r *Report) judge(targets map[string]scenario.Target) ([]Verdict, error) {
	var fields any
	text, err := json.Marshal(r)
	if err == nil {
		err = json.Unmarshal(text, &fields)
	}
	if err != nil {
		return nil, err
	}
	verdicts := []Verdict{}
	for _, field := range slices.Sorted(maps.Keys(targets)) {
		value, ok := lookUp(fields, field)
		if !ok {
			return nil, fmt.Errorf("targets: the report has no number %q", field)
		}
		v, t := Verdict{Field: field, Value: value, Met: value.finite()}, targets[field]
		bound := func(sign string, limit *float64, holds func(float64) bool) {
			if limit != nil {
				v.Target, v.Met = strings.TrimSpace(fmt.Sprint(v.Target, " ", sign, " ", *limit)), v.Met && holds(*limit)
			}
		}
		bound("at least", t.Min, func(limit float64) bool { return float64(value) >= limit })
		bound("at most", t.Max, func(limit float64) bool { return float64(value) <= limit })
		bound("below", t.Below, func(limit float64) bool { return float64(value) < limit })
		verdicts = append(verdicts, v)
	}
	return verdicts, nil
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

// Summarize writes the main figures.
func (r *Report) Summarize(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "%-9s "+format+"\n", append([]any{label}, args...)...)
	}
	line("scenario", "%s, seed %d", r.Scenario, r.Seed)
	line("segments", "%d, of which %d incomplete (%d gaps, %d refused); %.0f jobs/s", r.Segments, r.Incomplete, r.Gaps, r.Refused, r.JobsPerS)
	line("wait ms", "%v", r.WaitMs)
	line("floor ms", "%v", r.FloorMs)
	line("path ms", "to dispatch p50 %v, p99 %v; to listing p50 %v, p99 %v; lab late p99 %v",
		r.DispatchMs.P50, r.DispatchMs.P99, r.ListingMs.P50, r.ListingMs.P99, r.LabLateMs.P99)
	line("work", "ratio %v, pay ratio %v; %.3f declined, %.3f cancelled", r.WorkRatio, r.PayRatio, r.Declined, r.Cancelled)
	line("gateways", "%.2f cores, %v MB at most, %.0f channels a core", r.GatewayCores, r.GatewayPeakRSSMB, r.ChannelsPerGatewayCore)
	line("others", "ledger %.2f cores, workers %.2f, audience %.2f; %d of %d viewer requests failed",
		r.LedgerCores, r.WorkerCores, r.AudienceCores, r.ViewerFailures, r.ViewerRequests)
	if p := r.Packets; p.Shaped > 0 {
		line("packets", "%d shaped, %d dropped by full links, %d held too long by the lab", p.Shaped, p.Dropped, p.Late)
	}
	r.Video.summarize(line)
	if c := r.Cheats; c.Total+c.HonestConvicted > 0 {
		line("cheats", "%d of %d caught, %d honest convicted, %d bad published, bans in %v ms, best net gain %v (%v of those that sign)",
			c.Caught, c.Total, c.HonestConvicted, c.BadPublished, c.MaxBanMs, c.NetGain, c.SignersNetGain)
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
	(&audit.Result{Violations: r.Violations, Rules: r.Audit, Allowances: r.Allowances}).Summarize(w, false)
}
