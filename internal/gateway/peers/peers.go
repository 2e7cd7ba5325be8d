// Package peers follows what a gateway can reach, and what the other gateways can. From that it says when a sender
// would do better elsewhere, and where.
package peers

import (
	"slices"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/extra"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// StartupGrace is how long a new gateway's lack of workers counts as passing.
const StartupGrace = 10 * time.Second

// Config is what a Watch looks at.
type Config struct {
	Network   proof.Key
	Identity  *identity.Identity
	URL       string
	Registry  *registry.Registry
	Playlists *playlink.Client
	Store     *segmentstore.Store
	Extra     *extra.Budget
	// Awake times all silences, so that a gateway that wakes from a pause does not take it for an outage.
	Awake        func() time.Duration
	HearsWorkers func() bool
	// UnfiledVerdicts returns the referees' verdicts that the ledger may lack, against at most so many cheats.
	UnfiledVerdicts func(cheats int) []*work.Verdict
	// OnRefuted is given each output that a witness says is wrong, before that witness counts.
	OnRefuted func(vitals.RefutedOutput)
	// Headroom is how many more channels would be admitted, and Channels how many there are.
	Headroom, Channels func() int
	// Used is the share of its own scarcest resource that they need.
	Used func() float64
	// Backlog is how long messages now wait unread in the process's sockets.
	Backlog func(now time.Time) time.Duration
	// LinkDelay is how long packets now queue on its own link.
	LinkDelay func() time.Duration
	// Ration and Evicted are for its Readiness. ShareWith is given those of the other gateways.
	Evicted   func() []string
	Ration    func() ration.Report
	ShareWith func(reports []ration.Report, evicted []string)
}

// A Watch may be used by any goroutine.
type Watch struct {
	Config
	// GapReports go to their playlist groups directly, or through a gateway that reaches those.
	GapReports *gapreports.Table

	startedAt time.Time
	survey    *survey
	slow      *slowWatch
	refuted   refutedLog
	draining  atomic.Bool
	// These are by Awake: when the money group last answered, when another gateway did, and when the registry last knew of all takedowns.
	moneyHeard, copyHeard, informed atomic.Int64
	// snapshots and backlogs have one for each playlist group.
	snapshots atomic.Pointer[[]health.Snapshot]
	backlogs  []backlog
	// linked says that a playlist group has been reached since the start.
	linked atomic.Bool
	// settled has a channel for each playlist group, on which reads wait out an outage.
	settled []atomic.Pointer[chan struct{}]
}

// New returns a watch, which asks nobody until it is run.
func New(config Config) *Watch {
	w := &Watch{Config: config, GapReports: gapreports.NewTable(config.Playlists), startedAt: time.Now(), survey: newSurvey(), backlogs: make([]backlog, config.Playlists.Groups())}
	w.slow = newSlowWatch(w.delays, func() int { return len(w.Registry.Gateways()) - 1 })
	w.snapshots.Store(new(make([]health.Snapshot, len(w.backlogs))))
	w.settled = make([]atomic.Pointer[chan struct{}], len(w.backlogs))
	for group := range w.settled {
		w.settled[group].Store(new(make(chan struct{})))
	}
	return w
}

func (w *Watch) delays(now time.Time) health.Delays {
	return health.Delays{health.Backlog: w.Backlog(now), health.FullLink: w.LinkDelay()}
}

func (w *Watch) others() []*v1.Gateway {
	return slices.DeleteFunc(slices.Clone(w.Registry.Gateways()), func(g *v1.Gateway) bool { return g.GetName() == w.Identity.Certificate.Name })
}

// Starting reports whether the gateway is within its StartupGrace.
func (w *Watch) Starting() bool { return time.Since(w.startedAt) < StartupGrace }

// Drain says that the gateway is stopping.
func (w *Watch) Drain() { w.draining.Store(true) }

// Draining reports whether it is.
func (w *Watch) Draining() bool { return w.draining.Load() }

// Readiness is quick to show trouble, even that of an election. A gateway that is stopping is ready for nothing.
func (w *Watch) Readiness() vitals.Readiness {
	if w.Draining() {
		return vitals.Readiness{}
	}
	slowness := w.slow.read()
	return vitals.Readiness{
		Money: w.since(&w.moneyHeard) <= moneyLong, Groups: w.Playlists.InTouch(), Copy: w.Store.InTouch(), Workers: w.HearsWorkers(),
		Headroom: w.Headroom(), Channels: w.Channels(), Used: w.Used(), WaitMs: slowness.Delay().Milliseconds(), Avoided: !slowness.avoidedSince.IsZero(),
		Ration: w.Ration(), Evicted: w.Evicted(),
	}
}
