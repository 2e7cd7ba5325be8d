package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/lab"
	"github.com/tombola-live/tombola/internal/lab/report"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// stopGrace is how long a run that is told to stop may take to clean up.
const stopGrace = 10 * time.Second

type sweepCommand struct {
	scenarioFlags
	Tombola string `type:"existingfile" placeholder:"FILE" help:"The tombola program. By default, the one beside this program."`
	Knee    int    `placeholder:"LOAD" help:"Take this for the knee, and skip the search."`
	Report  string `type:"path" placeholder:"FILE" help:"Write the points here, as JSON."`
	Plot    string `type:"path" placeholder:"FILE" help:"Draw goodput against load here, as SVG."`
	Dir     string `type:"path" help:"Keep each point's report, output and run in this new folder."`
}

// A sweeper makes each point a process of its own, so that none inherits the memory, cores or namespace of another.
type sweeper struct {
	sweepCommand
	plan   *scenario.Plan
	dir    string
	result report.Sweep
}

func (c sweepCommand) Run(ctx context.Context) error {
	_, plan, err := c.resolve()
	if err != nil {
		return err
	}
	if err := plan.Sweep.Check(); err != nil {
		return fmt.Errorf("scenario %s: %w", plan.Name, err)
	}
	if c.Knee < 0 {
		return errors.New("--knee must be above 0")
	}
	s := &sweeper{sweepCommand: c, plan: plan, dir: c.Dir, result: report.Sweep{Version: 1, Scenario: plan.Name, Key: plan.Sweep.Key, Knee: c.Knee}}
	if _, _, err := s.at(plan.Sweep.From).resolve(); err != nil {
		return fmt.Errorf("sweep.key: %w", err)
	}
	if c.Dir == "" {
		s.dir, err = os.MkdirTemp("", "tombola-sweep-")
		defer os.RemoveAll(s.dir)
	} else {
		err = os.Mkdir(c.Dir, 0o755)
	}
	if err != nil {
		return err
	}
	if err := s.save(); err != nil {
		return err
	}
	err = s.sweep(ctx)
	s.result.Summarize(os.Stdout)
	if err == nil && slices.ContainsFunc(s.result.Points, func(p report.Point) bool { return p.Trouble() != "" }) {
		err = errors.New("at some loads a promise was broken, a node ended by itself, or the lab fell behind or left no report")
	}
	return err
}

func (s *sweeper) sweep(ctx context.Context) (err error) {
	whole := func(load int) (bool, error) { return s.point(ctx, load) }
	if s.Knee == 0 {
		if s.result.Knee, err = lab.FindKnee(s.plan.Sweep, whole); err != nil {
			return err
		}
	}
	for _, factor := range append([]float64{1}, s.plan.Sweep.Over...) {
		if _, err := whole(lab.Scale(s.result.Knee, factor)); err != nil {
			return err
		}
	}
	return s.save()
}

func (s *sweeper) at(load int) scenarioFlags {
	return scenarioFlags{s.Scenario, append(slices.Clone(s.Set), fmt.Sprint(s.plan.Sweep.Key, "=", load))}
}

// point runs the scenario at one load, unless that has been done, and reports whether it was listed whole.
func (s *sweeper) point(ctx context.Context, load int) (bool, error) {
	if i := slices.IndexFunc(s.result.Points, func(p report.Point) bool { return p.Load == load }); i >= 0 {
		return s.result.Points[i].Whole, nil
	}
	began := time.Now()
	r, err := s.play(ctx, load)
	var p report.Point
	switch {
	case err == nil:
		p = r.Point(s.plan.DurationS, s.plan.Sweep.IncompleteShare)
	case ctx.Err() != nil:
		return false, ctx.Err()
	case len(s.result.Points) == 0 && !errors.Is(err, context.DeadlineExceeded):
		return false, err // The cause is more likely the scenario or the machine than the load.
	default:
		p = report.FailedPoint(err)
	}
	p.Load, p.TookS = load, report.Number(time.Since(began).Round(time.Second).Seconds())
	slog.Info("point", "load", load, "whole", p.Whole, "offered_per_s", p.OfferedPerS, "goodput_per_s", p.GoodputPerS, "trouble", p.Trouble(), "took_s", p.TookS)
	s.result.Points = append(s.result.Points, p)
	return p.Whole, s.save()
}

func (s *sweeper) play(ctx context.Context, load int) (*report.Report, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(s.dir, strconv.Itoa(load))
	if s.Dir == "" {
		defer os.RemoveAll(dir)
	}
	args := []string{"run", s.Scenario, "--dir", dir, "--report", dir + ".json"}
	if s.Tombola != "" {
		args = append(args, "--tombola", s.Tombola)
	}
	for _, set := range s.at(load).Set {
		args = append(args, "--set", set)
	}
	limit := s.plan.Warmup + s.plan.Duration + scenario.Seconds(s.plan.SettleS+s.plan.Sweep.GraceS)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, stopGrace
	// A run that breaks a promise fails, but has written its report.
	output, failure := cmd.CombinedOutput()
	if err := os.WriteFile(dir+".log", output, 0o644); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(dir + ".json")
	switch {
	case err == nil:
		r := new(report.Report)
		return r, json.Unmarshal(text, r)
	case ctx.Err() != nil:
		return nil, fmt.Errorf("the run was stopped after %s, which includes sweep.grace_s: %w", limit, ctx.Err())
	}
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	return nil, fmt.Errorf("the run at %d failed: %w: %s", load, failure, strings.Join(lines[max(0, len(lines)-3):], "\n"))
}

// save is called after every point, so that an interrupted sweep leaves what it has.
func (s *sweeper) save() error {
	s.result.Update()
	return reportFlags{Report: s.Report, Plot: s.Plot}.write(&s.result)
}
