package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/report"
)

type prepareCommand struct {
	scenarioFlags
	Dir   string   `required:"" type:"path" help:"The new folder. It holds secret keys, and each host needs a copy."`
	Hosts []string `required:"" help:"The names by which the hosts reach each other."`
}

func (c prepareCommand) Run(ctx context.Context) error {
	if len(slices.Compact(slices.Sorted(slices.Values(c.Hosts)))) != len(c.Hosts) {
		return fmt.Errorf("--hosts names a host twice: %v", c.Hosts)
	}
	resolved, plan, err := c.resolve()
	if err != nil {
		return err
	}
	if err := lab.Prepare(c.Dir, resolved, c.Hosts); err != nil {
		return err
	}
	return lab.BuildFaults(ctx, plan, filepath.Dir(c.Scenario), c.Dir)
}

type hostCommand struct {
	Dir   string `arg:"" help:"This host's own copy of the prepared folder."`
	Index int    `required:"" help:"This host's place in the list, from 0."`
	Start int64  `required:"" help:"When the warm-up begins, in Unix seconds. It is the same on all hosts, and leaves time to set up."`
	Out   string `required:"" type:"path" help:"The folder for this host's results."`
	hostFlags
}

func (c hostCommand) Run(ctx context.Context) error {
	host, err := c.open(c.Dir)
	if err != nil {
		return err
	}
	if c.Index < 0 || c.Index >= len(host.Hosts) {
		return fmt.Errorf("--index is %d, and %s was prepared for %d hosts", c.Index, c.Dir, len(host.Hosts))
	}
	host.Index, host.Start = c.Index, time.Unix(c.Start, 0)
	if err = host.Run(ctx); err != nil && !errors.Is(err, lab.ErrFault) {
		return err
	}
	return errors.Join(err, report.Reduce(c.Dir, c.Out, c.Index))
}

type mergeCommand struct {
	Dir     string   `arg:"" help:"A copy of the prepared folder that no host has used. It becomes the run's folder."`
	Results string   `arg:"" help:"A folder with all hosts' results somewhere below it."`
	Cut     []string `sep:"none" placeholder:"HOSTS@FROM..UNTIL" help:"Tell the audit that these hosts were parted from the rest, such as a,b@12s..23s. Times count from the end of the warm-up. Repeat it for each cut."`
	Down    []string `sep:"none" placeholder:"HOSTS@FROM..UNTIL" help:"Likewise, that the nodes of these hosts were killed or lost power, and when they were started again."`
	reportFlags
}

func (c mergeCommand) Run() error {
	setup, err := lab.Open(c.Dir, "")
	if err != nil {
		return err
	}
	run, err := record.LoadRun(c.Dir)
	if err != nil {
		return err
	}
	if run.Cuts, err = setup.Cuts(c.Cut); err != nil {
		return err
	}
	if run.Outages, err = setup.Cuts(c.Down); err != nil {
		return err
	}
	// A host with only a ledger node may have been a fault's victim. The figures then lack its CPU.
	if err := report.Merge(c.Dir, c.Results, len(setup.Hosts)-setup.SharedHosts(), len(setup.Hosts)); err != nil {
		return err
	}
	if err := run.Save(c.Dir); err != nil {
		return err
	}
	return c.report(c.Dir)
}
