// Package gateway is the process that takes segments in, has workers transcode them, and
// serves the playlists. It keeps nothing on disk. pipeline.go has a segment's whole path.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/gateway/readers"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

type gateway struct {
	fleetState

	config  Config
	network *identity.Network
	id      *identity.Identity
	// incarnation signs this start's tickets, seals and delegated sources.
	incarnation identity.Identity
	rules       *v1.Rules
	startedAt   time.Time

	ledger       *client.Client
	registry     *registry.Registry
	playlists    *playlink.Client
	segmentStore *segmentstore.Store
	auth         webhook.Endpoint
	events       *webhook.Events
	readers      *readers.Queue
	cores        cores.Governor
	admission    controller
	link         linkMeter
	survey       survey
	troubles     ingest.Troubles
	draining     atomic.Bool
	// headroom is how many more channels would have been admitted at the last reading.
	headroom atomic.Int64
	// ladders holds a broadcastLadder for each channel of the registry that has sent a segment here.
	ladders sync.Map
	// started holds the number of the last broadcast that each channel began here.
	started sync.Map
	// intake has the encoders, once the ports are served.
	intake atomic.Pointer[ingest.Server]
	// inputs holds an *input for each of them.
	inputs sync.Map
	// submissions holds a *submission for each submissionKey that is on its way through.
	submissions sync.Map
	// These count the ticks since the money group, and any other gateway, last answered.
	moneySilence, peerSilence atomic.Int64
	// sendingAway has a failover's causes, once there has been one.
	sendingAway atomic.Pointer[[]string]
	// passingOn says that publishers should take their segments to a gateway that has workers.
	passingOn atomic.Bool
}

func open(config Config) (*gateway, error) {
	network, err := identity.LoadNetwork(config.Network)
	if err != nil {
		return nil, err
	}
	id, err := identity.LoadAs(config.Key, network.Key, proof.RoleGateway)
	if err != nil {
		return nil, err
	}
	if err := engine.CheckKind(network.Engine); err != nil {
		return nil, err
	}
	signer, err := webhook.NewSigner(config.WebhookSecret)
	if err != nil {
		return nil, fmt.Errorf("gateway.webhook_secret: %w", err)
	}
	memory := int64(config.MemoryMB) << 20
	g := &gateway{
		config: config, network: network, id: id, incarnation: *identity.New(),
		ledger:    client.New(network, id),
		playlists: playlink.NewClient(network, id),
		auth:      webhook.Endpoint{URL: config.AuthWebhook, Signer: signer},
		events:    webhook.NewEvents(webhook.Endpoint{URL: config.EventWebhook, Signer: signer}, id.Certificate.Name),
		readers:   readers.New(),
	}
	g.registry = registry.New(g.ledger)
	if config.EventWebhook != "" {
		g.playlists.Announce = playlist.AnnounceAll
	}
	g.segmentStore = segmentstore.New(segmentstore.Config{
		Self: id.Certificate.Name, Identity: id, Network: network.Key,
		LimitBytes: memory / 2, Window: config.Window, Clock: g.playlists.Clock,
	})
	g.admission.state = admission.New(g.segmentStore.Keeps())
	return g, nil
}

// join has the ledger certify this incarnation's key, and waits for the ledger if it is down.
func (g *gateway) join(ctx context.Context) error {
	key := g.incarnation.Key()
	started, err := g.ledger.StartRun(ctx, &v1.StartRunRequest{
		Run: key[:], LinkAddress: g.config.AdvertiseLink, Url: g.config.URL,
		RtmpPort: portOf(g.config.RTMP), SrtPort: portOf(g.config.SRT), RtmpsPort: portOf(g.config.RTMPS),
		IngestHost: g.config.IngestHost, CdnUrl: g.config.CDNURL,
	})
	if err == nil {
		g.incarnation.Certificate = new(proof.Certificate)
		err = canon.Unmarshal(started.GetCertificate(), g.incarnation.Certificate)
	}
	if err != nil {
		return fmt.Errorf("join the network: %w", err)
	}
	first, err := g.registry.Sync(ctx)
	if err != nil {
		return err
	}
	g.rules, g.startedAt = first.GetRules(), time.Now()
	g.openFleet()
	first.Workers = nil // Old convictions are no news.
	g.apply(first)
	return nil
}

// apply passes news from the ledger on. Bans take hold before the view that has them counts as fresh.
func (g *gateway) apply(update registry.Update) {
	g.moneySilence.Store(0)
	g.events.Restored(update.GetRestoredUnixMs())
	g.endBroadcasts(update.Ended)
	g.endRotated(update.Rotated)
	if len(update.GetGateways()) > 0 {
		var peers []segmentstore.Peer
		for _, gw := range g.registry.Gateways() {
			peers = append(peers, segmentstore.Peer{Name: gw.GetName(), Address: gw.GetLinkAddress(), Incarnation: proof.Key(gw.GetRun())})
		}
		g.segmentStore.SetPeers(peers)
	}
	g.updateFleet(update)
}

// trust classifies a peer on the link port.
func (g *gateway) trust(peer identity.Peer) transport.Trust {
	switch {
	case g.registry.Revoked(peer.Role, peer.Name):
		return transport.Revoked
	case peer.Role != proof.RoleNone:
		return transport.Trusted
	case g.registry.Worker(peer.Key).GetStanding() == v1.Worker_STANDING_ACTIVE:
		return transport.Bonded
	}
	return transport.Unauthenticated
}

func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			do()
		}
	}
}

// health is what a load balancer follows. A playlist group that no gateway can reach must not take them all out.
func (g *gateway) health() error {
	switch {
	case !g.registry.Fresh():
		return errors.New("no word from the ledger's money group for 5 s")
	case !g.playlists.Ready() && !slices.Contains(g.playlists.InTouch(), true):
		return errors.New("out of touch with the ledger's playlist groups")
	}
	return g.cutOff()
}
