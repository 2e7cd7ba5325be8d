package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/enrolment"
	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/othercells"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/gateway/status"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/ports"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/hugepages"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/web"
)

// drainTimeout allows for a last segment's 6 s, and for handing on what the gateway holds.
const drainTimeout = deadlines.Forget

// leaveTimeout is short, since a ledger that is not told only takes the gateway for dead.
const leaveTimeout = 500 * time.Millisecond

// Run serves until ctx ends, then finishes what it has taken and hands on what it holds.
func Run(ctx context.Context, config Config) error {
	if err := config.complete(); err != nil {
		return err
	}
	if !config.Simulated {
		debug.SetMemoryLimit(int64(config.MemoryMB) << 20)
	}
	g, err := open(ctx, config)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer g.ledger.Close()
	bound, err := listen(config)
	defer bound.close()
	if err != nil {
		return err
	}
	joining, joined := enrolment.Joining(ctx, config.Leaves)
	defer joined()
	if err := g.join(joining); errors.Is(joining.Err(), context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}

	g.Store.Playlist = g.live.TryCurrent
	// The core outlives ctx, because draining needs it.
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	core, life := errgroup.WithContext(life)
	if !config.Simulated {
		for _, metrics := range []prometheus.Collector{g.Fleet, g.Admission, budgetMetric(g.memory)} {
			prometheus.MustRegister(metrics)
			defer prometheus.Unregister(metrics)
		}
		core.Go(func() error { paceCollector(life); return nil })
		core.Go(func() error { hugepages.Run(life); return nil })
	}
	for _, loop := range []func(context.Context){
		g.Fleet.Run, g.OwnLink.Run, g.gateways.Run, g.keepSources(), g.restreams.Run,
		func(ctx context.Context) { g.RenewCertificate(ctx, g.ledger, g.Playlists.Date) },
		func(ctx context.Context) { g.MakeSlates(ctx, g.ledger) },
		func(ctx context.Context) { g.Events.Run(ctx, g.Playlists) },
		func(ctx context.Context) { g.Events.PostPayouts(ctx, g.ledger.Payouts) },
		func(ctx context.Context) { g.Events.ReportPayouts(ctx, g.ledger, g.Playlists) },
		g.reportAudience, g.reportFormats,
		func(ctx context.Context) { g.Peers.Run(ctx, g.dropPinnedSenders) },
		func(ctx context.Context) {
			admission.Watch(ctx, g.Admission, g.Fleet, &g.cores, g.Link, g.Store, g.Playlists.CutOff)
		},
	} {
		core.Go(func() error { loop(life); return nil })
	}
	for _, loop := range []func(context.Context) error{g.Playlists.Run, g.playlistRelays.Run, g.cores.Run, g.Store.Run, g.readers.Run} {
		core.Go(func() error { return loop(life) })
	}
	for number := 0; config.EventWebhook != "" && number < g.Playlists.Groups(); number++ {
		core.Go(func() error { g.Events.Relay(life, g.Playlists.Outbox(number), g.Registry.ConfirmLease); return nil })
	}
	core.Go(func() error { return g.Registry.Follow(life, g.apply) })
	routes, otherCells := g.routes(), g.newProxy()
	core.Go(func() error {
		port := transport.NewLinkServer(g.trust, sharesOf(config.MemoryMB).link)
		calls := peers.WithForwarded(status.Handler(life, g.Incarnation.Key(), g.config.Location, g.Peers, g.Fleet, port, g.Channels, g.Admission, g.Awake), g.uploads.Forwarded)
		calls = vitals.WithTestimony(peers.WithSeen(calls, g.Playlists.RestoreEpoch(), g.live.LastSeen), g.Peers.Testify)
		links := g.judgingFrames(g.Fleet.Protocol(work.Protocol), g.Fleet.Protocol(work.ProtocolWithoutParts),
			fleet.Outdated(1), fleet.Outdated(2), g.Store.Protocol(), g.playlistRelays.Protocol())
		return port.Serve(life, bound.link, g.id.ServerTLS(g.Network.Key), g.judgingRequests(otherCells.WithPassed(g.withIngestLink(calls), routes)), links...)
	})

	serving, cancel := g.afterDrainTime(ctx, bound)
	defer cancel(nil)
	context.AfterFunc(life, func() { cancel(context.Cause(life)) })
	err = g.serve(serving, bound, otherCells, routes)
	stop()
	if err = errors.Join(err, core.Wait()); client.Restored(err) && config.Cell != 0 {
		g.leaveLostCell()
	}
	if g.endLease(); err == nil && config.Leaves {
		g.leaveNetwork()
	}
	return err
}

// endLease comes once nothing is served any more.
func (g *gateway) endLease() {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	if err := g.Registry.Leave(ctx, g.Incarnation.Key()); err != nil {
		slog.Info("the ledger was not told that this gateway has stopped", "error", err)
	}
}

// serve runs the public ports, and then drains.
func (g *gateway) serve(ctx context.Context, bound listeners, otherCells *othercells.Proxy, routes http.Handler) error {
	stopHTTP := g.serveHTTP(bound, otherCells.Handler(routes))
	defer stopHTTP()
	encoders, ctx := errgroup.WithContext(ctx)
	encoders.Go(func() error { return bound.encoders.Serve(ctx, g.encoders) })
	if g.config.Health != nil {
		g.config.Health(g.Peers.Ready)
	}
	if g.config.Ready != nil {
		g.config.Ready()
	}
	slog.Info("gateway is serving", "name", g.id.Certificate.Name, "url", g.config.URL, "memory_mb", g.config.MemoryMB, "run", g.Incarnation.Key())

	<-ctx.Done()
	if client.Restored(context.Cause(ctx)) {
		stopHTTP() // Players ask again on a new connection, where a 503 would end them.
		// Nothing that it holds can be listed or handed on, so it waits for nothing. The process goes on, and so do the offers of its kept sources.
		g.Peers.Drain()
		_ = g.uploads.Drain(ctx)
		return nil
	}
	g.Peers.Drain()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	undrained, err := g.uploads.Drain(ctx), encoders.Wait()
	cancel()
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), drainTimeout) // SRT's buffers may have taken all that time.
	defer cancel()
	var last errgroup.Group
	last.Go(func() error { g.encoders.AwaitKeptSources(); g.intake.AwaitKeptSources(); return nil })
	if g.Drain(ctx) == nil {
		last.Go(func() error { return g.Store.Drain(ctx) })
		last.Go(func() error {
			err := g.Fleet.CloseBooks(ctx)
			g.booksClosed = err == nil
			return err
		})
	}
	undrained = errors.Join(undrained, last.Wait())
	g.uploads.AwaitAnswers(ctx)
	g.intake.AwaitKeptSources() // Those of the last files that were refused.
	if err := errors.Join(undrained, ctx.Err()); err != nil {
		slog.Warn("the gateway stopped before it had drained", "error", err)
	}
	return err
}

func (g *gateway) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/live/", g.uploads)
	mux.Handle("/push/", httppush.New(g.intake, &g.Pipeline))
	g.onlyOwnCell(g.playback()).Mount(mux)
	player := g.readers.Handler(g.gate().LimitFraming(web.Player(g.Network.Key, g.Registry.Spares)))
	mux.Handle("/watch/", player)
	mux.Handle("/embed/", player)
	mux.Handle("/{$}", player)
	return mux
}

type listeners struct {
	http, https, link net.Listener
	tls               *tls.Config
	encoders          *ports.Ports
}

// listen binds before joining, so that a second gateway of one name does not displace the first.
func listen(config Config) (l listeners, err error) {
	if l.link, err = transport.Listen(config.Link); err != nil {
		return l, fmt.Errorf("gateway.link: %w", err)
	}
	if config.HTTPS+config.RTMPS != "" {
		if l.tls, err = loadTLS(config); err != nil {
			return l, err
		}
	}
	if l.http, err = config.Ports.listen(config.HTTP); err != nil {
		return l, fmt.Errorf("gateway.http: %w", err)
	}
	if config.HTTPS != "" {
		if l.https, err = config.Ports.listen(config.HTTPS); err != nil {
			return l, fmt.Errorf("gateway.https: %w", err)
		}
	}
	l.encoders, err = ports.Listen(ports.Config{Section: "gateway", RTMP: config.RTMP, RTMPS: config.RTMPS, SRT: config.SRT, TLS: l.tls, Balancers: config.balancers})
	return l, err
}

func (l listeners) close() {
	if l.encoders != nil {
		l.encoders.Close()
	}
	for _, listener := range []net.Listener{l.http, l.https, l.link} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}
