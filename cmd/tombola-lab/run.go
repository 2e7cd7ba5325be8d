package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tombola-live/tombola/internal/lab"
	"github.com/tombola-live/tombola/internal/lab/network"
	"github.com/tombola-live/tombola/internal/lab/report"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

type scenarioFlags struct {
	Scenario string   `arg:"" help:"The scenario's file."`
	Set      []string `sep:"none" placeholder:"KEY=VALUE" help:"Override a key of the scenario, such as channels.main.count=600."`
}

func (f scenarioFlags) resolve() ([]byte, *scenario.Plan, error) {
	resolved, err := scenario.Resolve(f.Scenario, f.Set)
	if err != nil {
		return nil, nil, err
	}
	plan, err := scenario.PlanOf(resolved)
	if err != nil {
		return nil, nil, err
	}
	return resolved, plan, report.CheckTargets(plan.Scenario)
}

type hostFlags struct {
	Tombola  string `type:"path" placeholder:"FILE" help:"The tombola program. By default, the one beside this program."`
	Next     string `type:"existingdir" placeholder:"DIR" help:"Both programs of the next release, for a scenario that upgrades."`
	Profiles string `type:"path" placeholder:"DIR" help:"Save CPU and heap profiles and metrics of a gateway, the ledger nodes and a worker."`
}

func (f hostFlags) open(dir string) (*lab.Host, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	binary := cmp.Or(f.Tombola, filepath.Join(filepath.Dir(self), "tombola"))
	if _, err := os.Stat(binary); err != nil {
		return nil, fmt.Errorf("no tombola program: %w; build it beside this one, or name it with --tombola", err)
	}
	setup, err := lab.Open(dir, binary)
	return &lab.Host{Setup: setup, Self: self, Next: f.Next, Profiles: f.Profiles}, err
}

type runCommand struct {
	scenarioFlags
	hostFlags
	reportFlags
	Dir string `type:"path" help:"Keep the run's record, logs and disks in this new folder. By default they are kept only after a failure."`
}

func (c runCommand) Run(ctx context.Context) error {
	resolved, plan, err := c.resolve()
	if err != nil {
		return err
	}
	if plan.Has(scenario.Upgrade) && c.Next == "" {
		return errors.New("this scenario upgrades nodes; name the folder of the next release's programs with --next")
	}
	if !network.Isolated() && lab.WantsNamespace(ctx, plan) {
		return network.Isolate(ctx)
	}
	if plan.RealVideo() && plan.Video.Load > 0 {
		counts, err := lab.FitLoad(ctx, plan)
		if err != nil {
			return err
		}
		for group, count := range counts {
			c.Set = append(c.Set, fmt.Sprint("channels.", group, ".count=", count))
		}
		if resolved, plan, err = c.resolve(); err != nil {
			return err
		}
	}
	dir := c.Dir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "tombola-lab-"); err != nil {
			return err
		}
	}
	if err = c.play(ctx, dir, resolved, plan); err == nil || errors.Is(err, lab.ErrFault) {
		err = cmp.Or(err, c.report(dir))
	}
	if c.Dir == "" && (err == nil || errors.Is(err, errMissed) || ctx.Err() != nil) {
		return errors.Join(err, os.RemoveAll(dir))
	}
	if err != nil {
		return fmt.Errorf("%w\nThe run is in %s", err, dir)
	}
	return nil
}

func (c runCommand) play(ctx context.Context, dir string, resolved []byte, plan *scenario.Plan) error {
	if err := lab.Prepare(dir, resolved, nil); err != nil {
		return err
	}
	host, err := c.open(dir)
	if err != nil {
		return err
	}
	if err := lab.BuildFaults(ctx, plan, filepath.Dir(c.Scenario), host.Dir); err != nil {
		return err
	}
	return host.Run(ctx)
}
