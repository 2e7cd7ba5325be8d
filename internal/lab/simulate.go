package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/audience"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/transport/memnet"
)

// simulatedStart is how long the nodes get before the warm-up.
const simulatedStart = 15 * time.Second

// Simulate plays a resolved scenario with every node in this process, on a network in memory, and records it in a new folder.
// It is for a test under testing/synctest, whose clock moves only while all nodes wait. No work takes any time there, so the
// record says whether the promises hold, and nothing about speed. See docs/internals/lab.md#in-one-process.
func Simulate(ctx context.Context, dir string, resolved []byte) (err error) {
	h := &Host{simulated: simulatedNodes{record.Audience: {host: memnet.NewHost()}}, nodes: map[string]*node{}}
	if err := prepare(dir, resolved, nil, h.simulated.place); err != nil {
		return err
	}
	if h.Setup, err = Open(dir, ""); err != nil {
		return err
	}
	defer h.Cluster.Close()
	if err := checkSimulated(h.Plan); err != nil {
		return err
	}
	if h.run, err = record.LoadRun(dir); err != nil {
		return err
	}
	if h.record, err = record.Create(dir, "host"); err != nil {
		return err
	}
	h.run.Zero = time.Now().Add(simulatedStart + h.Plan.Warmup)
	h.clock = record.NewClock(h.run.Zero)
	for _, n := range h.Cluster.Nodes() {
		h.nodes[n.Name] = &node{Node: n}
		h.simulated[n.Name].run = h.programOf(n)
	}
	staff := memnet.NewHost()
	defer staff.Crash()
	staff.Enter()
	if err = h.startSimulated(ctx); err == nil {
		err = h.playSimulated(ctx)
	}
	return errors.Join(err, h.simulated.end(), h.record.Close(), h.run.Save(dir))
}

func checkSimulated(plan *scenario.Plan) error {
	if plan.RunsFFmpeg() || plan.Network.Ingests+plan.Network.Recorders+len(plan.Links)+len(plan.Budgets)+len(plan.Suspensions) > 0 {
		return errors.New("a simulation has no ffmpeg, ingest process, recorder, shaped link, budget of CPU or suspension")
	}
	possible := []scenario.Action{scenario.Kill, scenario.Stop, scenario.Wipe, scenario.Cut, scenario.CutOff, scenario.MuteGroup, scenario.LoseCell}
	for _, f := range plan.Faults {
		if !slices.Contains(possible, f.Do) {
			return fmt.Errorf("a simulation cannot make the fault %s, only %v", f.Do, possible)
		}
	}
	return nil
}

func (h *Host) startSimulated(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, simulatedStart)
	defer cancel()
	start := func(nodes ...[]*cluster.Node) error { return h.simulated.start(ctx, slices.Concat(nodes...)) }
	if err := start(h.Cluster.Ledgers, h.Cluster.Cells); err != nil {
		return err
	}
	if err := cmp.Or(h.Cluster.ApproveEngine(ctx), h.register(ctx, h.run)); err != nil {
		return err
	}
	return cmp.Or(start(h.Cluster.Gateways), start(h.Cluster.Workers, h.Cluster.Referees))
}

func (h *Host) playSimulated(ctx context.Context) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	watcher.Go(func() { h.followLedger(watching) })

	load, loading := errgroup.WithContext(ctx)
	load.Go(func() error { return h.injectFaults(loading) })
	load.Go(func() error { h.topUp(loading); return nil })
	load.Go(func() error { h.inspectOften(loading); return nil })
	load.Go(func() error {
		return audience.Run(loading, audience.Config{
			Plan: h.Plan, Cluster: h.Cluster, Shards: 1, Clock: h.clock, Record: h.record, Dial: h.simulated[record.Audience].host.DialContext,
		})
	})
	if err := load.Wait(); err != nil {
		return err
	}
	return h.settle(ctx)
}
