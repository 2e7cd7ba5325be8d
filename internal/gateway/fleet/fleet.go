// Package fleet holds a gateway's links to workers and referees, and the one goroutine that owns its scheduler.
//
// Everything else posts to that goroutine's mailbox. Each link has a reader, which hashes and checks outputs, and a
// writer, which signs tickets and encrypts. So reading never waits for deciding, and deciding waits for neither.
package fleet

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// mailboxEvents is about a second of a busy gateway's. Whoever posts to a full mailbox waits.
const mailboxEvents = 1 << 14

// Config is what a Fleet needs of its gateway.
type Config struct {
	Network proof.Key
	// Name is the gateway's, and Incarnation signs its tickets.
	Name        string
	Incarnation *identity.Identity
	Rules       *v1.Rules
	Registry    *registry.Registry
	Ledger      *client.Client
	Events      *webhook.Events
	// Lag says how late the process is reading its sockets.
	Lag func(now time.Time) time.Duration
}

// A Fleet is safe for concurrent use.
type Fleet struct {
	config     Config
	office     *payments.Office
	mailbox    chan event
	wake       chan struct{}
	stopped    chan struct{}
	load       atomic.Pointer[Load]
	lossyLines atomic.Int32

	// The rest belongs to the goroutine that takes turns.
	scheduler *scheduler.Scheduler
	actions   scheduler.Actions
	links     map[proof.Key]*link
	// verdicts counts those against each worker that the registry may not show yet.
	verdicts map[proof.Key]int
	reviews  []review
}

// An event runs on the goroutine that owns the scheduler.
type event func(now time.Time)

// A Load is the state of the workers, and of the queue for them, at the last tick.
type Load struct {
	scheduler.Fleet
	// Lag is how late the gateway is in dealing with its messages.
	Lag time.Duration
}

// New returns a fleet with no links. It takes posts at once, and acts on them while Run runs.
func New(config Config) *Fleet {
	f := &Fleet{
		config: config, mailbox: make(chan event, mailboxEvents), wake: make(chan struct{}, 1), stopped: make(chan struct{}),
		office: payments.NewOffice(config.Ledger, config.Incarnation.Key(), payments.New(config.Rules, secretRandom()), config.Events.LowFunds),
		links:  map[proof.Key]*link{}, verdicts: map[proof.Key]int{},
	}
	f.scheduler = scheduler.New(f.office, secretRandom())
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
	books.Go(func() { f.office.Run(ctx) })
	books.Go(func() { f.report(ctx) })
	f.takeTurns(ctx)
}

func (f *Fleet) takeTurns(ctx context.Context) {
	defer close(f.stopped)
	defer crash.OnPanic()
	ticker := time.NewTicker(scheduler.TickEvery)
	defer ticker.Stop()
	for ticked := time.Now(); ctx.Err() == nil; f.act() {
		select {
		case <-f.wake:
		case <-ticker.C:
		}
		for range len(f.mailbox) {
			(<-f.mailbox)(time.Now())
		}
		if now := time.Now(); now.Sub(ticked) >= scheduler.TickEvery*9/10 {
			f.scheduler.Tick(now, f.config.Lag(now))
			f.publish()
			ticked = now
		}
		f.reviews = slices.DeleteFunc(f.reviews, f.finishReview)
	}
}

// act carries out a turn's actions. It wakes each link's writer once.
func (f *Fleet) act() {
	a := f.scheduler.Take(f.actions)
	now := time.Now()
	for _, send := range a.Sends {
		send.Link.(*link).queue(now, send)
	}
	for _, send := range a.Sends {
		signal(send.Link.(*link).wake)
	}
	for _, l := range a.Aborts {
		go l.(*link).Abort()
	}
	for _, seg := range a.Disputed {
		go seg.Owner.(*Segment).Disputed()
	}
	for _, seg := range a.Done {
		close(seg.Owner.(*Segment).done)
	}
	clear(a.Sends)
	f.actions = scheduler.Actions{Sends: a.Sends[:0]}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// leave posts an event that can wait for the next turn, which is at most a tick away.
func (f *Fleet) leave(e event) {
	select {
	case f.mailbox <- e:
	case <-f.stopped:
	}
}

func (f *Fleet) post(e event) {
	f.leave(e)
	signal(f.wake)
}

// ask returns once an event has run, or never will.
func (f *Fleet) ask(e event) {
	done := make(chan struct{})
	f.post(func(now time.Time) {
		e(now)
		close(done)
	})
	select {
	case <-done:
	case <-f.stopped:
	}
}

func (f *Fleet) publish() {
	f.load.Store(&Load{f.scheduler.Fleet(), f.config.Lag(time.Now())})
}

// Load never waits.
func (f *Fleet) Load() Load { return *f.load.Load() }

// HasWorkers reports whether a worker is linked.
func (f *Fleet) HasWorkers() bool { return f.load.Load().Workers > 0 }

// HearsWorkers reports whether any has spoken lately. A link that is cut silently stays up for seconds.
func (f *Fleet) HearsWorkers() bool { return f.load.Load().Heard }

// LineTrouble is empty unless most workers' lines limit them. Their credit does not tell, since a full line lowers it too.
func (f *Fleet) LineTrouble() string {
	if lossy, all := int(f.lossyLines.Load()), f.Load().Workers; 2*lossy > all {
		return fmt.Sprintf("its own link, or the lines to %d of its %d workers, are full or lose packets", min(lossy, all), all)
	}
	return ""
}

// Afford says what share of the bytes of all whole ladders the gateway's link and memory can take. Ladders are trimmed to that.
func (f *Fleet) Afford(share float64) { f.leave(func(time.Time) { f.scheduler.Afford(share) }) }

// Cut returns how many top renditions a channel's next segment will lose.
func (f *Fleet) Cut(channel string) int { return f.load.Load().Cuts[channel] }

// Linked returns the workers and the referees that are linked and not frozen.
func (f *Fleet) Linked() (workers, referees []proof.Key) {
	f.ask(func(time.Time) { workers, referees = f.scheduler.Responsive() })
	return workers, referees
}

// Apply takes news from the ledger. Bans take hold before the view that has them counts as fresh.
func (f *Fleet) Apply(update registry.Update) {
	for _, w := range update.GetWorkers() {
		if w.GetHeldUntil() > 0 { // The record changes again when the bond is forfeited, which is no news.
			f.config.Events.Convicted(proof.Key(w.GetKey()), w.GetOperator(), w.GetOverturned())
		}
	}
	f.office.Advance(ticket.Round(update.GetRound()), update.GetAccounts())
	topCap := f.config.Registry.TopRateCap()
	f.post(func(now time.Time) {
		f.scheduler.Survey(topCap)
		for _, w := range update.GetWorkers() {
			f.scheduler.Update(now, f.member(proof.Key(w.GetKey())))
		}
		f.drainRetiredEngines(now)
		f.scheduler.Fresh(update.FreshUntil)
	})
}
