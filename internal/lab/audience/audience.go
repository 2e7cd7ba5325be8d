// Package audience is everyone who talks HTTP to the gateways in a run: broadcasters, the observer, players and probes.
//
// A channel's broadcaster and its observer are always in one process, so a wait is timed on one clock.
package audience

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/proof"
)

// Config says which share of a plan to play.
type Config struct {
	Plan    *scenario.Plan
	Cluster *cluster.Cluster
	// The process plays each channel and viewer whose index is Shard, modulo Shards.
	Shard, Shards int
	Clock         record.Clock
	Record        *record.Writer
	// Clips is empty without real video.
	Clips map[scenario.Clip]*footage.Clip
	// Dial, if set, takes the place of the network.
	Dial pushclient.Dial
}

// Shards returns how many processes a plan needs, for open files and for CPU.
func Shards(plan *scenario.Plan) int {
	var bytesPerSecond float64
	for _, c := range plan.Channels {
		if c.Format != "" {
			bytesPerSecond += float64(c.Kbps) * 1000 / 8
		} else {
			bytesPerSecond += c.Bytes.Median() / c.Period.Seconds()
		}
	}
	return 1 + max((len(plan.Channels)-1)/750, len(plan.Viewers)/2000, plan.Scenario.Viewers.Crowd/4000, int(bytesPerSecond/50e6))
}

type audience struct {
	Config
	ladder    []proof.Profile
	urls      []string
	gateways  []*origin
	push      *http.Client
	poison    scenario.Poison
	witnesses sync.WaitGroup
	// tokens has one for each channel that turns private, by name.
	tokens map[string]string
	// inCrowd says that this is the audience of one player of the crowd.
	inCrowd bool
}

// urlsFrom lists all gateways: the given one, the others of its cell, and then the rest.
func (a *audience) urlsFrom(gateway int) []string {
	var near, far []string
	for step := range a.urls {
		if i := (gateway + step) % len(a.urls); a.Cluster.Gateways[i].Cell == a.Cluster.Gateways[gateway].Cell {
			near = append(near, a.urls[i])
		} else {
			far = append(far, a.urls[i])
		}
	}
	return slices.Concat(near, far)
}

// Run returns when the load is over and the last segments have been seen.
func Run(ctx context.Context, cfg Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &audience{Config: cfg, poison: cfg.Plan.Poison(), ladder: cfg.Plan.Settings.Renditions(), push: pushclient.NewHTTPClient()}
	senders := &dialer{shard: cfg.Shard, standIn: cfg.Dial, forSenders: true}
	transport, dialer := a.push.Transport.(*http.Transport), &dialer{shard: cfg.Shard, standIn: cfg.Dial}
	transport.Proxy, transport.DialContext = nil, pushclient.Watched(senders.dial)
	for _, n := range cfg.Cluster.Gateways {
		a.urls = append(a.urls, n.URL())
		a.gateways = append(a.gateways, &origin{address: strings.TrimPrefix(n.URL(), "http://"), dialer: dialer, faults: faultsOf(cfg.Plan, n.Name)})
	}
	if err := a.getTokens(ctx); err != nil {
		return err
	}
	var broadcasters []*broadcaster
	var encoders []*encoder
	for i := cfg.Shard; i < len(cfg.Plan.Channels); i += cfg.Shards {
		c := &cfg.Plan.Channels[i]
		owner, err := identity.Load(cfg.Cluster.AccountKey(cfg.Plan.Accounts[c.Account].Name))
		if err != nil {
			return err
		}
		if c.Format != "" {
			encoders = append(encoders, a.newEncoder(c, owner))
			continue
		}
		b, err := a.newBroadcaster(c, owner)
		if err != nil {
			return fmt.Errorf("%s: %w", c.Name, err)
		}
		broadcasters = append(broadcasters, b)
	}
	var actors sync.WaitGroup
	for _, e := range encoders {
		actors.Go(func() { e.run(ctx) })
	}
	for _, b := range broadcasters {
		actors.Go(func() { b.run(ctx) })
		for rendition, from := range a.Plan.ObservedFrom(b.channel.Index) {
			actors.Go(func() {
				if from != record.Never && a.Clock.Sleep(ctx, from) {
					a.observe(ctx, b.channel, rendition, b.schedule)
				}
			})
		}
	}
	for i := cfg.Shard; i < len(cfg.Plan.Viewers); i += cfg.Shards {
		actors.Go(func() { a.probe(ctx, i) })
		// The rest stand for the caches of fetch_all.
		if i < cfg.Plan.Scenario.Viewers.Count {
			actors.Go(func() { a.watch(ctx, i) })
		}
	}
	for i := cfg.Shard; i < cfg.Plan.Scenario.Viewers.Crowd; i += cfg.Shards {
		actors.Go(func() { a.joinCrowd(ctx, i) })
	}
	for i := cfg.Shard; i < len(cfg.Plan.Channels); i += cfg.Shards {
		if c := &cfg.Plan.Channels[i]; a.turnsPrivate(c) {
			actors.Go(func() { a.intrude(ctx, c) })
		}
	}
	actors.Wait()
	a.witnesses.Wait()
	return nil
}
