package recorder

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/recording"
	"github.com/tombola-live/tombola/internal/recording/keptsources"
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/thumbnail"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A process is a recorder with its links to the network.
type process struct {
	*Recorder
	config   Config
	ledger   *client.Client
	gateways *segmentstore.Store
	claim    *StoreClaim
	keeper   *keptsources.Keeper
	revoked  atomic.Pointer[[]*v1.Holder]
}

// Run records until ctx ends.
func Run(ctx context.Context, config Config) error {
	if err := config.complete(); err != nil {
		return err
	}
	debug.SetMemoryLimit(int64(config.MemoryMB) << 20)
	// It binds first, so that a second recorder with these settings does not touch the spool.
	link, err := transport.Listen(config.Link)
	if err != nil {
		return fmt.Errorf("recorder.link: %w", err)
	}
	defer link.Close()
	p, err := open(ctx, config)
	if err != nil {
		return err
	}
	defer p.ledger.Close()
	config.Health(p.Fed)

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { p.Run(ctx); return nil })
	tasks.Go(func() error { return p.gateways.Run(ctx) })
	tasks.Go(func() error { return p.follow(ctx) })
	tasks.Go(func() error { return p.ledger.AwaitLossOfCell(ctx, p.config.Cell) })
	// Half of the cores are left for recording.
	p.Library.Thumbnails = library.Thumbnails{Maker: thumbnail.NewMaker(new(engine.Thumbnailer), max(runtime.GOMAXPROCS(0)/2, 1)), Fetch: p.gateways.FetchFrom}
	tasks.Go(func() error { p.Library.RunRetention(ctx, p.Owns); return nil })
	tasks.Go(func() error { p.keeper.Run(ctx); return nil })
	tasks.Go(func() error { p.copySources(ctx); return nil })
	tasks.Go(func() error {
		port := transport.NewLinkServer(p.trust, config.MemoryMB<<20/32)
		return port.Serve(ctx, link, p.Identity.ServerTLS(p.Network), p.linkHandler())
	})
	return tasks.Wait()
}

func open(ctx context.Context, config Config) (*process, error) {
	network, err := identity.LoadNetwork(config.Network)
	if err != nil {
		return nil, err
	}
	id, err := identity.LoadAs(config.Key, network.Key, proof.RoleRecorder)
	if err != nil {
		return nil, err
	}
	store, err := recording.Open(config.Store, recording.Credentials{AccessKey: config.AccessKey, SecretKey: config.SecretKey})
	if err != nil {
		return nil, fmt.Errorf("recorder.store: %w", err)
	}
	// A recorder can start without the money group. If its cell is lost, it then starts again once that answers.
	resolving, cancel := context.WithTimeout(ctx, time.Second)
	config.Cell, _ = client.ResolveCell(resolving, network, id, config.Cell)
	cancel()
	if err := network.CheckCell(config.Cell); err != nil {
		return nil, fmt.Errorf("recorder.cell: %w", err)
	}
	started := time.Now()
	p := &process{config: config, ledger: client.New(network, id).InCell(config.Cell)}
	p.claim = &StoreClaim{Store: store, Network: network.Key, Location: config.Store, File: filepath.Join(config.Dir, "store.json")}
	if err := p.claim.Open(ctx); err != nil {
		return nil, err
	}
	p.gateways = segmentstore.New(segmentstore.Config{Identity: id, Network: network.Key, Awake: func() time.Duration { return time.Since(started) }})
	p.Recorder, err = New(Parts{
		Network: network.Key, Identity: id, Store: store, Gateways: p.gateways, Events: ledgerEvents{p.ledger.Library()},
		Spool: filepath.Join(config.Dir, "spool"), Index: filepath.Join(config.Dir, "index"),
		Ledger: p.ledger.Library(), IsElsewhere: p.isElsewhere, Peer: peersOver(library.NewTransport(network.Key, id)), MemoryBytes: int64(config.MemoryMB) << 20,
	})
	if err == nil {
		err = p.Library.CacheTextsIn(filepath.Join(config.Dir, "playlist-cache"))
	}
	if err == nil {
		p.keeper, err = p.openKeeper()
	}
	if err != nil {
		return nil, fmt.Errorf("recorder.dir: %w", err)
	}
	return p, nil
}

func (p *process) follow(ctx context.Context) error {
	ready := sync.OnceFunc(func() {
		slog.Info("recorder is serving", "name", p.Identity.Certificate.Name, "store", p.config.Store, "memory_mb", p.config.MemoryMB)
		p.config.Ready()
	})
	follower := &Follower{
		Recorder: p.Recorder, LinkAddress: p.config.AdvertiseLink, Store: p.claim, Nodes: p.ledger.Nodes,
		Call: func(ctx context.Context, node string, r *v1.FollowRequest) (*v1.FollowResponse, error) {
			r.Recorder.Region, r.Recorder.Zone = p.config.Location.Region, p.config.Location.Zone
			p.keeper.Describe(r.Recorder)
			return p.ledger.RecordersAt(node).Follow(ctx, r)
		},
		Fed: func(feed *v1.Feed) {
			var peers []segmentstore.Peer
			for _, g := range feed.Gateways {
				peers = append(peers, segmentstore.Peer{Name: g.Name, Address: g.LinkAddress, Incarnation: proof.Key(g.Run)})
			}
			p.gateways.SetPeers(peers)
			p.revoked.Store(new(feed.Revoked))
			ready()
		},
	}
	return follower.Run(ctx)
}

// copySources sees to it that each kept source here is on a second recorder too.
func (p *process) copySources(ctx context.Context) {
	copier := &keptsources.Copier{
		Keeper: p.keeper, Transport: library.NewTransport(p.Network, p.Identity), Name: p.Identity.Certificate.Name, Location: p.config.Location,
		File: filepath.Join(p.config.Dir, "recorders"),
		Recorders: func() []*v1.Recorder {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.recorders
		},
	}
	copier.Run(ctx)
}

// isElsewhere is false of a channel that the ledger no longer has.
func (p *process) isElsewhere(ctx context.Context, c recording.Channel) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	known, err := p.ledger.Library().GetRetention(ctx, &v1.GetRetentionRequest{Account: c.Account, Channel: c.Name, CreationId: c.CreationID})
	return known.GetState() == v1.GetRetentionResponse_STATE_CURRENT && known.Cell != p.config.Cell, err
}

// trust classifies a peer on the link port.
func (p *process) trust(peer identity.Peer) transport.Trust {
	isPeer := func(h *v1.Holder) bool { return h.Role == peer.Role.String() && h.Name == peer.Name }
	switch revoked := p.revoked.Load(); {
	case peer.Role == proof.RoleNone:
		return transport.Unauthenticated
	case revoked != nil && slices.ContainsFunc(*revoked, isPeer):
		return transport.Revoked
	}
	return transport.Trusted
}

// ledgerEvents leaves events with the ledger, from where gateways deliver them.
type ledgerEvents struct {
	tombolav1connect.LibraryServiceClient
}

func (l ledgerEvents) Ready(ctx context.Context, of recording.Channel, id string) error {
	return l.Gap(ctx, of, id, 0, 0)
}

func (l ledgerEvents) Gap(ctx context.Context, of recording.Channel, id string, first, count uint32) error {
	_, err := l.AnnounceRecording(ctx, &v1.AnnounceRecordingRequest{Id: id, Account: of.Account, CreationId: of.CreationID, FirstLost: first, Lost: count})
	return err
}

func (l ledgerEvents) Withdrawn(ctx context.Context, channel string, done playview.WrongOutput) error {
	_, err := l.ConfirmWithdrawal(ctx, &v1.ConfirmWithdrawalRequest{
		Channel: channel, Position: uint64(done.Position), ResultId: done.ResultID[:], Broadcast: done.Broadcast,
	})
	return err
}

func (l ledgerEvents) TakenDown(ctx context.Context, r *v1.CommitTakedownsRequest) error {
	_, err := l.CommitTakedowns(ctx, r)
	return err
}
