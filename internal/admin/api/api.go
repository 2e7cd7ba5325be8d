// Package api is the HTTP API, by which a platform's backend manages accounts and channels.
//
// It calls the ledger as the admin, and as the accounts whose keys are in its folder. Tokens say who may have it do so.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/internal/transport/proxies"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxConnections = 1024
	// callTimeout is how long the ledger has to answer a request.
	callTimeout = 15 * time.Second
)

// An empty list is written as [], so a generated client need not allow for null.
func init() { huma.DefaultArrayNullable = false }

// Config says which network an API manages, and where it serves.
type Config struct {
	Network *identity.Network
	Admin   *identity.Identity
	Tokens  Tokens
	// AccountKey returns the path of the key of an account that is hosted here.
	AccountKey func(account string) string
	// Listen is a host:port. Unless it is loopback, TLS or Behind must be set.
	Listen string
	TLS    *tls.Config
	// Behind lists the proxies that take TLS off for it. If there are any, others may ask only for its health and metrics.
	Behind proxies.List
}

// A Server is a port, and the API on it.
type Server struct {
	config   Config
	listener net.Listener
	admin    manage.Client
	gateways *vitals.Client
	api      huma.API
	metrics  metrics
	// rates holds a *rate.Limiter for each token's name.
	rates sync.Map
	// queues holds the turns of each account, and under no name those of all.
	queues  sync.Map
	revoked atomic.Pointer[error]
	// ledgerAnswers reports whether it has just now.
	ledgerAnswers func(context.Context) bool
	// oldTokensBound says that every token from an earlier release is bound to its account.
	oldTokensBound atomic.Bool
}

// Open checks the config and takes the port.
func Open(config Config) (*Server, error) {
	if c := config.Admin.Certificate; c == nil || c.Role != proof.RoleAdmin {
		return nil, errors.New("the API needs an admin's key; name one with --key")
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("API: %w; name a free address with --listen", err)
	}
	if config.TLS == nil && len(config.Behind) == 0 && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		listener.Close()
		return nil, fmt.Errorf("%s is not loopback, so tokens would travel in the clear; add --tls-cert and --tls-key, or name your ingress with --behind", config.Listen)
	}
	return &Server{
		config: config, listener: listener, metrics: newMetrics(),
		admin: manage.New(config.Network, config.Admin), gateways: vitals.NewClient(config.Network.Key, config.Admin),
	}, nil
}

// URL is the base of every path.
func (s *Server) URL() string {
	address := s.listener.Addr().(*net.TCPAddr)
	if s.config.TLS == nil {
		return "http://" + address.String()
	}
	// Nobody can dial "every address", so the certificate says what to call it.
	if names := s.config.TLS.Certificates[0].Leaf.DNSNames; address.IP.IsUnspecified() && len(names) > 0 {
		return fmt.Sprintf("https://%s:%d", names[0], address.Port)
	}
	return "https://" + address.String()
}

// Run serves until ctx ends, and lets the requests in hand finish.
func (s *Server) Run(ctx context.Context) {
	defer s.admin.Close()
	defer s.gateways.Close()
	server := &http.Server{
		Handler: s.handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 2 * callTimeout,
		MaxHeaderBytes: 16 << 10, ErrorLog: crash.ServerLog(),
	}
	defer server.Close()
	go s.bindOldTokensAtStart(ctx)
	slots := maxConnections
	if s.config.TLS != nil {
		slots *= 2 // Each takes two.
	}
	connlimit.BoundRequests(server)
	go server.Serve(connlimit.New("api", slots).Listener(s.listener, s.config.TLS)) //nolint:errcheck // It retries failed accepts, and returns when it is closed.
	<-ctx.Done()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Second)
	defer cancel()
	_ = server.Shutdown(ctx) // Close ends whatever is left.
}

func (s *Server) handler() http.Handler {
	mux, config := http.NewServeMux(), huma.DefaultConfig("Tombola", "1")
	// The library's page of docs loads scripts from another site, and its hook adds a field to every answer.
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.RejectUnknownQueryParameters = true
	format := huma.Format{Marshal: writeAnswer, Unmarshal: huma.DefaultJSONFormat.Unmarshal}
	config.Formats = map[string]huma.Format{"application/json": format, "json": format}
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	s.api = humago.New(mux, config)
	s.routeAccounts()
	s.routeFund()
	s.routeChannels()
	s.routeCues()
	s.routeRestreams()
	s.routeRecordings()
	s.routePlayback()
	s.routeReports()
	s.routeTokens()
	s.routeProbes()
	s.describeWebhooks()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Every body is JSON, whatever curl calls it. No cookie opens this API, so a foreign form gains nothing by that.
		r.Header.Set("Content-Type", "application/json")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		if s.bypassesProxies(r) {
			_ = huma.WriteErr(s.api, humago.NewContext(&huma.Operation{}, r, w), http.StatusForbidden, "the API takes calls only through its ingress, and "+r.RemoteAddr+" is not in --behind")
			return
		}
		if status, cause := misdirected(mux, r); status != 0 {
			_ = huma.WriteErr(s.api, humago.NewContext(&huma.Operation{}, r, w), status, cause)
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func (s *Server) bypassesProxies(r *http.Request) bool {
	return len(s.config.Behind) > 0 && !s.config.Behind.Has(r.RemoteAddr) && !slices.Contains([]string{"/healthz", "/readyz", "/metrics"}, r.URL.Path)
}

// misdirected refuses a request that no call takes. It refuses an empty filter too, which would select everything.
func misdirected(mux *http.ServeMux, r *http.Request) (status int, cause string) {
	if _, pattern := mux.Handler(r); pattern == "" {
		return http.StatusNotFound, "no call has this method and path; /openapi.json lists them all"
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return http.StatusBadRequest, "the query cannot be read: " + err.Error()
	}
	if text, _ := url.QueryUnescape(r.URL.RawQuery); !utf8.ValidString(r.URL.Path) || !utf8.ValidString(text) {
		return http.StatusUnprocessableEntity, "the URL has an escape that is not UTF-8"
	}
	for _, filter := range []string{"account", "channel", "state", "from", "to"} {
		if query.Has(filter) && query.Get(filter) == "" {
			return http.StatusUnprocessableEntity, filter + " is empty; give it a value, or leave it out"
		}
	}
	return 0, ""
}
