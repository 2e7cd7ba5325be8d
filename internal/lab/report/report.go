// Package report turns a run's record into figures, and holds them against the scenario's targets.
package report

import (
	"time"

	"github.com/tombola-live/tombola/internal/lab/audit"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// A Report leaves out the warm-up. docs/internals/lab.md defines the main fields.
type Report struct {
	Version  int    `json:"version"`
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	// Sample is above 1 if all that needs workers' records comes from one channel in so many.
	Sample uint32 `json:"sample"`

	Counts
	JobsPerS      Number         `json:"jobs_per_s"`
	WaitMs        Quantiles      `json:"wait_ms"`
	FloorMs       Quantiles      `json:"floor_ms"`
	WaitOverFloor Quantiles      `json:"wait_over_floor"`
	StagesMs      Stages         `json:"stages_ms"`
	LabLateMs     Quantiles      `json:"lab_late_ms"`
	Packets       record.Packets `json:"packets"`
	Host          Host           `json:"host"`
	Machines      Machines       `json:"machines"`
	ByGateway     ByGateway      `json:"by_gateway"`

	Audience
	Work
	Cheats      Cheats      `json:"cheats"`
	Suspensions Suspensions `json:"suspensions"`
	Funds       Funds       `json:"funds"`
	Refunds     Refunds     `json:"refunds"`
	Overload    Overload    `json:"overload"`
	Video       *Video      `json:"video,omitempty"`
	Ledger      LedgerWork  `json:"ledger"`
	Costs

	ViewerRequests int                        `json:"viewer_requests"`
	ViewerFailures int                        `json:"viewer_failures"`
	Errors         map[string]int             `json:"errors"`
	Crashes        []string                   `json:"crashes"`
	Violations     []audit.Violation          `json:"violations"`
	Unsound        []string                   `json:"unsound"`
	Audit          []audit.Tally              `json:"audit"`
	Allowances     map[string]audit.Allowance `json:"allowances"`
	// Excused adds up the allowances' cases, by promise.
	Excused map[string]int64 `json:"excused"`
	Targets []Verdict        `json:"targets"`
	// Scopes has, by the key of each target that covers only some segments, the figures of those.
	Scopes  map[string]*ScopeFigures `json:"scopes"`
	Windows []Window                 `json:"windows"`
	Slowest []Story                  `json:"slowest"`

	tally   *tally
	faults  []*record.Fault
	targets map[string]scenario.Target
}

// A Window holds the segments that were due in one stretch of the run.
type Window struct {
	FromS Number `json:"from_s"`
	Counts
	WaitMs Quantiles `json:"wait_ms"`
	// Cores is by role.
	Cores map[string]Number `json:"cores"`
}

// Build reads the record in dir, and audits it.
func Build(dir string) (*Report, error) {
	r, err := figures(dir)
	if err != nil {
		return nil, err
	}
	verdict, err := audit.Run(dir)
	if err != nil {
		return nil, err
	}
	return r, r.conclude(verdict)
}

// conclude adds an audit's verdict, and then holds the whole report against its targets.
func (r *Report) conclude(verdict *audit.Result) (err error) {
	r.Violations, r.Audit, r.Allowances, r.Excused = verdict.Violations, verdict.Rules, verdict.Allowances, map[string]int64{}
	r.Unsound = verdict.Unsound
	for _, t := range verdict.Promises() {
		r.Excused[t.Promise] = t.Excused
	}
	r.Targets, err = r.judge(r.targets)
	return err
}

func figures(dir string) (*Report, error) {
	f, err := gather(dir)
	if err != nil {
		return nil, err
	}
	t, err := loadTallies(dir, f)
	if err != nil {
		return nil, err
	}
	r := &Report{
		Version: 1, Scenario: f.plan.Name, Seed: f.plan.Seed, Sample: max(1, f.run.Sample), tally: t, faults: f.faults,
		WaitMs: t.Wait.quantiles(), FloorMs: t.Floor.quantiles(), LabLateMs: t.Late.quantiles(), Packets: f.run.Packets, Host: f.host.figures(),
		Work: f.work(scenario.Scope{}), Cheats: f.cheats(), Funds: f.funds(), Refunds: f.refunds(), Overload: overload(f.plan, t), Slowest: f.slowest(),
		ViewerRequests: t.Asked, ViewerFailures: t.Failed, Errors: t.Errors, Crashes: []string{},
	}
	r.Video, r.Scopes, r.StagesMs = f.video(), f.scopes(t), f.stages()
	r.Audience, r.Ledger = t.Audience.figures(), f.ledgerWork(r.Cheats.Caught)
	r.Suspensions, r.Machines, r.ByGateway = f.suspensionFigures(), f.machineFigures(), t.byGateway()
	r.WaitOverFloor = r.WaitMs.over(r.FloorMs)
	cores := f.coresByWindow(len(t.Windows))
	for i, w := range t.Windows {
		r.add(w.Counts)
		r.Windows = append(r.Windows, Window{Number(float64(i) * f.plan.WindowS), w.Counts, w.Wait.quantiles(), cores[i]})
	}
	listed := 0
	for _, s := range t.Seconds {
		listed += s.Listed
	}
	r.JobsPerS = ratio(listed, f.plan.DurationS)
	r.Costs = f.costs(r.Segments-r.Incomplete, listed)
	for _, fault := range f.faults {
		if fault.Do == record.Crash {
			r.Crashes = append(r.Crashes, fault.Node+" by "+fault.Began.Round(time.Second).String())
		}
	}
	r.targets = f.plan.Targets
	return r, r.conclude(audit.Blank())
}
