// Package ops serves a node's private port: metrics, health checks and profiles.
package ops

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/internal/version"
)

const maxConnections = 256

// ErrAvoided is for a health check. It says that the node can serve, but that new connections would do better elsewhere.
var ErrAvoided = errors.New("avoided")

// A Probe is how a node tells /readyz whether it can serve.
type Probe struct {
	ready atomic.Bool
	check atomic.Pointer[func() error]
}

// Ready says that the node has finished starting.
func (p *Probe) Ready() { p.ready.Store(true) }

// Health sets a cheap check that runs on every request for /readyz.
func (p *Probe) Health(check func() error) { p.check.Store(&check) }

// Reset says that the node is starting again.
func (p *Probe) Reset() {
	p.ready.Store(false)
	p.check.Store(nil)
}

func (p *Probe) state(ctx context.Context) error {
	if ctx.Err() != nil {
		return errors.New("stopping")
	}
	if check := p.check.Load(); check != nil {
		if err := (*check)(); err != nil {
			return err
		}
	}
	if !p.ready.Load() {
		return errors.New("starting")
	}
	return nil
}

// Run serves the private port for as long as node runs, which includes its draining
// after ctx ends. An empty address serves nothing.
func Run(ctx context.Context, address string, node func(*Probe) error) error {
	probe := new(Probe)
	stop, err := probe.Serve(ctx, address, func(address string) (net.Listener, error) { return net.Listen("tcp", address) }, nil)
	if err != nil {
		return err
	}
	defer stop()
	return node(probe)
}

// Serve serves the private port until stop is called. Once handedOver is closed, it keeps no connection open, so that callers reach its successor.
func (p *Probe) Serve(ctx context.Context, address string, listen func(string) (net.Listener, error), handedOver <-chan struct{}) (stop func(), _ error) {
	if address == "" {
		return func() {}, nil
	}
	listener, err := listen(address)
	if err != nil {
		return nil, fmt.Errorf("ops port: %w; set ops to a free address", err)
	}
	server := &http.Server{
		Handler: p.handler(ctx), ErrorLog: crash.ServerLog(),
		ReadHeaderTimeout: 5 * time.Second, MaxHeaderBytes: 16 << 10,
	}
	connlimit.BoundRequests(server)
	go server.Serve(connlimit.New("ops", maxConnections).Listener(listener, nil)) //nolint:errcheck // It returns only when it is closed.
	stopped := make(chan struct{})
	go func() {
		select {
		case <-handedOver:
			server.SetKeepAlivesEnabled(false)
		case <-stopped:
		}
	}()
	return func() { close(stopped); server.Close() }, nil
}

func (p *Probe) handler(ctx context.Context) http.Handler {
	mux := http.NewServeMux()
	metrics := promhttp.HandlerFor(prometheus.DefaultGatherer, promhttp.HandlerOpts{ErrorLog: crash.ServerLog()})
	mux.Handle("GET /metrics", promhttp.InstrumentMetricHandler(prometheus.DefaultRegisterer, metrics))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		// Only 404 has HAProxy keep the connections that a drain is there to finish.
		drains := r.URL.Query().Get("stopping") == "404"
		if err := p.state(ctx); err != nil && (drains || !errors.Is(err, ErrAvoided)) {
			status := http.StatusServiceUnavailable
			if drains && (ctx.Err() != nil || errors.Is(err, ErrAvoided)) {
				status = http.StatusNotFound
			}
			http.Error(w, errors.Join(err, version.Mismatch()).Error(), status)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	mux.HandleFunc("/debug/pprof/", local(pprof.Index))
	mux.HandleFunc("/debug/pprof/profile", local(pprof.Profile))
	mux.HandleFunc("/debug/pprof/symbol", local(pprof.Symbol))
	mux.HandleFunc("/debug/pprof/trace", local(pprof.Trace))
	return mux
}

// local keeps a handler for this machine. Profiles show a node's insides, and slow it for as long as the caller likes.
func local(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		remote, _ := netip.ParseAddrPort(r.RemoteAddr)
		own, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		here := remote.Addr().IsLoopback() || remote.Addr() == own.AddrPort().Addr().Unmap()
		// A proxy on this machine speaks for somebody else, and so does a browser that a page has sent here.
		relayed := r.Header.Get("X-Forwarded-For") != "" || r.Header.Get("Forwarded") != "" || r.Header.Get("Sec-Fetch-Site") == "cross-site"
		if !here || relayed {
			http.Error(w, "profiles are served only to the node's own machine; log in there, or forward the port with ssh -L", http.StatusForbidden)
			return
		}
		handler(w, r)
	}
}
