// Package console serves a live view of a network to its staff's browsers. It only reads, unless it is started for moderators.
//
// One loop reads the network, and browsers are answered from its last summary,
// so the load on the ledger does not depend on who is looking. Only one channel's or operator's records are read when they are asked for.
package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/proof"
)

const (
	// period is two segments long, so that one channel makes a level line, and is within
	// the shortest playlist window, so that no gap goes unseen.
	period        = 4 * time.Second
	ledgerTimeout = 5 * time.Second
)

// Config says which network a console shows, and where.
type Config struct {
	Network *identity.Network
	Admin   *identity.Identity
	// Listen is a host:port. Unless it is loopback, URL must be set.
	Listen string
	// URL is where browsers reach the console, if not at Listen.
	URL string
	// Moderator, if set, lets moderators sign in, suspend and resume. It names the bearer of a token, or says why that may not.
	// It is off so that a console on a wall can change nothing. See journal/decisions/staff/moderation.md.
	Moderator func(token string) (name string, _ error)
}

const maxConnections = 1024

// A Console is a port, and what is shown on it.
type Console struct {
	config   Config
	listener net.Listener
	auth     *authenticator

	mu      sync.Mutex
	summary *status.Summary
	// trouble says why the last read failed, and fresh when one last succeeded.
	trouble string
	fresh   time.Time
	history *history
	// revoked is the ledger's refusal of the console's key, after which it shows nothing.
	revoked string

	// gateways is asked only for a channel's page.
	gateways *vitals.Client
	// ledger is asked for records, playback tokens and moderation, and in keyChecks whether the key still holds.
	ledger    manage.Client
	keyChecks rate.Sometimes
}

// Open checks the config and takes the port. It does not need the ledger, whose outage the console shows.
func Open(config Config) (*Console, error) {
	if c := config.Admin.Certificate; c == nil || c.Role != proof.RoleAdmin {
		return nil, errors.New("the console needs an admin's key; name one with --key")
	}
	listener, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return nil, fmt.Errorf("console: %w; name a free address with --listen", err)
	}
	base, err := baseURL(config.URL, listener.Addr().(*net.TCPAddr))
	if err != nil {
		listener.Close()
		return nil, err
	}
	return &Console{
		config: config, listener: listener, auth: newAuthenticator(base, config.Moderator), history: newHistory(time.Now()),
		gateways: vitals.NewClient(config.Network.Key, config.Admin),
		ledger:   manage.New(config.Network, config.Admin), keyChecks: rate.Sometimes{Interval: client.RevocationLease - client.OutagePatience},
	}, nil
}

func baseURL(given string, listening *net.TCPAddr) (*url.URL, error) {
	if given == "" && !listening.IP.IsLoopback() {
		return nil, fmt.Errorf("%s is not loopback, and the console speaks plain HTTP; put an HTTPS proxy in front, and name it with --url", listening)
	}
	base, err := url.Parse(cmp.Or(given, "http://"+listening.String()))
	if err != nil || base.Scheme != "http" && base.Scheme != "https" || base.Hostname() == "" || len(base.Path) > 1 {
		return nil, fmt.Errorf("--url is %q; give a scheme and a host with no path, such as https://console.example.com", given)
	}
	return &url.URL{Scheme: base.Scheme, Host: base.Host, Path: "/"}, nil
}

// Link lets a browser in. The token is in the fragment, which reaches no proxy's log.
func (c *Console) Link() string { return c.auth.base.String() + "#token=" + c.auth.token }

// Run serves until ctx ends.
func (c *Console) Run(ctx context.Context) {
	server := &http.Server{
		Handler: c.handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second,
		MaxHeaderBytes: 64 << 10, ErrorLog: crash.ServerLog(),
	}
	defer server.Close()
	reader := status.NewReader(c.config.Network, c.config.Admin)
	defer reader.Close()
	defer c.gateways.Close()
	defer c.ledger.Close()
	connlimit.BoundRequests(server)
	go server.Serve(connlimit.New("console", maxConnections).Listener(c.listener, nil)) //nolint:errcheck // It returns only when it is closed.

	for ticks := time.Tick(period); ; {
		began := time.Now()
		summary, err := reader.Read(ctx, ledgerTimeout)
		if c.lockIfRefused(err) {
			<-ctx.Done()
			return
		}
		c.record(began, summary, err)
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// checkKey comes before each answer, so that none follows a revocation. It gives up soon, since the console must show an outage.
func (c *Console) checkKey() {
	c.keyChecks.Do(func() {
		ctx, cancel := context.WithTimeout(context.Background(), client.OutagePatience)
		defer cancel()
		_, err := c.ledger.ListMembers(ctx, &tombolav1.ListMembersRequest{})
		c.lockIfRefused(err)
	})
}

// lockIfRefused takes the error of a read that every admin may make.
func (c *Console) lockIfRefused(err error) bool {
	refusal, ok := errors.AsType[*connect.Error](err)
	if !ok || refusal.Code() != connect.CodePermissionDenied {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.revoked == "" {
		slog.Error("the console is locked", "cause", refusal.Message())
	}
	c.revoked = refusal.Message()
	return true
}

func (c *Console) record(at time.Time, summary *status.Summary, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.summary = summary
	current := err == nil || summary.OnStandby()
	if current {
		c.trouble, c.fresh = "", at
	} else {
		c.trouble = err.Error()
	}
	c.history.add(at, summary, current)
}
