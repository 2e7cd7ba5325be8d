// Package ingestnode is `tombola ingest`: the process that holds RTMP and SRT encoders, cuts their streams,
// and keeps each segment until some gateway has decided it. It stores nothing.
package ingestnode

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/admin/ops"
	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/gatelink"
	"github.com/tombola-live/tombola/internal/ingest/ports"
	"github.com/tombola-live/tombola/internal/ingest/whip"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/handover"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// The ledger and one gateway are each asked every askEvery, and have askTimeout to answer.
const askEvery, askTimeout = time.Second, 3 * time.Second

type node struct {
	config Config
	// run tells this process from others of its name.
	name, run string
	ledger    *client.Client
	gateways  *gatelink.Client
	server    *ingest.Server
	sockets   *handover.Ports
	probe     ops.Probe
	cores     cores.Governor
	reach     reach
	machine   machine
	// mustList says that the ledger's record is out of date: it may have a predecessor's addresses, or lack that the process is draining.
	mustList, showsDraining atomic.Bool
}

// Run serves until ctx ends or it has retired for a successor, and then until the segments in hand are decided.
func Run(ctx context.Context, config Config) error {
	if err := config.complete(); err != nil {
		return err
	}
	debug.SetMemoryLimit(int64(config.MemoryMB) << 20)
	n, err := open(config)
	if errors.Is(err, handover.ErrReplaced) {
		slog.Warn("this instance stops", "cause", err)
		return nil // After a failure, its unit would start it again.
	} else if err != nil {
		return err
	}
	defer n.ledger.Close()
	defer n.sockets.Close()
	stopOps, err := n.probe.Serve(ctx, config.Ops, n.sockets.Listen, n.sockets.HandedOver())
	if err != nil {
		return err
	}
	defer stopOps()
	sessions := whip.NewSessionURLs(n.run, n.gateways.PassOn)
	n.gateways.OnSessionRequest = sessions.Answer
	bound, err := config.listen(n.sockets.Listen, sessions)
	if err != nil {
		return err
	}
	defer bound.Close()
	first := !n.sockets.HasPredecessor()
	joining, joined := enrolment.Joining(ctx, config.Leaves && first)
	defer joined()
	if err := n.join(joining, first); joining.Err() != nil {
		return nil // It was stopped while it waited for the ledger.
	} else if err != nil {
		return err
	}
	return n.serve(ctx, bound)
}

func open(config Config) (*node, error) {
	network, err := identity.LoadNetwork(config.Network)
	if err != nil {
		return nil, err
	}
	id, err := identity.LoadAs(config.Key, network.Key, proof.RoleIngest)
	if err != nil {
		return nil, err
	}
	sockets, err := claim(network.Key, id.Certificate.Name, config)
	if err != nil {
		return nil, err
	}
	n := &node{config: config, name: id.Certificate.Name, run: rand.Text(), sockets: sockets, ledger: client.New(network, id), gateways: gatelink.NewClient(network.Key, id)}
	// The rest of the memory is for connections to gateways, and for garbage.
	n.server = ingest.NewServerWithin(n.gateways, budget.New(config.MemoryMB<<20/4*3))
	n.server.Memory.Role, n.server.Memory.Reclaim = "ingest", n.server.MakeRoom
	n.server.Slept, n.reach.awake = n.cores.Slept, n.cores.Awake
	n.server.ReportEncoders, n.server.HandedOver = n.gateways.ReportEncoders, sockets.HandedOver()
	n.server.Keeper, n.server.Sound = n.gateways, new(engine.SoundConverter)
	return n, nil
}

func (n *node) serve(ctx context.Context, bound *ports.Ports) error {
	// These loops outlive ctx, because the last segments need them.
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	loops, life := errgroup.WithContext(life)
	outbox := n.server.Troubles.Forward()
	loops.Go(func() error { return n.cores.Run(life) })
	loops.Go(func() error { return n.followLedger(life) })
	loops.Go(func() error { n.checkIn(life); return nil })
	loops.Go(func() error { n.gateways.Run(life); return nil })
	loops.Go(func() error { n.gateways.ForwardHealth(life, outbox); return nil })

	defer n.registerMetrics()()
	err := n.serveEncoders(ctx, life, bound)
	n.server.AwaitKeptSources()
	stop()
	if err = errors.Join(err, loops.Wait()); err == nil && n.config.Leaves && n.ownsName() {
		enrolment.Leave(n.ledger, nil)
	}
	return err
}

// serveEncoders drains when ctx ends, and stops at once when life does.
func (n *node) serveEncoders(ctx, life context.Context, bound *ports.Ports) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(life, cancel)
	n.probe.Health(n.reach.health)
	if err := n.takePorts(ctx, bound); err != nil {
		return err
	}
	n.mustList.Store(true)
	slog.Info("ingest is serving", "name", n.name, "host", n.config.Host, "memory_mb", n.config.MemoryMB)
	serving, stop := context.WithCancel(life)
	var retiring sync.WaitGroup
	defer retiring.Wait()
	defer cancel()
	defer stop()
	retiring.Go(func() {
		defer stop()
		if n.retire(ctx, bound); ctx.Err() != nil {
			n.drain(serving, bound)
		}
	})
	return bound.Serve(serving, n.server)
}

// checkIn tells the gateways of this process every second, until ctx ends.
func (n *node) checkIn(ctx context.Context) {
	started := n.server.Arrival()
	describe := func() gatelink.CheckIn {
		return gatelink.CheckIn{Run: n.run, Location: n.config.Location, Encoders: n.server.Limits.Encoders(), SleptMs: n.server.Unread(started).Milliseconds()}
	}
	go pace.Repeat(ctx, askEvery, func() { n.gateways.Announce(ctx, describe()) })
	// A process whose last word is that it has encoders is taken to have been lost with them.
	defer func() { n.gateways.Announce(context.WithoutCancel(ctx), describe()) }()
	for ok := true; ok; ok = pace.Sleep(ctx, askEvery) {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		n.reach.noteGateways(n.gateways.CheckIn(asking, describe()))
		cancel()
	}
}
