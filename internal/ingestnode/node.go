// Package ingestnode is `tombola ingest`: the process that holds RTMP and SRT encoders, cuts their streams,
// and keeps each segment until some gateway has decided it. It stores nothing.
package ingestnode

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/gatelink"
	"github.com/tombola-live/tombola/internal/ingest/ports"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// The ledger and one gateway are each asked every askEvery, and have askTimeout to answer.
const askEvery, askTimeout = time.Second, 3 * time.Second

type node struct {
	config   Config
	name     string
	ledger   *client.Client
	gateways *gatelink.Client
	server   *ingest.Server
	cores    cores.Governor
	reach    reach
	machine  machine
}

// Run serves until ctx ends, and then until the segments in hand are decided.
func Run(ctx context.Context, config Config) error {
	if err := config.complete(); err != nil {
		return err
	}
	debug.SetMemoryLimit(int64(config.MemoryMB) << 20)
	n, err := open(config)
	if err != nil {
		return err
	}
	defer n.ledger.Close()
	// Binding comes first, so that a second process of one name does not change the first's addresses.
	bound, err := config.listen()
	if err != nil {
		return err
	}
	defer bound.Close()
	if err := n.join(ctx, true); ctx.Err() != nil {
		return nil //nolint:nilerr // It was stopped while it waited for the ledger.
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
	n := &node{config: config, name: id.Certificate.Name, ledger: client.New(network, id), gateways: gatelink.NewClient(network.Key, id)}
	// The rest of the memory is for connections to gateways, and for garbage.
	n.server = ingest.NewServerWithin(n.gateways, budget.New(config.MemoryMB<<20/4*3))
	n.server.Slept, n.reach.awake = n.cores.Slept, n.cores.Awake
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
	if n.config.Health != nil {
		n.config.Health(n.reach.health)
	}
	if n.config.Ready != nil {
		n.config.Ready()
	}
	slog.Info("ingest is serving", "name", n.name, "host", n.config.Host, "memory_mb", n.config.MemoryMB)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(life, cancel)
	err := bound.Serve(ctx, n.server)
	stop()
	return errors.Join(err, loops.Wait())
}

// checkIn tells a gateway of this process every second, until ctx ends.
func (n *node) checkIn(ctx context.Context) {
	run := rand.Text()
	for ok := true; ok; ok = pace.Sleep(ctx, askEvery) {
		asking, cancel := context.WithTimeout(ctx, askTimeout)
		n.reach.noteGateways(n.gateways.CheckIn(asking, gatelink.CheckIn{Run: run, Encoders: n.server.Limits.Encoders()}))
		cancel()
	}
}
