package gatelink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/ingest/reportlink"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/rendezvous"
	"github.com/tombola-live/tombola/proof"
)

// This file chooses each channel's gateway.

const (
	// A route is forgotten when it has not been used for routeLife, and is no longer moved after activeFor.
	routeLife, activeFor = time.Minute, 5 * time.Second
	// A channel that has gone back to its first gateway does not do so again for returnPause, in case that sends it away.
	returnPause = time.Minute
)

var (
	errNoGateways = fmt.Errorf("%w: the network has no gateway yet", ingest.ErrUnavailable)

	failures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tombola_ingest_gateway_failures_total", Help: "Requests for encoders that a gateway did not answer, or was unavailable for.",
	})
	failureLog = rate.Sometimes{First: 3, Interval: 5 * time.Second}
)

// A Target is a gateway that can be sent channels.
type Target struct {
	// Address is the host:port of its link, and URL its public one.
	Name, Address, URL string
	Cell               uint32
	// Near says that media reaches it without leaving this machine.
	Near bool
}

func (t Target) forSender() pushclient.Target {
	return pushclient.Target{Base: "https://" + t.Address + Prefix, PublicURL: t.URL}
}

// A Client sends any number of channels to the gateways. It is safe for concurrent use.
type Client struct {
	// OnSessionRequest, if set, answers those that other processes pass on. Set it before the first Announce.
	OnSessionRequest func(ingest.SessionRequest) ingest.SessionAnswer

	http *http.Client
	// ownRoute takes the place of a channel's name in calls that are about the whole process.
	ownRoute string

	mu      sync.Mutex
	targets []Target
	routes  map[string]*route
	// cells has those of the targets. channelCells is empty unless they are several.
	cells        []uint32
	channelCells map[string]knownCell
	reports      map[uint32]*reportlink.Client
	// far has the addresses of the targets in other regions.
	far       map[string]bool
	distances distances
}

// A route is one channel's way to the gateways.
type route struct {
	sender *pushclient.Sender
	// first is where the channel goes when all is well.
	first pushclient.Target

	// The client's lock guards these. outdated says that the gateways have changed since the route was made.
	used, returned time.Time
	outdated       bool
}

// NewClient returns a client that calls as id, and knows no gateway yet.
func NewClient(network proof.Key, id *identity.Identity) *Client {
	transport := pushclient.NewHTTPTransport()
	// HTTP/1.1 gives each segment in flight a connection, so that none waits behind another.
	transport.TLSClientConfig, transport.ForceAttemptHTTP2, transport.Proxy = id.ClientTLS(network, proof.RoleGateway, "http/1.1"), false, nil
	c := &Client{http: &http.Client{Transport: transport}, ownRoute: "/" + id.Certificate.Name, routes: map[string]*route{}}
	c.channelCells, c.reports = map[string]knownCell{}, map[uint32]*reportlink.Client{}
	return c
}

// SetGateways replaces the gateways. Segments in flight go on with the old ones.
func (c *Client) SetGateways(targets []Target) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Equal(c.targets, targets) {
		return
	}
	c.targets, c.cells = targets, cellsOf(targets)
	c.outdateRoutes()
}

func (c *Client) outdateRoutes() {
	for _, r := range c.routes {
		r.outdated = true
	}
}

// route returns a channel's. A new one is kept only once a gateway has accepted a call, since anybody can make up names.
func (c *Client) route(channel string) (*route, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.routes[channel]
	switch {
	case len(c.targets) == 0:
		return nil, errNoGateways
	case r == nil:
		return c.newRoute(channel, new(route)), nil
	case r.outdated:
		r = c.newRoute(channel, r)
		c.routes[channel] = r
	}
	return r, nil
}

// newRoute puts this machine's gateways first, and other regions' last. Each channel has its own order, so that a failed gateway's channels scatter.
func (c *Client) newRoute(channel string, last *route) *route {
	ranked := slices.Clone(c.targets)
	cell, known := c.cellOf(channel)
	if known {
		ranked = c.targetsIn(cell)
	}
	rendezvous.Sort(ranked, channel, func(t Target) rendezvous.Node { return rendezvous.NodeOf(t.Name) })
	var near, others, far []pushclient.Target
	for _, t := range ranked {
		switch {
		case c.far[t.Address]:
			far = append(far, t.forSender())
		case t.Near:
			near = append(near, t.forSender())
		default:
			others = append(others, t.forSender())
		}
	}
	all := slices.Concat(near, others, far)
	sender := pushclient.NewForwarder(c.http, channel, all, last.sender, noteFailure)
	sender.OfOneCell = known
	return &route{sender: sender, first: all[0], used: last.used, returned: last.returned}
}

func (c *Client) keep(channel string, r *route) {
	c.mu.Lock()
	defer c.mu.Unlock()
	r = cmp.Or(c.routes[channel], r)
	c.routes[channel], r.used = r, time.Now()
}

func noteFailure(a pushclient.Attempt) {
	if errors.Is(a.Err, ingest.ErrUnavailable) && !errors.Is(a.Err, ingest.ErrOtherCell) {
		failures.Inc()
		failureLog.Do(func() { slog.Warn("a gateway did not take an encoder's request", "gateway", a.Gateway, "cause", a.Err) })
	}
}

// Run brings channels back to their first gateways, and forgets those that have ended, until ctx ends.
// Otherwise every restart would leave more media crossing between machines.
func (c *Client) Run(ctx context.Context) {
	defer c.http.CloseIdleConnections()
	pace.Repeat(ctx, time.Second, func() {
		unwilling := map[pushclient.Target]bool{}
		for channel, r := range c.displaced() {
			if !unwilling[r.first] {
				unwilling[r.first] = c.bringBack(ctx, channel, r) != nil
			}
		}
	})
}

// displaced drops idle routes, and returns those of the rest that may go back to their first gateways.
func (c *Client) displaced() map[string]*route {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.routes, func(_ string, r *route) bool { return time.Since(r.used) > routeLife })
	maps.DeleteFunc(c.channelCells, func(_ string, cell knownCell) bool { return time.Since(cell.used) > routeLife })
	away := map[string]*route{}
	for channel, r := range c.routes {
		onAir := channel != c.ownRoute && time.Since(r.used) < activeFor
		if onAir && time.Since(r.returned) > returnPause && r.sender.Current() != r.first.Base {
			away[channel] = r
		}
	}
	return away
}

// bringBack moves a channel, from its next segment on, if its first gateway has room for it.
func (c *Client) bringBack(ctx context.Context, channel string, r *route) error {
	ctx, cancel := context.WithTimeout(ctx, push.Quiet)
	defer cancel()
	onlyFirst := pushclient.NewForwarder(c.http, channel, []pushclient.Target{r.first}, nil, nil)
	if _, err := askThrough(ctx, onlyFirst, channel, callWelcome, channel); err != nil {
		return err
	}
	r.sender.MoveTo(r.first.Base)
	c.mu.Lock()
	defer c.mu.Unlock()
	r.returned = time.Now()
	return nil
}
