// Package peers follows what a gateway can reach, and what the other gateways can. From that it says when a sender
// would do better elsewhere, and where.
package peers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/gapreports"
	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/lifeline"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// A gateway asks one other every askEvery, or askedPeers while it is in trouble or stopping.
	askEvery, askTimeout, askedPeers = 250 * time.Millisecond, 500 * time.Millisecond, 4
	// moneyQuiet covers four reads of the money group.
	moneyQuiet = time.Second
	// copyQuiet comes on top of the second that a ping may take to show a peer's silence.
	copyQuiet = 500 * time.Millisecond
	// outage outlasts an election.
	outage = 2500 * time.Millisecond
	// calmAfter outlasts the backlog of a trouble, and the moves of its senders.
	calmAfter = 10 * time.Second
	// StartupGrace is how long a new gateway's lack of workers counts as passing.
	StartupGrace = 10 * time.Second
)

// Config is what a Watch looks at.
type Config struct {
	Network   proof.Key
	Identity  *identity.Identity
	URL       string
	Registry  *registry.Registry
	Playlists *playlink.Client
	Store     *segmentstore.Store
	// Lifelines is run by the Watch.
	Lifelines *lifeline.Watch
	// Awake times all silences, so that a gateway that wakes from a pause does not take it for an outage.
	Awake        func() time.Duration
	HearsWorkers func() bool
	// UnfiledVerdicts returns the referees' verdicts that the ledger may lack, against at most so many cheats.
	UnfiledVerdicts func(cheats int) []*work.Verdict
	// Headroom is how many more channels would be admitted, and Channels how many there are.
	Headroom, Channels func() int
	// MeanWait is how long its segments now wait after their last byte.
	MeanWait func() time.Duration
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
	draining  atomic.Bool
	// moneyHeard is when the money group last answered, and copyHeard another gateway, by Awake.
	moneyHeard, copyHeard atomic.Int64
	// lastAnswer is when another gateway last told this one its news.
	lastAnswer atomic.Pointer[moment]
	// outlastedRead is when the copy was asked for that another gateway's has outlasted.
	outlastedRead atomic.Pointer[time.Time]
	// exitedRead is when the copy was asked for that the ledger's exit has kept current.
	exitedRead atomic.Pointer[time.Time]
	// troubled is when this gateway last saw trouble in the network, as time since startedAt.
	troubled  atomic.Int64
	standings atomic.Pointer[standings]
	backlogs  []backlog
	// linked says that a playlist group has been reached since the start.
	linked atomic.Bool
	// settled has a channel for each playlist group, on which reads wait out an outage.
	settled []atomic.Pointer[chan struct{}]
	// passingOn says that publishers should take their segments to a gateway that has workers.
	passingOn atomic.Bool
}

// New returns a watch, which asks nobody until it is run.
func New(config Config) *Watch {
	w := &Watch{Config: config, GapReports: gapreports.NewTable(config.Playlists), startedAt: time.Now(), survey: newSurvey(), backlogs: make([]backlog, config.Playlists.Groups())}
	w.standings.Store(new(make(standings, len(w.backlogs))))
	w.lastAnswer.Store(new(moment))
	w.settled = make([]atomic.Pointer[chan struct{}], len(w.backlogs))
	for group := range w.settled {
		w.settled[group].Store(new(make(chan struct{})))
	}
	return w
}

// Run is the one poller of other gateways. It calls whileUnfit for as long as this gateway is unfit for some channels.
func (w *Watch) Run(ctx context.Context, whileUnfit func()) {
	client := vitals.NewClient(w.Network, w.Identity)
	defer client.Close()
	go w.Lifelines.Run(ctx)
	last, hadLedger, hadWorkers := w.Awake(), time.Now(), false
	pace.Repeat(ctx, askEvery, func() {
		all, own, others := slices.Clone(*w.standings.Load()), w.Readiness(), w.others()
		defer w.wakeReaders(&own)
		if own.Copy {
			w.copyHeard.Store(int64(w.Awake()))
		}
		if own.Money && !slices.Contains(own.Groups, false) {
			hadLedger = time.Now()
		}
		w.noteTrouble(&own, others)
		// Workers take a moment to find a gateway that has just started.
		hadWorkers = hadWorkers || own.Workers || !w.Starting()
		own.Workers = own.Workers || !hadWorkers

		asked := 1
		if all.undecided(&own) || w.Draining() {
			asked = askedPeers
		}
		answers := w.ask(ctx, client, &own, others, asked)
		w.survey.expire(time.Now())
		w.ShareWith(w.survey.reports())
		if w.Draining() {
			return // Its encoders are given successors instead.
		}
		if len(others) > 0 && w.ledgerExited() {
			w.exitedRead.Store(new(w.Registry.ReadAt()))
			others = nil // None that is silent can be better off.
		}
		split := w.silentSince(hadLedger, others) >= gatewaysToList
		now := w.Awake()
		all.compare(now-last, &own, len(others), split, answers)
		last = now
		w.standings.Store(&all)
		w.passingOn.Store(!own.Workers && slices.ContainsFunc(all, func(s standing) bool { return s.behind >= passOnAfter }))
		if slices.ContainsFunc(all, func(s standing) bool { return s.cause != "" }) {
			whileUnfit()
		}
	})
}

// silentSince counts the gateways that were last heard at about that time.
func (w *Watch) silentSince(when time.Time, others []*v1.Gateway) (count int) {
	for _, peer := range others {
		if heard := w.Store.Heard(peer.GetName()); time.Since(heard) > splitSilence && heard.Sub(when).Abs() < splitWithin {
			count++
		}
	}
	return count
}

func (w *Watch) others() []*v1.Gateway {
	return slices.DeleteFunc(slices.Clone(w.Registry.Gateways()), func(g *v1.Gateway) bool { return g.GetName() == w.Identity.Certificate.Name })
}

// ask returns the answers that a few gateways, picked at random, give in time. The first to reach a group that this one lacks is given its positions.
func (w *Watch) ask(ctx context.Context, client *vitals.Client, own *vitals.Readiness, others []*v1.Gateway, asked int) []*vitals.Readiness {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answers := make([]*vitals.Readiness, min(len(others), asked))
	var asks sync.WaitGroup
	var relaying sync.Mutex
	for i, picked := range rand.Perm(len(others))[:len(answers)] {
		asks.Go(func() {
			address, sent := others[picked].GetLinkAddress(), time.Now()
			answers[i], _ = client.AskReadiness(ctx, address) // Nobody is sent to a gateway that does not answer.
			w.notePeer(others[picked], answers[i])
			if answers[i] != nil {
				defer w.learnFrom(ctx, client, address, sent, answers[i])
			}
			if answers[i] != nil && !own.Money {
				defer w.passVerdicts(ctx, client, address) // Positions go first, since they have less time.
			}
			if w.survey.note(time.Now(), others[picked].GetUrl(), answers[i]); answers[i] != nil && slices.Contains(own.Groups, false) {
				relaying.Lock()
				defer relaying.Unlock()
				w.relay(ctx, client, address, own, answers[i])
			}
		})
	}
	asks.Wait()
	return slices.DeleteFunc(answers, func(r *vitals.Readiness) bool { return r == nil })
}

func (w *Watch) noteTrouble(own *vitals.Readiness, others []*v1.Gateway) {
	silent := func(peer *v1.Gateway) bool {
		return !peer.GetAbsent() && time.Since(w.Store.Heard(peer.GetName())) > splitSilence
	}
	if turnsSendersAway(own) || w.Playlists.Grace() > time.Second || slices.ContainsFunc(others, silent) {
		w.troubled.Store(int64(time.Since(w.startedAt)))
	}
}

// notePeer takes another gateway's answer, which is nil if none came in time. A sender that has left such a gateway comes here late.
func (w *Watch) notePeer(peer *v1.Gateway, answer *vitals.Readiness) {
	if !peer.GetAbsent() && (answer == nil || turnsSendersAway(answer)) {
		w.troubled.Store(int64(time.Since(w.startedAt)))
	}
}

// turnsSendersAway reports whether a gateway is full, or lacks some of the ledger.
func turnsSendersAway(r *vitals.Readiness) bool {
	return r.Headroom == 0 || !r.Money || slices.Contains(r.Groups, false)
}

// Calm reports whether the ledger and all gateways have been well for a while, as far as this one can tell.
// Otherwise a sender that is late, or gives up, may only be answering their trouble.
func (w *Watch) Calm() bool {
	return !w.Draining() && time.Since(w.startedAt)-time.Duration(w.troubled.Load()) > calmAfter
}

// HeardMoney notes an answer of the money group.
func (w *Watch) HeardMoney() { w.moneyHeard.Store(int64(w.Awake())) }

func (w *Watch) since(heard *atomic.Int64) time.Duration {
	return w.Awake() - time.Duration(heard.Load())
}

// Starting reports whether the gateway is within its StartupGrace.
func (w *Watch) Starting() bool { return time.Since(w.startedAt) < StartupGrace }

// Drain says that the gateway is stopping.
func (w *Watch) Drain() { w.draining.Store(true) }

// Draining reports whether it is.
func (w *Watch) Draining() bool { return w.draining.Load() }

// PassingOn reports whether this gateway hears no worker while another does.
func (w *Watch) PassingOn() bool { return w.passingOn.Load() }

// Readiness is quick to show trouble, even that of an election. A gateway that is stopping is ready for nothing.
func (w *Watch) Readiness() vitals.Readiness {
	if w.Draining() {
		return vitals.Readiness{}
	}
	return vitals.Readiness{
		Money: w.since(&w.moneyHeard) <= moneyQuiet, Groups: w.Playlists.InTouch(), Copy: w.Store.InTouch(), Workers: w.HearsWorkers(),
		Headroom: w.Headroom(), Channels: w.Channels(), WaitMs: w.statedWait().Milliseconds(),
		Ration: w.Ration(), Evicted: w.Evicted(), Registry: w.registryState(),
	}
}

// InTouch reports whether all that a channel's segment waits for before its position has answered a moment ago, or answers no gateway.
func (w *Watch) InTouch(channel string) bool {
	return w.Playlists.InTouch()[w.Playlists.Group(channel)] && w.since(&w.moneyHeard) <= moneyQuiet || w.standing(channel).behind < 0
}

// ShouldNotBuy says what a listing needs that does not answer just now, if anything.
func (w *Watch) ShouldNotBuy(channel string) error { return w.outage(channel, moneyQuiet, copyQuiet) }

// CannotList says why renditions that were bought could not be listed now, if the cause has outlasted an election and another gateway may do better.
func (w *Watch) CannotList(channel string) error {
	if w.standing(channel).behind < 0 {
		return nil
	}
	return w.outage(channel, outage, outage)
}

func (w *Watch) outage(channel string, moneyLimit, copyLimit time.Duration) error {
	switch {
	case w.Playlists.Down(channel):
		return fmt.Errorf("%w: %w", ingest.ErrUnavailable, playlink.ErrUnavailable)
	case w.since(&w.moneyHeard) > moneyLimit:
		return fmt.Errorf("%w: it cannot reach the ledger's money group", ingest.ErrUnavailable)
	case !w.Store.CanHold(), w.since(&w.copyHeard) > copyLimit && !w.Store.InTouch():
		return fmt.Errorf("%w: %w", ingest.ErrUnavailable, segmentstore.ErrNoCopy)
	}
	return nil
}
