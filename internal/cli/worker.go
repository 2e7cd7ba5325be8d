package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

type workerCommands struct {
	Serve  workerRun    `cmd:"" default:"withargs" help:"Run a worker that has joined. This is the default."`
	Join   workerJoin   `cmd:"" help:"Test this machine's engine, make its key and config, and post its bond."`
	Status workerStatus `cmd:"" help:"Show a worker's jobs, standing and earnings."`
	Retire workerRetire `cmd:"" help:"Take a worker out of service. Its bond comes back after the unlock period."`
}

// Operated holds the flags of a command on an operator's workers.
type Operated struct {
	Operator name `help:"The operator." required:"" env:"TOMBOLA_OPERATOR"`
	Access
}

type workerJoin struct {
	Home   string `help:"Folder for this worker's key, config and tickets." default:"tombola-worker" placeholder:"DIR"`
	Rate   uint32 `help:"Its price for CPU time; a segment of 720p30 pays five times this. Without it, a worker keeps its rate, and a new one takes the default." placeholder:"N"`
	Start  bool   `help:"Then run the worker."`
	DryRun bool   `help:"Only show the network's terms and going rates, and what the bond would be."`
	Yes    bool   `help:"Do not ask, at a terminal, before posting a bond for a rate above the going one."`
	Operated
}

type joinResult struct {
	workerResult
	Config      string       `json:"config_file"`
	Engine      engine.Build `json:"engine"`
	EngineError string       `json:"engine_error,omitempty"`
	Terms       joinTerms    `json:"terms"`
}

func (r joinResult) Print(w io.Writer) {
	r.workerResult.Print(w)
	lines(w, "Config", r.Config, "Engine", r.Engine, "No jobs yet", r.EngineError)
}

// joinedConfig leaves the private port off, so that a worker listens on nothing.
const joinedConfig = `# To run this worker: tombola worker --config FILE
ops: ""
worker:
  network: network.json
  key: worker.key
  dir: data
  # How many cores it may keep busy. 0 means all that it has.
  slots: 0
`

func (c workerJoin) Run(ctx context.Context, w io.Writer) error {
	result := joinResult{Config: filepath.Join(c.Home, "tombola.yaml")}
	network, err := c.network()
	if err != nil {
		return err
	}
	// --timeout is for the ledger alone.
	installed, build, err := engine.Open(ctx, network)
	if err != nil {
		return err
	}
	result.Engine = build
	var key proof.Key // A folder without a key has a worker that nobody knows.
	if id, err := identity.Load(filepath.Join(c.Home, "worker.key")); err == nil {
		key = id.Key()
	}
	err = c.asOperator(ctx, c.Operator, func(ctx context.Context, ledger caller) error {
		operator, err := ledger.GetOperator(ctx, &tombolav1.GetOperatorRequest{Operator: string(c.Operator)})
		if err != nil {
			return err
		}
		// A machine that gateways would refuse must not get as far as a bond, unless there is nothing to compare it with yet.
		if err := worker.CheckApproved(result.Engine, operator.Engines); err != nil {
			if len(operator.Engines) > 0 {
				return err
			}
			result.EngineError = err.Error()
		}
		result.Terms = termsOf(operator, key, c.Rate)
		result.Terms.EngineAdvice = engine.Advice(installed)
		return nil
	})
	switch {
	case err != nil:
		return err
	case c.DryRun:
		return c.print(w, result.Terms)
	case !c.JSON:
		if err := cmp.Or(c.print(w, result.Terms), c.confirm(result.Terms)); err != nil {
			return err
		}
		fmt.Fprintln(w)
	}
	err = c.asOperator(ctx, c.Operator, func(ctx context.Context, ledger caller) error {
		id, err := c.furnish(ledger.Network, result.Config)
		if err != nil {
			return err
		}
		key := id.Key()
		joined, err := ledger.JoinWorker(ctx, &tombolav1.JoinWorkerRequest{
			Operator: string(c.Operator), Worker: key[:], Rate: result.Terms.Rate,
			Consent: money.Consent(ledger.Network.Key, id.Signer, string(c.Operator)),
		})
		if err != nil {
			return err
		}
		result.workerResult = describeWorker(joined)
		return c.print(w, result)
	})
	if err != nil || !c.Start {
		return err
	}
	return workerRun{Node{Configured{result.Config}, c.JSON}}.Run(ctx)
}

// furnish writes what the worker's folder lacks, and keeps its key and config if it has them.
func (c workerJoin) furnish(network *identity.Network, configFile string) (*identity.Identity, error) {
	networkFile := filepath.Join(c.Home, "network.json")
	if old, err := identity.LoadNetwork(networkFile); err == nil && old.Key != network.Key {
		return nil, fmt.Errorf("%s holds a worker of another network; name another folder with --home", c.Home)
	}
	id, err := identity.Keep(filepath.Join(c.Home, "worker.key"))
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(configFile); errors.Is(err, fs.ErrNotExist) {
		if err := os.WriteFile(configFile, []byte(joinedConfig), 0o644); err != nil {
			return nil, err
		}
	}
	return id, network.Save(networkFile)
}

type workerStatus struct {
	Configured
	Output
}

type workerStatusResult struct{ worker.Status }

func (r workerStatusResult) Print(w io.Writer) {
	lines(w, "Worker", r.Key, "Idle because", r.IdleCause, "Standing", r.Standing, "The ledger said", r.LedgerError)
	earned := fmt.Sprintf("unknown, and at least %d", r.Won)
	if r.Record != nil {
		earned = fmt.Sprint(r.Earned)
		lines(w, "Operator", r.Operator, "Rate", r.Rate, "Bond", r.Bond, "Jobs of probation left", r.Probation, "Gateways", strings.Join(r.Gateways, ", "))
	}
	lines(w, "Jobs done", r.Jobs, "Jobs cancelled, unpaid", r.Cancelled, "Expected earnings", r.Expected, "Actual earnings", earned, "Undrawn tickets, void ones too", r.PendingValue)
	if r.Record != nil && r.HeldUntil > 0 {
		lines(w, "Wins held with the bond", r.HeldWins, "Both are forfeited", r.ForfeitAt.Format("2006-01-02 15:04 MST"))
	}
	if running := r.RunningEngine; running.ID != "" && running != r.Engine {
		lines(w, "Engine", running.ID, "Build", running.Description, "On this shell's PATH", cmp.Or(r.EngineError, r.Engine.ID))
	} else if lines(w, "Engine", r.Engine.ID, "Build", r.Engine.Description); r.EngineError != r.IdleCause {
		lines(w, "Gets no jobs", r.EngineError)
	}
}

func (c workerStatus) Run(ctx context.Context, w io.Writer) error {
	file, err := c.load()
	if err != nil {
		return err
	}
	status, err := worker.ReadStatus(ctx, file.Worker)
	if err != nil {
		return err
	}
	return c.print(w, workerStatusResult{status})
}

type workerRetire struct {
	Worker proof.Key `arg:"" help:"The worker's public key, as 'operator show' lists it."`
	Operated
}

func (c workerRetire) Run(ctx context.Context, w io.Writer) error {
	return c.asOperator(ctx, c.Operator, func(ctx context.Context, ledger caller) error {
		retired, err := ledger.RetireWorker(ctx, &tombolav1.RetireWorkerRequest{Worker: c.Worker[:]})
		if err != nil {
			return err
		}
		return c.print(w, describeWorker(retired))
	})
}
