// Package fleet holds a gateway's links to workers and referees, and the one goroutine that owns its scheduler.
//
// Everything else posts to that goroutine's mailbox. Each link has a reader, which hashes and checks outputs, and a
// writer, which signs tickets and encrypts. So reading never waits for deciding, and deciding waits for neither.
package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/gateway/ration"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// publishEvery is how old a Load may be. Making one looks at every worker.
const publishEvery = pace.Beat - scheduler.TickEvery/2

// Config is what a Fleet needs of its gateway.
type Config struct {
	Network proof.Key
	// Name is the gateway's, and Incarnation signs its tickets.
	Name           string
	Incarnation    *identity.Identity
	Rules          *v1.Rules
	Registry       *registry.Registry
	Ledger         *client.Client
	Events         *webhook.Events
	DisputeTracker *disputes.Tracker
	// Memory, if set, counts what is kept for results that may be handed in late.
	Memory *budget.Budget
	// OnVerdict, if set, is given each receipt that a referee has ruled wrong. It must not block.
	OnVerdict func(proof.Receipt)
}

// A Fleet is safe for concurrent use.
type Fleet struct {
	*payments.Payer
	config   Config
	disputes *disputes.Tracker
	mailbox  chan event
	wake     chan struct{}
	stopped  chan struct{}
	load     atomic.Pointer[Load]
	// reach is how many gateways the ledger now gives each worker.
	reach atomic.Uint32
	// filings has the verdict that is being filed against each cheat.
	filings singleflight.Group
	// unfiled has a *work.Verdict for each claim whose outcome the registry does not show yet.
	unfiled sync.Map
	// dismissed has each work.Verdict whose filing made no ban, so that a worker who kept its notice cannot use that twice.
	dismissed sync.Map

	// The rest belongs to the goroutine that takes turns.
	scheduler *scheduler.Scheduler
	links     map[proof.Key]*link
	// unwoken holds the links that this turn has given something to write.
	unwoken []*link
	// verdicts counts those against each worker that the registry may not show yet.
	verdicts map[proof.Key]int
	// lapsedAt is when the view of bans last went stale, for the tasks that had been started under it.
	lapsedAt time.Time
	// Each review is tried at every turn, until it reports that it is over.
	reviews []func() bool
}

// A Load is the state of the workers, and of the queue for them, a moment ago.
type Load struct {
	scheduler.Fleet
	at         time.Time
	lossyLines int
	// clearLead is how many more of the lines in use are clear than are not.
	clearLead int
}

// LinkIsClear reports whether most of the workers' lines show that the gateway's own link, which they all cross, is not full.
func (l Load) LinkIsClear() bool { return l.clearLead > 0 }

// New returns a fleet with no links. It takes posts at once, and acts on them while Run runs.
func New(config Config) *Fleet {
	f := &Fleet{
		config: config, disputes: config.DisputeTracker, mailbox: make(chan event, mailboxEvents), wake: make(chan struct{}, 1), stopped: make(chan struct{}),
		Payer: payments.New(config.Ledger, config.Incarnation.Key(), config.Rules, secretRandom(), config.Events.LowFunds),
		links: map[proof.Key]*link{}, verdicts: map[proof.Key]int{},
	}
	if f.scheduler = scheduler.New(f.Payer, secretRandom()); config.Memory != nil {
		// Channels cannot reserve the last quarter.
		f.scheduler.RecallMemory = scheduler.RecallMemory{Limit: config.Memory.Limit() / 4, Count: config.Memory.Hold("unanswered tasks").Count}
	}
	f.publish()
	return f
}

// secretRandom returns a cryptographic generator with a secret seed.
func secretRandom() mathrand.Source {
	var seed [32]byte
	rand.Read(seed[:])
	return mathrand.NewChaCha8(seed)
}

// Run schedules, and keeps the books, until ctx ends.
func (f *Fleet) Run(ctx context.Context) {
	var books sync.WaitGroup
	defer books.Wait()
	books.Go(func() { f.Payer.Run(ctx) })
	books.Go(func() { f.trackDisputes(ctx) })
	books.Go(func() { f.sendNotices(ctx) })
	books.Go(func() {
		pace.Repeat(ctx, time.Duration(f.config.Rules.GetRoundMs())*time.Millisecond, func() {
			if err := f.Report(ctx, f.beginReport); err != nil && ctx.Err() == nil {
				slog.Error("the ledger refused a report", "error", err)
			}
		})
	})
	f.takeTurns(ctx)
}

func (f *Fleet) takeTurns(ctx context.Context) {
	defer close(f.stopped)
	defer crash.OnPanic()
	// every is the interval that the timer was set for, or 0 once it has fired.
	for tick, every := time.NewTimer(0), time.Duration(0); ctx.Err() == nil; f.wakeWriters() {
		select {
		case <-f.wake:
		case <-tick.C:
			every = 0
		}
		for range len(f.mailbox) {
			f.scheduler.At(time.Now())
			f.handle(<-f.mailbox)
		}
		if every == 0 {
			f.scheduler.At(time.Now())
			f.scheduler.Tick()
			f.watchView(time.Now())
		}
		if time.Since(f.load.Load().at) >= publishEvery {
			f.publish()
		}
		f.reviews = slices.DeleteFunc(f.reviews, func(review func() bool) bool { return review() })
		if wanted := f.scheduler.TickInterval(); wanted != every {
			every = wanted
			tick.Reset(pace.Until(every))
		}
	}
}

func (f *Fleet) wakeWriters() {
	for _, l := range f.unwoken {
		signal(l.wake)
	}
	f.unwoken = f.unwoken[:0]
}

func (f *Fleet) publish() {
	load := &Load{Fleet: f.scheduler.Fleet(), at: time.Now()}
	for _, l := range f.links {
		load.clearLead += l.line.vote(load.at)
		if l.line.lossy.Load() {
			load.lossyLines++
		}
	}
	f.load.Store(load)
}

// Load never waits.
func (f *Fleet) Load() Load { return *f.load.Load() }

// HasWorkers reports whether a worker is linked.
func (f *Fleet) HasWorkers() bool { return f.load.Load().Workers > 0 }

// HearsWorkers reports whether any has spoken lately. A link that is cut silently stays up for seconds.
func (f *Fleet) HearsWorkers() bool { return f.load.Load().Heard }

// LineTrouble is empty unless most workers' lines limit them. Their credit does not tell, since a full line lowers it too.
func (f *Fleet) LineTrouble() string {
	if load := f.Load(); 2*load.lossyLines > load.Workers {
		return fmt.Sprintf("its own link, or the lines to %d of its %d workers, are full or lose packets", min(load.lossyLines, load.Workers), load.Workers)
	}
	return ""
}

// Afford says what share of the bytes of all whole ladders the gateway's link and memory can take. Ladders are trimmed to that.
func (f *Fleet) Afford(share float64) { f.leave(func() { f.scheduler.Afford(share) }) }

// OwnLinkFull says that the gateway's own link is full just now, so that its workers are neither hedged nor blamed for that.
func (f *Fleet) OwnLinkFull() { f.leave(f.scheduler.OwnLinkFull) }

// ShareWith takes what other gateways ask of their workers.
func (f *Fleet) ShareWith(others []ration.Report) { f.leave(func() { f.scheduler.ShareWith(others) }) }

// Linked returns the workers and the referees that are linked and not frozen.
func (f *Fleet) Linked() (workers, referees []proof.Key) {
	f.ask(func() {
		for key, l := range f.links {
			if responds := f.scheduler.Responds(l.worker); responds && l.worker.Referee {
				referees = append(referees, key)
			} else if responds {
				workers = append(workers, key)
			}
		}
	})
	return workers, referees
}

// Apply takes news from the ledger. Bans take hold before the view that has them counts as fresh.
func (f *Fleet) Apply(update registry.Update) {
	for _, w := range update.GetWorkers() {
		if w.GetHeldUntil() > 0 && w.GetCell() == f.config.Registry.Cell() { // The record changes again when the bond is forfeited, which is no news.
			f.config.Events.Convicted(proof.Key(w.GetKey()), w.GetOperator(), w.GetOverturned())
		}
	}
	if len(update.GetGateways()) > 0 {
		f.SetGateways(len(f.config.Registry.Gateways()))
	}
	f.disputes.Hear(update.GetDisputes())
	f.reach.Store(update.GetRules().GetGatewaysPerWorker())
	f.Advance(ticket.Round(update.GetRound()), update.GetAccounts())
	topCap := f.config.Registry.TopRateCap()
	f.post(func() {
		f.scheduler.Survey(topCap)
		for _, w := range update.GetWorkers() {
			f.update(f.member(proof.Key(w.GetKey())))
		}
		f.drainRetiredEngines()
		f.scheduler.Fresh(update.FreshUntil)
	})
}
