package cli

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tombola-live/tombola/internal/admin/ops"
	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/gateway"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/proof"
)

// Configured holds the flag of a command that reads a node's config.
type Configured struct {
	Config string `help:"The node's config file. TOMBOLA_<SECTION>_<KEY> overrides any key of it." env:"TOMBOLA_CONFIG" placeholder:"FILE"`
}

func (c Configured) load() (*config.File, error) {
	file, err := config.Load(c.Config)
	if err != nil {
		return nil, usageError{err}
	}
	return file, nil
}

// Node holds the flags of a command that runs a node.
type Node struct {
	Configured
	JSON bool `help:"Log in JSON, whatever the config says."`
}

func (n Node) run(ctx context.Context, role string, node func(*config.File, *ops.Probe) error) error {
	return n.runWithoutOps(ctx, role, func(file *config.File) error {
		return ops.Run(ctx, file.Ops, func(probe *ops.Probe) error { return afresh(ctx, file, probe, node) })
	})
}

// runWithoutOps is run for a node that serves the private port itself.
func (n Node) runWithoutOps(ctx context.Context, role string, node func(*config.File) error) error {
	file, err := n.load()
	if err != nil {
		return err
	}
	if n.JSON {
		file.Log.Format = "json"
	}
	if err := file.Log.Install(); err != nil {
		return usageError{err}
	}
	slog.Info("starting", "role", role, "ops", file.Ops)
	if err := prepare(ctx, role, file); err != nil && ctx.Err() != nil {
		return nil //nolint:nilerr // It was stopped while it waited for the ledger.
	} else if err != nil {
		return err
	}
	if err := node(file); err != nil {
		return err
	}
	slog.Info("stopped", "role", role)
	return nil
}

func afresh(ctx context.Context, file *config.File, probe *ops.Probe, node func(*config.File, *ops.Probe) error) error {
	return client.Afresh(ctx, func() error {
		err := node(file, probe)
		if client.Restored(err) {
			probe.Reset()
		}
		return err
	})
}

type ledgerRun struct {
	Node
	// It is no key of the config, so that the unit still starts the last release.
	RequireArchiveDisk bool `help:"Refuse to start if the archive is on the disk of ledger.dir. The systemd unit sets it." env:"TOMBOLA_REQUIRE_ARCHIVE_DISK"`
}

func (c ledgerRun) Run(ctx context.Context) error {
	return c.run(ctx, "ledger", func(f *config.File, probe *ops.Probe) error {
		f.Ledger.Ready, f.Ledger.Health, f.Ledger.RequireArchiveDisk = probe.Ready, probe.Health, c.RequireArchiveDisk
		return ledger.Run(ctx, f.Ledger)
	})
}

type gatewayCommands struct {
	Serve  gatewayRun    `cmd:"" default:"withargs" help:"Run a gateway. This is the default."`
	Remove gatewayRemove `cmd:"" help:"Remove a retired gateway, and revoke its key."`
}

type gatewayRun struct{ Node }

func (c gatewayRun) Run(ctx context.Context) error {
	ports := gateway.KeptPorts{}
	defer ports.Close()
	return c.run(ctx, "gateway", func(f *config.File, probe *ops.Probe) error {
		f.Gateway.Ready, f.Gateway.Health, f.Gateway.Ports, f.Gateway.Leaves = probe.Ready, probe.Health, ports, f.Leaves()
		return gateway.Run(ctx, f.Gateway)
	})
}

type workerRun struct{ Node }

func (c workerRun) Run(ctx context.Context) error {
	var enrolled bool // A restore starts the worker afresh, and revokes its token.
	return c.run(ctx, "worker", func(f *config.File, probe *ops.Probe) error {
		cfg := f.Worker
		if !enrolled {
			cfg.Enrol = func() error {
				joining, joined := enrolment.Joining(ctx, f.Leaves()) // Enrolling posts its bond.
				defer joined()
				err := enrol(joining, money.WorkerRole, f)
				if enrolled = err == nil; !enrolled && ctx.Err() != nil {
					return context.Canceled
				}
				return err
			}
		}
		switch err := work(ctx, cfg, probe); {
		case !enrolled && errors.Is(err, context.Canceled):
			return nil // It was stopped while it waited for the ledger.
		case err != nil || !f.Leaves():
			return err
		}
		return retireSelf(f)
	})
}

type refereeCommand struct{ Node }

func (c refereeCommand) Run(ctx context.Context) error {
	return c.run(ctx, "referee", func(f *config.File, probe *ops.Probe) error {
		// With any other key it would start as a plain worker, and leave disputes unsettled.
		network, err := identity.LoadNetwork(f.Worker.Network)
		if err != nil {
			return err
		}
		if _, err := identity.LoadAs(f.Worker.Key, network.Key, proof.RoleReferee); err != nil {
			return err
		}
		return work(ctx, f.Worker, probe)
	})
}

func work(ctx context.Context, cfg worker.Config, probe *ops.Probe) error {
	cfg.Ready, cfg.Health = probe.Ready, probe.Health
	return worker.Run(ctx, cfg)
}
