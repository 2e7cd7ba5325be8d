package api

import (
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/crash"
)

// This file serves load balancers and Prometheus.

// Anyone may ask /readyz, so the ledger is asked at most once in readyEvery.
const readyEvery, readyTimeout = time.Second, 2 * time.Second

type metrics struct {
	registry *prometheus.Registry
	calls    *prometheus.CounterVec
	seconds  prometheus.Histogram
}

func newMetrics() metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return metrics{
		registry,
		promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: "tombola_api_calls_total", Help: "Calls, by operation and status."}, []string{"operation", "status"}),
		promauto.With(registry).NewHistogram(prometheus.HistogramOpts{Name: "tombola_api_call_seconds", Help: "Time to answer a call."}),
	}
}

func (m metrics) count(operation string, status int, took time.Duration) {
	m.calls.WithLabelValues(operation, strconv.Itoa(status)).Inc()
	m.seconds.Observe(took.Seconds())
}

type probeAnswer struct {
	Status string `json:"status" enum:"ok"`
}

const ledgerIsOut = "the ledger does not answer; see `tombola status`"

func (s *Server) newLedgerProbe() func(context.Context) bool {
	var ready atomic.Bool
	asking := rate.Sometimes{Interval: readyEvery}
	return func(ctx context.Context) bool {
		asking.Do(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readyTimeout)
			defer cancel()
			ready.Store(s.checkKey(ctx) == nil)
		})
		return ready.Load()
	}
}

func (s *Server) routeProbes() {
	ok := &body[probeAnswer]{probeAnswer{"ok"}}
	huma.Register(s.api, huma.Operation{OperationID: "checkAlive", Method: http.MethodGet, Path: "/healthz", Summary: "Answer while the process runs"},
		func(context.Context, *struct{}) (*body[probeAnswer], error) { return ok, nil })

	s.ledgerAnswers = s.newLedgerProbe()
	huma.Register(s.api, huma.Operation{OperationID: "checkReady", Method: http.MethodGet, Path: "/readyz", Summary: "Answer 200 while the ledger does, and otherwise 503"},
		func(ctx context.Context, _ *struct{}) (*body[probeAnswer], error) {
			ready := s.ledgerAnswers(ctx)
			if s.revocation() != nil {
				return nil, huma.Error503ServiceUnavailable("the API's admin key is revoked; start it with another")
			}
			if !ready {
				return nil, huma.Error503ServiceUnavailable(ledgerIsOut)
			}
			return ok, nil
		})

	scrape := promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{ErrorLog: crash.ServerLog()})
	register(s, call{"getMetrics", "GET /metrics", ScopeRead, "Show the API's own metrics, for Prometheus", 0},
		func(_ context.Context, token Token, _ *struct{}) (*huma.StreamResponse, error) {
			if token.Account != "" {
				return nil, money.Refuse(money.Denied, "a token for one account cannot read the API's metrics")
			}
			return &huma.StreamResponse{Body: func(ctx huma.Context) {
				r, w := humago.Unwrap(ctx)
				scrape.ServeHTTP(w, r)
			}}, nil
		})
}
