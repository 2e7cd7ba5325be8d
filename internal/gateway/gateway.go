// Package gateway is the process that takes segments in, has workers transcode them, and
// serves the playlists. It keeps only unfiled disputes and unpaid debts on disk. This package only wires its parts together.
package gateway

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/cores"
	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/hls"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/gateway/pipeline"
	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/internal/gateway/readers"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/restreamer"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/gateway/status"
	"github.com/tombola-live/tombola/internal/gateway/viewcount"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/gatelink"
	"github.com/tombola-live/tombola/internal/ingest/upload"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

type gateway struct {
	pipeline.Pipeline
	config         Config
	id             *identity.Identity
	ledger         *client.Client
	disputes       *disputes.Tracker
	readers        *readers.Queue
	playlistRelays *playlink.Relays
	live           *hls.Handler
	viewCounts     viewcount.Counter
	cores          cores.Governor
	memory         *budget.Budget
	// intake feeds the pipeline. encoders holds those of this gateway's own ports, and sends their segments through gateways.
	intake, encoders *ingest.Server
	gateways         *gatelink.Client
	uploads          *upload.Server
	restreams        *restreamer.Restreamer
	// booksClosed says that the ledger has had its last tickets, voids and debts.
	booksClosed bool
}

func open(ctx context.Context, config Config) (*gateway, error) {
	network, err := identity.LoadNetwork(config.Network)
	if err != nil {
		return nil, err
	}
	id, err := identity.LoadAs(config.Key, network.Key, proof.RoleGateway)
	if err != nil {
		return nil, err
	}
	if config.Cell, err = client.ResolveCell(ctx, network, id, config.Cell); err != nil {
		return nil, err
	}
	if err := network.CheckCell(config.Cell); err != nil {
		return nil, fmt.Errorf("gateway.cell: %w", err)
	}
	if err := engine.CheckKind(network.Engine); err != nil {
		return nil, err
	}
	signer, err := webhook.NewSigner(config.WebhookSecret)
	if err != nil {
		return nil, fmt.Errorf("gateway.webhook_secret: %w", err)
	}
	g := &gateway{config: config, id: id, ledger: client.New(network, id).InCell(config.Cell), readers: readers.New(), memory: budget.New(sharesOf(config.MemoryMB).budget)}
	g.cores.Simulated = config.Simulated
	playlists := playlink.NewClient(network.OfCell(config.Cell), id)
	g.Pipeline = pipeline.Pipeline{
		Network: network, Incarnation: identity.New(), Registry: registry.New(g.ledger, sharesOf(config.MemoryMB).channels), Playlists: playlists,
		Auth:   webhook.Endpoint{URL: config.AuthWebhook, Signer: signer, Date: playlists.Date},
		Events: webhook.NewEvents(webhook.Endpoint{URL: config.EventWebhook, Signer: signer, Date: playlists.Date}, id.Certificate.Name),
		Link:   new(admission.LinkMeter), Channels: new(status.Channels), Extra: extra.NewBudget(), Awake: g.cores.Awake,
	}
	g.Events.Labels = []webhook.Labels{g.labelsInRegistry, g.labelsInLedger}
	g.Playlists.Awake, g.Playlists.Lag = g.cores.Awake, g.cores.Lag
	if config.EventWebhook != "" {
		g.Playlists.Announce = playlist.AnnounceAll
	}
	g.Store = segmentstore.New(segmentstore.Config{
		Self: id.Certificate.Name, Identity: id, Network: network.Key, Location: config.Location,
		LimitBytes: int64(sharesOf(config.MemoryMB).store), Window: config.Window, Clock: g.Playlists.Clock, Awake: g.cores.Awake, Extra: g.Extra,
		Sending: g.Link.BeginCopy, Receiving: g.Link.Receiving, Recorded: g.mayBeRecorded, Unfetched: g.unfetched,
	})
	g.playlistRelays = playlink.NewRelays(g.Playlists, g.near)
	g.Admission = admission.New(g.Store.Keeps())
	if err := g.openRestreams(); err != nil {
		return nil, err
	}
	g.disputes, err = openDisputeTracker(config, network.Key, g.ledger, g.memory, g.Registry.Revoked)
	return g, err
}

// near returns the gateways that may be this one's playlist relays.
func (g *gateway) near() (near []playlink.Gateway) {
	for _, p := range g.Store.Near() {
		near = append(near, playlink.Gateway{Name: p.Name, Address: p.Address})
	}
	return near
}

// join has the ledger certify this incarnation's key, and waits for the ledger if it is down.
func (g *gateway) join(ctx context.Context) error {
	key := g.Incarnation.Key()
	started, err := g.startRun(ctx, &v1.StartRunRequest{
		Run: key[:], Cell: g.config.Cell, LinkAddress: g.config.AdvertiseLink, Url: g.config.URL,
		RtmpPort: g.config.PublicRTMPPort, SrtPort: g.config.PublicSRTPort, RtmpsPort: g.config.PublicRTMPSPort,
		IngestHost: g.config.IngestHost, CdnUrl: g.config.CDNURL, HttpsUrl: g.config.httpsURL,
	})
	if err == nil {
		g.Incarnation.Certificate = new(proof.Certificate)
		err = canon.Unmarshal(started.GetCertificate(), g.Incarnation.Certificate)
	}
	if err != nil {
		return fmt.Errorf("join the network: %w", err)
	}
	g.Registry.Join(started.GetLifeUnixMs(), g.config.AdvertiseLink)
	g.useCell()
	first, err := g.Registry.Sync(ctx)
	if err != nil {
		return err
	}
	g.Playlists.Join(uint64(max(first.GetRestoredUnixMs(), 0)))
	g.Fleet = fleet.New(fleet.Config{
		Network: g.Network.Key, Name: g.id.Certificate.Name, Incarnation: g.Incarnation, Rules: first.GetRules(),
		Registry: g.Registry, Ledger: g.ledger, Events: g.Events, DisputeTracker: g.disputes, Memory: g.memory, OnVerdict: g.WithdrawRefuted,
	})
	g.Fleet.UseCell(g.ledger.Standby, started.GetLifeUnixMs())
	g.Fleet.KeepDebtsIn(filepath.Join(g.config.dir(), "debts.v1"))
	g.OwnLink = g.newLinkMonitor()
	g.Peers = peers.New(peers.Config{
		Network: g.Network.Key, Identity: g.id, URL: g.config.URL, Registry: g.Registry, Playlists: g.Playlists, Store: g.Store, Extra: g.Extra,
		Awake: g.cores.Awake, HearsWorkers: g.Fleet.HearsWorkers, UnfiledVerdicts: g.Fleet.UnfiledVerdicts, Headroom: g.Admission.Headroom,
		Used: func() float64 { return g.Admission.Status().Used }, Backlog: g.cores.Lag, LinkDelay: g.linkDelay, OnRefuted: g.NoteRefuted,
		Channels: func() int { return new(g.Admission.Status()).Carried() },
		Ration:   func() ration.Report { return g.Fleet.Load().Ration }, Evicted: g.Admission.Evicted,
		ShareWith: func(reports []ration.Report, evicted []string) {
			g.Fleet.ShareWith(reports)
			g.Admission.EvictedElsewhere(time.Now(), evicted)
		},
	})
	g.live = g.newLiveRoute()
	g.intake = ingest.NewServerWithin(&g.Pipeline, g.memory)
	g.uploads = upload.New(g.intake, &g.Pipeline, g.id.Certificate.Name, peers.NewForwarder(g.Peers))
	g.intake.ReportEncoders, g.Channels.AskEncoders = g.reportEncoders, g.Playlists.ReportEncoders
	g.intake.Slept = g.cores.Slept
	g.intake.Troubles = &g.Channels.Troubles
	g.holdEncoders()
	g.apply(first)
	return nil
}

// apply passes news from the ledger on. Bans take hold before the view that has them counts as fresh.
func (g *gateway) apply(update registry.Update) {
	g.Peers.HeardMoney()
	g.Events.Restored(update.GetRestoredUnixMs())
	g.Apply(update, g.intake)
	if len(update.GetGateways()) > 0 {
		var all []segmentstore.Peer
		for _, gw := range g.Registry.Holders(g.id.Certificate.Name) {
			all = append(all, segmentstore.Peer{Name: gw.GetName(), Address: gw.GetLinkAddress(), Incarnation: proof.Key(gw.GetRun())})
		}
		g.Store.SetPeers(all)
		g.routeEncoders()
	}
	g.Fleet.Apply(update)
}

// trust classifies a peer on the link port.
func (g *gateway) trust(peer identity.Peer) transport.Trust {
	switch {
	case g.Registry.Revoked(peer.Role, peer.Name):
		return transport.Revoked
	case peer.Role != proof.RoleNone:
		return transport.Trusted
	case g.Registry.Worker(peer.Key).GetStanding() == v1.Worker_STANDING_ACTIVE:
		return transport.Bonded
	}
	return transport.Unauthenticated
}
