package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/audience"
	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/network"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	startTimeout = 3 * time.Minute
	// After the load, the audience takes at most lastSight to end, and the admin's last call lastInspection.
	lastSight      = 20 * time.Second
	lastInspection = 10 * time.Second
)

// A Host plays one machine's share of a Setup, and records into the Setup's folder.
type Host struct {
	*Setup
	// Index is this machine's place in Setup.Hosts.
	Index int
	// Start is when the warm-up begins. On one machine it may be zero, for as soon as possible.
	Start time.Time
	// Self is the tombola-lab program.
	Self string
	// Next, if set, is a folder with both programs of the next release.
	Next string
	// Profiles, if set, is a folder for CPU and heap profiles.
	Profiles string

	run    *record.Run
	clock  record.Clock
	record *record.Writer
	nodes  map[string]*node
	// cores are those of the whole run, before any node was pinned.
	cores []uint64
	// network is nil unless the plan cuts or shapes links, and shaper unless it shapes them.
	network *network.Network
	shaper  *network.Shaper
	// simulated is nil unless the nodes share this process.
	simulated simulatedNodes
	// store is nil unless the plan has recorders.
	store *store
	// cutsMu guards run.Cuts.
	cutsMu sync.Mutex
}

// A node is one of this host's.
type node struct {
	*cluster.Node
	// faulted is held for as long as a fault is.
	faulted pace.LongMutex
	crashed bool
}

// Run starts the nodes, plays the plan, waits for pay to settle and ends every process.
func (h *Host) Run(ctx context.Context) (err error) {
	defer h.Cluster.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if h.run, err = record.LoadRun(h.Dir); err != nil {
		return err
	}
	if !h.run.Zero.IsZero() {
		return fmt.Errorf("%s has been run before; prepare a new folder", h.Dir)
	}
	if err := footage.Make(ctx, h.Dir, h.Plan.Scenario); err != nil {
		return err
	}
	if h.cores, err = allowedCores(); err != nil {
		return err
	}
	h.nodes = map[string]*node{}
	for _, n := range h.local(h.Cluster.Nodes()) {
		h.nodes[n.Name] = &node{Node: n}
	}
	defer func() { err = errors.Join(err, h.closeNetwork()) }()
	if err := errors.Join(h.pin(ctx), h.openNetwork(ctx)); err != nil {
		return err
	}
	if h.Plan.Scratch != "" {
		scratch, failure := h.useScratch()
		defer func() { err = errors.Join(err, h.leaveScratch(scratch)) }()
		if failure != nil {
			return failure
		}
	}
	defer h.closeStore()
	if err := h.openStore(ctx); err != nil {
		return err
	}
	if h.record, err = record.Create(h.Dir, "host"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.record.Close()) }()
	if err := h.together(ctx, h.start); err != nil {
		return err
	}
	return h.play(ctx)
}

func (h *Host) start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, max(startTimeout, time.Until(h.Start)))
	defer cancel()
	began := time.Now()
	if len(h.Hosts) > 0 {
		if err := errors.Join(h.checkPorts(), h.syncLedgers()); err != nil {
			return err
		}
	}
	for _, n := range h.Cluster.Nodes() {
		if l := h.Plan.LocationOf(n.Name); l.Known() { // The last release would refuse these in its file.
			n.Env = append(n.Env, "TOMBOLA_REGION="+l.Region, "TOMBOLA_ZONE="+l.Zone)
		}
	}
	if err := cluster.Start(ctx, h.local(h.Cluster.Ledgers)...); err != nil {
		return err
	}
	if err := cluster.Start(ctx, h.local(h.Cluster.Cells)...); err != nil {
		return err
	}
	if h.isAdmin() {
		if err := h.Cluster.ApproveEngine(ctx); err != nil {
			return err
		}
		if err := h.register(ctx, h.run); err != nil {
			return err
		}
	}
	if cores := h.Plan.Network.GatewayCores; cores > 0 {
		for _, n := range h.Cluster.Gateways {
			n.Env = append(n.Env, fmt.Sprint("GOMAXPROCS=", cores))
		}
	}
	if err := cluster.Start(ctx, h.local(slices.Concat(h.Cluster.Gateways, h.Cluster.Recorders))...); err != nil {
		return err
	}
	if err := cluster.Start(ctx, h.Cluster.Ingests...); err != nil {
		return err
	}
	slog.Info("the ledger and the gateways are ready", "took", time.Since(began).Round(time.Millisecond))

	if err := h.startWorkers(ctx); err != nil {
		return err
	}
	slog.Info("the workers are ready", "took", time.Since(began).Round(time.Millisecond))
	return h.setZero()
}

func (h *Host) setZero() error {
	// A broadcaster connects one segment before its first is due.
	const lead = 3 * time.Second
	if h.Start.IsZero() {
		h.Start = time.Now().Add(lead)
	} else if late := lead - time.Until(h.Start); late > 0 {
		return fmt.Errorf("this host was ready %s too late; give a later start", late.Round(time.Second))
	}
	h.run.Zero, h.run.Unfinished = h.Start.Add(h.Plan.Warmup), true
	h.clock = record.NewClock(h.run.Zero)
	if h.shaper != nil {
		h.shaper.SetZero(h.run.Zero)
	}
	return errors.Join(h.run.Save(h.Dir), h.clock.Share(h.Dir))
}

func (h *Host) play(ctx context.Context) error {
	audiences, err := h.startAudience()
	defer func() {
		for _, p := range audiences {
			p.Kill()
		}
	}()
	if err != nil {
		return err
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	if h.isAdmin() {
		watchers.Go(func() { h.followLedger(watching) })
	}

	slog.Info("the load begins", "warmup", h.Plan.Warmup, "duration", h.Plan.Duration, "folder", h.Dir)
	load, loading := errgroup.WithContext(ctx)
	var faultErr error
	load.Go(func() error { faultErr = h.injectFaults(loading); return nil })
	load.Go(func() error { return h.squeeze(loading) })
	load.Go(func() error { return h.hogCores(loading) })
	load.Go(func() error { return h.watchHost(loading) })
	load.Go(func() error { return h.meterMachine(loading) })
	load.Go(func() error { return h.meterWorkerCores(loading) })
	load.Go(func() error { h.meter(loading, audiences); return nil })
	for _, n := range h.local(h.Cluster.Gateways) {
		load.Go(func() error { h.meterStages(loading, n); return nil })
		load.Go(func() error { h.watchGateway(loading, n); return nil })
	}
	for _, n := range h.local(slices.Concat(h.Cluster.Ledgers, h.Cluster.Cells)) {
		load.Go(func() error { h.meterLedger(loading, n); return nil })
	}
	load.Go(func() error { return h.profile(loading) })
	if h.isAdmin() {
		load.Go(func() error { h.topUp(loading); return nil })
		load.Go(func() error { h.suspendChannels(loading); return nil })
		load.Go(func() error { h.inspectOften(loading); return nil })
		load.Go(func() error { return h.measureFloor(loading) })
	}
	for _, p := range audiences {
		load.Go(func() error {
			select {
			case <-loading.Done():
				return loading.Err()
			case <-p.Done():
			}
			if !p.State().Success() {
				return fmt.Errorf("the audience ended (%s); see %s", p.State(), h.audienceLog())
			}
			return nil
		})
	}
	if err := load.Wait(); err != nil {
		return err
	}
	slog.Info("the load is over; waiting for draws and redemptions")
	if h.isAdmin() {
		after, ctx := errgroup.WithContext(ctx)
		after.Go(func() error { return h.settle(ctx) })
		after.Go(func() error { return h.examineVideo(ctx) })
		after.Go(func() error { return h.readRecordings(ctx) })
		err = after.Wait()
	}
	if len(h.Hosts) > 0 {
		// No host knows when the admin is done, and it needs their nodes until then.
		h.clock.Sleep(ctx, h.Plan.Duration+max(scenario.Seconds(h.Plan.SettleS), lastSight)+lastInspection)
	}
	if err = cmp.Or(err, ctx.Err()); err == nil {
		h.run.Unfinished = false
		err = h.run.Save(h.Dir)
	}
	if h.noteCrashes(); err == nil && faultErr != nil {
		return fmt.Errorf("%w: %w", ErrFault, faultErr)
	}
	return err
}

func (h *Host) audienceLog() string { return filepath.Join(h.Dir, "audience.log") }

func (h *Host) startAudience() (processes []*cluster.Process, err error) {
	shards := audienceShards(h.Plan, h.Hosts)
	for shard, step := h.share(); shard >= 0 && shard < shards; shard += step {
		cmd := exec.Command(h.Self, "audience", h.Dir, strconv.Itoa(shard), strconv.Itoa(shards))
		cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "GOGC=400")
		p, err := cluster.Spawn(cmd, h.audienceLog())
		if err != nil {
			return processes, err
		}
		processes = append(processes, p)
	}
	return processes, nil
}

// Audience plays one shard of the audience. A Host runs it as a process of its own.
func (s *Setup) Audience(ctx context.Context, shard, shards int) error {
	clock, err := record.SharedClock(ctx, s.Dir)
	if err != nil {
		return err
	}
	clips, err := footage.Load(s.Dir, s.Plan.Scenario)
	if err != nil {
		return err
	}
	w, err := record.Create(s.Dir, "audience")
	if err != nil {
		return err
	}
	err = audience.Run(ctx, audience.Config{Plan: s.Plan, Cluster: s.Cluster, Shard: shard, Shards: shards, Clock: clock, Record: w, Clips: clips})
	return errors.Join(err, w.Close())
}
