// Command tombola-lab runs scenarios of load and faults against a real network, and audits them.
package main

import (
	"context"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/tombola-live/tombola/internal/lab"
	"github.com/tombola-live/tombola/internal/lab/fleet"
)

type commands struct {
	Run    runCommand    `cmd:"" help:"Run a scenario on this machine, audit it and report on it."`
	Sweep  sweepCommand  `cmd:"" help:"Run a scenario at rising loads, find the most that is listed whole, and go on past it."`
	Audit  auditCommand  `cmd:"" help:"Audit a saved run again, rule by rule."`
	Report reportCommand `cmd:"" help:"Audit and report on a saved run."`
	Story  storyCommand  `cmd:"" help:"Tell what happened to one segment of a saved run."`

	Prepare prepareCommand `cmd:"" help:"Make the folder for a run on several hosts."`
	Host    hostCommand    `cmd:"" help:"Play one host's share of a prepared run."`
	Merge   mergeCommand   `cmd:"" help:"Join the hosts' results, audit them and report."`

	Worker   workerCommand   `cmd:"" hidden:""`
	Audience audienceCommand `cmd:"" hidden:""`
	Floor    floorCommand    `cmd:"" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the program at once.
	command := kong.Parse(new(commands), kong.Name("tombola-lab"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Run scenarios of load and faults against a real network, and audit them."))
	command.FatalIfErrorf(command.Run())
}

// The rest are the processes that a run starts.

type workerCommand struct {
	Parts []string `arg:""`
}

func (c workerCommand) Run(ctx context.Context) (err error) {
	parts := make([]fleet.Part, len(c.Parts))
	for i, path := range c.Parts {
		if parts[i], err = fleet.LoadPart(path); err != nil {
			return err
		}
	}
	return fleet.Run(ctx, parts)
}

type audienceCommand struct {
	Dir    string `arg:""`
	Shard  int    `arg:""`
	Shards int    `arg:""`
}

func (c audienceCommand) Run(ctx context.Context) error {
	setup, err := lab.Open(c.Dir, "")
	if err != nil {
		return err
	}
	return setup.Audience(ctx, c.Shard, c.Shards)
}

type floorCommand struct {
	Address string `arg:""`
	Bytes   int    `arg:""`
}

func (c floorCommand) Run() error { return lab.Floor(c.Address, c.Bytes) }
