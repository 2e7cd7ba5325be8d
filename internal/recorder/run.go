package recorder

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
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
	"github.com/tombola-live/tombola/internal/recording/library"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// A process is a recorder with its links to the network.
type process struct {
	*Recorder
	config   Config
	ledger   *client.Client
	gateways *segmentstore.Store
	storeID  string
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
	recordings := library.New(p.Store, p.Recorder, p.ledger.Library())
	tasks.Go(func() error { recordings.RunRetention(ctx, p.Owns); return nil })
	tasks.Go(func() error {
		roleOf := func(r *http.Request) proof.Role { return transport.PeerOf(r.Context()).Role }
		port := transport.NewLinkServer(p.trust, config.MemoryMB<<20/32)
		return port.Serve(ctx, link, p.Identity.ServerTLS(p.Network), recordings.Handler(roleOf))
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
	store, storeID, err := openStore(ctx, config, network.Key)
	if err != nil {
		return nil, err
	}
	started := time.Now()
	p := &process{config: config, ledger: client.New(network, id), storeID: storeID}
	p.gateways = segmentstore.New(segmentstore.Config{Identity: id, Network: network.Key, Awake: func() time.Duration { return time.Since(started) }})
	p.Recorder, err = New(Parts{
		Network: network.Key, Identity: id, Store: store, Gateways: p.gateways, Events: ledgerEvents{p.ledger.Library()},
		Spool: filepath.Join(config.Dir, "spool"), MemoryBytes: int64(config.MemoryMB) << 20,
	})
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
		Recorder: p.Recorder, LinkAddress: p.config.AdvertiseLink, StoreID: p.storeID, Nodes: p.ledger.Nodes,
		Call: func(ctx context.Context, node string, r *v1.FollowRequest) (*v1.FollowResponse, error) {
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

// trust classifies a peer on the link port. Until the first feed, nobody is known not to be revoked.
func (p *process) trust(peer identity.Peer) transport.Trust {
	isPeer := func(h *v1.Holder) bool { return h.Role == peer.Role.String() && h.Name == peer.Name }
	switch revoked := p.revoked.Load(); {
	case peer.Role == proof.RoleNone:
		return transport.Unauthenticated
	case revoked == nil || slices.ContainsFunc(*revoked, isPeer):
		return transport.Revoked
	}
	return transport.Trusted
}

// ledgerEvents leaves events with the ledger, from where gateways deliver them.
type ledgerEvents struct {
	tombolav1connect.LibraryServiceClient
}

func (l ledgerEvents) Ready(ctx context.Context, id string) error { return l.Gap(ctx, id, 0, 0) }

func (l ledgerEvents) Gap(ctx context.Context, id string, first, count uint32) error {
	_, err := l.AnnounceRecording(ctx, &v1.AnnounceRecordingRequest{Id: id, FirstLost: first, Lost: count})
	return err
}
