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

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/fleet"
	"github.com/tombola-live/tombola/internal/gateway/peers"
	"github.com/tombola-live/tombola/internal/gateway/status"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/ingest/rtmp"
	"github.com/tombola-live/tombola/internal/ingest/srt"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/web"
)

// drainTimeout allows for a last segment's 6 s, and for handing on what the gateway holds.
const drainTimeout = 12 * time.Second

// Run serves until ctx ends, then finishes what it has taken and hands on what it holds.
func Run(ctx context.Context, config Config) error {
	if err := config.complete(); err != nil {
		return err
	}
	debug.SetMemoryLimit(int64(config.MemoryMB) << 20)
	g, err := open(config)
	if err != nil {
		return err
	}
	defer g.ledger.Close()
	ports, err := listen(config)
	defer ports.close()
	if err != nil {
		return err
	}
	if err := g.join(ctx); errors.Is(ctx.Err(), context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	for _, metrics := range []prometheus.Collector{g.Fleet, g.Admission, budgetMetric(g.memory)} {
		prometheus.MustRegister(metrics)
		defer prometheus.Unregister(metrics)
	}

	// The core outlives ctx, because draining needs it.
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	core, life := errgroup.WithContext(life)
	for _, loop := range []func(context.Context){
		g.Fleet.Run, paceCollector,
		func(ctx context.Context) { g.Events.Run(ctx, g.Playlists) },
		func(ctx context.Context) { g.Peers.Run(ctx, g.intake.SendAway) },
		func(ctx context.Context) { admission.Watch(ctx, g.Admission, g.Fleet, &g.cores, g.Link, g.Store) },
	} {
		core.Go(func() error { loop(life); return nil })
	}
	for _, loop := range []func(context.Context) error{g.Playlists.Run, g.homes.Run, g.cores.Run, g.Store.Run, g.readers.Run} {
		core.Go(func() error { return loop(life) })
	}
	for number := 0; config.EventWebhook != "" && number < g.Playlists.Groups(); number++ {
		core.Go(func() error { g.Events.Relay(life, g.Playlists.Outbox(number), g.Registry.Confirm); return nil })
	}
	core.Go(func() error { return g.Registry.Follow(life, g.apply) })
	core.Go(func() error {
		port := transport.NewLinkServer(g.trust, sharesOf(config.MemoryMB).link)
		vitals := peers.WithForwarded(status.Handler(life, g.Incarnation.Key(), g.Peers, g.Fleet, port, g.Channels, g.Awake), g.uploads.Forwarded)
		return port.Serve(life, ports.link, g.id.ServerTLS(g.Network.Key), vitals, g.Fleet.Protocol(), fleet.Outdated(1), fleet.Outdated(2), g.Store.Protocol(), g.homes.Protocol())
	})

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(life, cancel)
	err = g.serve(ctx, ports)
	stop()
	return errors.Join(err, core.Wait())
}

// serve runs the public ports, and then drains.
func (g *gateway) serve(ctx context.Context, ports ports) error {
	defer g.serveHTTP(ports, g.routes())()
	encoders, ctx := errgroup.WithContext(ctx)
	for _, l := range []net.Listener{ports.rtmp, ports.rtmps} {
		if l != nil {
			encoders.Go(func() error { return rtmp.Serve(ctx, g.intake, l) })
		}
	}
	if ports.srt != nil {
		encoders.Go(func() error { return srt.Serve(ctx, g.intake, ports.srt) })
	}
	if g.config.Health != nil {
		g.config.Health(g.Peers.Health)
	}
	if g.config.Ready != nil {
		g.config.Ready()
	}
	slog.Info("gateway is serving", "name", g.id.Certificate.Name, "url", g.config.URL, "memory_mb", g.config.MemoryMB, "run", g.Incarnation.Key())

	<-ctx.Done()
	g.Peers.Drain()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	undrained, err := g.uploads.Drain(ctx), encoders.Wait()
	var last errgroup.Group
	if g.Drain(ctx) == nil {
		last.Go(func() error { return g.Store.Drain(ctx) })
		last.Go(func() error { return g.Fleet.CloseBooks(ctx) })
	}
	undrained = errors.Join(undrained, last.Wait())
	g.uploads.AwaitAnswers(ctx)
	if err := errors.Join(undrained, ctx.Err()); err != nil {
		slog.Warn("the gateway stopped before it had drained", "error", err)
	}
	return err
}

func (g *gateway) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/live/", g.uploads)
	mux.Handle("/push/", httppush.New(g.intake, &g.Pipeline))
	g.playback().Mount(mux)
	player := g.readers.Handler(web.Player(g.Network.Key, g.Registry.Spares))
	mux.Handle("/watch/", player)
	mux.Handle("/{$}", player)
	return mux
}

type ports struct {
	http, https, link, rtmp, rtmps net.Listener
	tls                            *tls.Config
	srt                            *srt.Listener
}

// listen binds before joining, so that a second gateway of one name does not displace the first.
func listen(config Config) (p ports, err error) {
	if p.link, err = transport.Listen(config.Link); err != nil {
		return p, fmt.Errorf("gateway.link: %w", err)
	}
	if config.HTTPS+config.RTMPS != "" {
		p.tls, err = loadTLS(config)
	}
	bind := func(key, address string) (l net.Listener) {
		if err == nil && (address != "" || key == "http") {
			if l, err = net.Listen("tcp", address); err != nil {
				err = fmt.Errorf("gateway.%s: %w", key, err)
			}
		}
		return l
	}
	p.http, p.https, p.rtmp = bind("http", config.HTTP), bind("https", config.HTTPS), bind("rtmp", config.RTMP)
	if l := bind("rtmps", config.RTMPS); l != nil {
		// Encoders name no protocol, or one that the https port does not have.
		p.rtmps = tls.NewListener(l, &tls.Config{GetCertificate: p.tls.GetCertificate})
	}
	if config.SRT != "" && err == nil {
		if p.srt, err = srt.Listen(config.SRT); err != nil {
			err = fmt.Errorf("gateway.srt: %w", err)
		}
	}
	return p, err
}

func (p ports) close() {
	if p.srt != nil {
		p.srt.Close()
	}
	for _, l := range []net.Listener{p.http, p.https, p.link, p.rtmp, p.rtmps} {
		if l != nil {
			_ = l.Close()
		}
	}
}
