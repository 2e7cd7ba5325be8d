package fleet

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"golang.org/x/sync/errgroup"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/ops"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// A process has what its machines share.
type process struct {
	network  *identity.Network
	scenario *scenario.Scenario
	costs    []float32
	poison   scenario.Poison
	builtin  engine.Engine
	// clock waits for the run's zero, which is chosen once all workers are up.
	clock func() record.Clock
}

// A machine is one worker of the plan.
type machine struct {
	*process
	Part
	cpu    *cpu
	record *record.Writer
	ready  func()
	// gang is nil for a strategy that needs no shared knowledge.
	gang *gang
}

// An agent is a machine under one key.
type agent struct {
	*machine
	index uint32
	id    *identity.Identity
	// banned is called when the ledger first says so.
	banned func()
	// firstRuns has, by offer, the output of each dispute whose second run has yet to end.
	firstRuns sync.Map
	// unanswered has the record.TaskKey of each task for which nothing has been sent yet, on any link.
	unanswered sync.Map
	// watched has the *watch of each taskName whose parts a cheat watches.
	watched sync.Map
	habit   habit

	mu       sync.Mutex
	random   *rand.Rand
	jobs     int
	intents  map[taskName]intent
	previous []byte
	gateways []*tombolav1.Gateway
}

func newProcess(part Part, clock func() record.Clock) (_ *process, err error) {
	p := &process{clock: clock}
	if p.network, err = identity.LoadNetwork(part.Network); err != nil {
		return nil, err
	}
	if p.builtin, err = engine.New(p.network); err != nil {
		return nil, err
	}
	if p.scenario, err = scenario.Saved(part.RunDir); err != nil {
		return nil, err
	}
	p.costs, p.poison = p.scenario.Costs(), p.scenario.Poison()
	return p, nil
}

// Run plays some parts of one run, until ctx ends or one of them fails.
func Run(ctx context.Context, parts []Part) error {
	p, err := newProcess(parts[0], sync.OnceValue(func() record.Clock {
		clock, err := record.SharedClock(context.Background(), parts[0].RunDir)
		if err != nil {
			panic(err)
		}
		return clock
	}))
	if err != nil {
		return err
	}
	if !p.scenario.RunsFFmpeg() {
		calmMonitor()
	}
	machines, ctx := errgroup.WithContext(ctx)
	for _, part := range parts {
		machines.Go(func() error {
			return ops.Run(ctx, part.Ops, func(probe *ops.Probe) error { return p.play(ctx, part, probe.Ready) })
		})
	}
	return machines.Wait()
}

// Simulate plays a part in a process that has the whole network. It calls ready once a gateway has admitted the worker.
func Simulate(ctx context.Context, part Part, clock record.Clock, ready func()) error {
	p, err := newProcess(part, func() record.Clock { return clock })
	if err != nil {
		return err
	}
	return p.play(ctx, part, ready)
}

func (p *process) play(ctx context.Context, part Part, ready func()) (err error) {
	m := &machine{process: p, Part: part, cpu: newCPU(part.Cores), ready: ready}
	if m.gang, err = openGang(part); err != nil {
		return err
	}
	if m.record, err = record.Create(part.RunDir, part.Name); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.record.Close()) }()
	agents, ctx := errgroup.WithContext(ctx)
	m.start(ctx, agents, 0)
	return agents.Wait()
}

// start runs the worker under its nth key. A banned cheat goes on asking for work under the old one.
func (m *machine) start(ctx context.Context, agents *errgroup.Group, n int) {
	agents.Go(func() (err error) {
		a := &agent{machine: m, index: uint32(m.FirstKey + n), random: m.scenario.Rand("service", m.FirstKey+n), intents: map[taskName]intent{}}
		a.banned = sync.OnceFunc(func() {
			if n < m.NewKeys {
				m.start(ctx, agents, n+1)
			}
		})
		cfg := worker.Defaults()
		cfg.Network, cfg.Key, cfg.Dir, cfg.Slots = m.Network, Numbered(m.Key, n), Numbered(m.Disk, n), m.Slots
		cfg.Engine, cfg.WrapLink, cfg.WrapLedger, cfg.Ready = a, a.tapLink, a.tapLedger, m.ready
		if a.id, err = identity.Load(cfg.Key); err != nil {
			return err
		}
		if m.Referee {
			cfg.Cell = m.Cell
		}
		if n > 0 {
			if err := a.join(ctx); err != nil && ctx.Err() == nil {
				return fmt.Errorf("join under a new key: %w", err)
			}
		}
		return client.Afresh(ctx, func() error { return worker.Run(ctx, cfg) })
	})
}

func (a *agent) join(ctx context.Context) error {
	operator, err := identity.Load(a.OperatorKey)
	if err != nil {
		return err
	}
	ledger, key := client.New(a.network, operator), a.id.Key()
	defer ledger.Close()
	_, err = ledger.JoinWorker(ctx, &tombolav1.JoinWorkerRequest{
		RequestId: fmt.Sprint("rejoin/", a.index), Operator: a.OperatorName, Worker: key[:], Rate: a.Rate,
		Consent: money.Consent(a.network.Key, a.id.Signer, a.OperatorName),
	})
	return err
}
