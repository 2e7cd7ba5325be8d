// Package payments holds one gateway incarnation's books: it buys them, issues their tickets, registers and charges those with the ledger, and reports the void ones.
package payments

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// Books that are wanted ahead of need are bought together this often, and tickets registered, unless a segment waits for either.
	batchEvery = 100 * time.Millisecond
	// For each gatewaysPerBatch gateways in the network, a registration waits one batchEvery, up to mostBatches. So all of them together register about
	// 200 times a second. A segment's tickets are issued as it begins, so they are still registered long before it is listed.
	gatewaysPerBatch, mostBatches = 20, 5
	// patience rides out an election, and leaves time to try another gateway.
	patience = 2 * time.Second
	// A poor account keeps this many ends of books for cheaper jobs, since a closed one is locked until its draw.
	keptEnds = 4
)

// A Ledger is what a Payer uses of the ledger's client.
type Ledger interface {
	BuyBooks(context.Context, *v1.BuyBooksRequest) (*v1.BuyBooksResponse, error)
	Lodge(context.Context, *v1.LodgeRequest) (*v1.LodgeResponse, error)
	Report(context.Context, *v1.ReportRequest) (*v1.ReportResponse, error)
}

// A Payer implements scheduler.Payer. It is safe for concurrent use, and its unexported methods need the lock.
type Payer struct {
	ledger      Ledger
	incarnation proof.Key
	rules       *v1.Rules
	lowFunds    func(account string, none bool)

	buying, registration, keeping errand

	mu       sync.Mutex
	cell     cellAccount
	outage   outage
	random   *rand.Rand
	round    ticket.Round
	accounts map[string]*account
	covers   map[work.Debt]*cover
	file     debtFile
	// books holds every book that may yet have voids. unsaid and tallies hold what the ledger has not been told of books and of workers.
	books   map[ticket.BookID]*book
	unsaid  map[*book][]*v1.Slice
	tallies map[proof.Key]*v1.Tally
	reports uint64
	// unanswered is the last report, until the ledger has acknowledged it.
	unanswered *v1.ReportRequest
	// standing holds the voids that it has lately not taken.
	standing []lateVoids
	// The ledger has been told that no more voids will come for draws before settled. ordering is the first draw of the books being bought, or 0.
	settled, ordering ticket.Round
	// unregistered holds the tickets that the ledger has not acknowledged, oldest first. charges is the same for charges.
	unregistered []stub
	charges      []charge
	// stopping ends buying, since nobody would close the books.
	stopping       bool
	issued, voided ticket.Amount
}

// New returns an empty payer. Workers must not be able to predict random. It calls lowFunds when an account's deposit will last under an hour, or can buy no book.
func New(ledger Ledger, incarnation proof.Key, rules *v1.Rules, random rand.Source, lowFunds func(account string, none bool)) *Payer {
	return &Payer{
		ledger: ledger, incarnation: incarnation, rules: rules, random: rand.New(random), lowFunds: lowFunds,
		buying: errand{signals: newSignals()}, registration: errand{signals: newSignals()}, keeping: errand{signals: newSignals()},
		cell: cellAccount{errand: errand{signals: newSignals()}}, covers: map[work.Debt]*cover{},
		accounts: map[string]*account{}, books: map[ticket.BookID]*book{}, unsaid: map[*book][]*v1.Slice{}, tallies: map[proof.Key]*v1.Tally{},
	}
}

// An errand is run at intervals, and at once if somebody waits for it.
type errand struct {
	signals
	// began is set while it runs. The payer's lock guards it.
	began time.Time
	// batches is its interval in multiples of batchEvery, if it is above 1.
	batches atomic.Int64
}

type signals struct {
	now chan struct{}
	// ran is closed when the next run ends. The payer's lock guards it.
	ran chan struct{}
}

func newSignals() signals { return signals{now: make(chan struct{}, 1), ran: make(chan struct{})} }

func (e *errand) wake() {
	close(e.ran)
	e.ran = make(chan struct{})
}

func (e *errand) hurry() {
	select {
	case e.now <- struct{}{}:
	default:
	}
}

// SetGateways says how many the network has.
func (p *Payer) SetGateways(count int) {
	batches := int64(min(count/gatewaysPerBatch, mostBatches))
	p.registration.batches.Store(batches)
	p.cell.errand.batches.Store(batches)
}

// Run buys books, registers tickets and keeps debts until ctx ends.
func (p *Payer) Run(ctx context.Context) {
	// A disk that hangs must not keep the process from ending.
	go p.repeat(ctx, &p.keeping, p.writeDebts, "could not write to gateway.dir, so only memory has what this gateway owes its workers", time.Second)
	var errands sync.WaitGroup
	errands.Go(func() { p.handOverInherited(ctx) })
	buy, register := unlessCell(p.buysFromCell, p.buy), unlessCell(p.buysFromCell, p.registerTickets)
	errands.Go(func() { p.repeat(ctx, &p.buying, buy, "the ledger refused to sell books", batchEvery) })
	errands.Go(func() {
		p.repeat(ctx, &p.cell.errand, p.callCell, "the cell refused to stand in for the money group", time.Second)
	})
	p.repeat(ctx, &p.registration, register, "the ledger refused to take tickets, so nothing can be listed", time.Second)
	errands.Wait()
}

func (p *Payer) repeat(ctx context.Context, e *errand, run func(context.Context) error, refused string, rest time.Duration) {
	for ctx.Err() == nil {
		select {
		case <-time.After(pace.Until(time.Duration(max(e.batches.Load(), 1)) * batchEvery)):
		case <-e.now:
		case <-ctx.Done():
		}
		p.mu.Lock()
		e.began = time.Now()
		err := run(ctx)
		if e.began = (time.Time{}); err != nil && ctx.Err() == nil {
			slog.Error(refused, "error", err)
			p.unlocked(func() { pace.Sleep(ctx, rest) })
		}
		e.wake()
		p.mu.Unlock()
	}
}

// await hurries an errand, and reports whether a run of it ended before ctx did.
func (p *Payer) await(ctx context.Context, e *errand) bool {
	e.hurry()
	ran := e.ran
	p.unlocked(func() {
		select {
		case <-ran:
		case <-ctx.Done():
		}
	})
	return ctx.Err() == nil
}

func (p *Payer) unlocked(wait func()) {
	p.mu.Unlock()
	defer p.mu.Lock()
	wait()
}

// Issue returns a ticket that has yet to be signed, or nil if the account has no book with room for it.
// A first job may use the books for re-runs when its own are full, but not one that the reserve has paid for.
func (p *Payer) Issue(name string, rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) *work.Pay {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.issue(name, rerun, price, worker, job)
}

func (p *Payer) issue(name string, rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) *work.Pay {
	a := p.accounts[name]
	if a == nil {
		p.expect(name, Need{All: price, One: price, Jobs: 1}) // A result can be handed in after its account has gone idle.
	}
	if a == nil || len(p.unregistered) >= maxUnregistered {
		return nil
	}
	b, slice := p.cut(a, a.pool(rerun), price, rerun)
	if b == nil && !rerun {
		b, slice = p.cut(a, &a.rerun, price, false)
	}
	if b == nil {
		return nil
	}
	return p.ticket(b, slice, worker, job)
}

func (p *Payer) ticket(b *book, slice ticket.Slice, worker proof.Key, job proof.Hash) *work.Pay {
	pay := &work.Pay{Book: b.Book, Ticket: ticket.Ticket{Book: b.ID, Slice: slice, Worker: worker, Job: job}}
	p.unregistered = append(p.unregistered, stub{Ticket: &pay.Ticket})
	tally := p.tallyOf(worker)
	p.issued, tally.Tickets, tally.Value = p.issued+slice.Size, tally.Tickets+1, tally.Value+uint64(slice.Size)
	return pay
}

// cut takes a slice of the oldest book that has room, and closes those before it.
func (p *Payer) cut(a *account, k *pool, price ticket.Amount, useReserve bool) (*book, ticket.Slice) {
	for i := 0; i < len(k.books); {
		b := k.books[i]
		if b.fromReserve && !useReserve {
			i++
		} else if slice, ok := b.cut(price, p.random); ok {
			k.spent += price
			return b, slice
		} else if a.poor && b.left >= a.need.One/4 && len(k.books) <= keptEnds && i < len(k.books)-1 {
			i++
		} else {
			p.close(b)
			k.books = slices.Delete(k.books, i, i+1)
		}
	}
	return nil, ticket.Slice{}
}

// Totals returns the value of all tickets, and of those that were made void.
func (p *Payer) Totals() (issued, voided ticket.Amount) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.issued, p.voided
}

// Advance takes the ledger's round, and the accounts that have changed and so may have money again.
func (p *Payer) Advance(round ticket.Round, changed []*v1.Account) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hearMoney()
	for _, account := range changed {
		if a := p.accounts[account.GetName()]; a != nil {
			a.first.refusedAt[fromMoney], a.rerun.refusedAt[fromMoney] = time.Time{}, time.Time{}
		}
	}
	if p.retryCovers(changed); round == p.round {
		return
	}
	p.round = round
	p.standing = slices.DeleteFunc(p.standing, func(l lateVoids) bool { return time.Since(l.at) > standingFor })
	p.closeDue()
	for id, b := range p.books {
		if b.Draw <= round && b.Draw < p.settled {
			delete(p.books, id)
		}
	}
}

// closeDue closes the books that are near their draws, and those of idle accounts.
func (p *Payer) closeDue() {
	p.closeCovers(false)
	for name, a := range p.accounts {
		idle := a.idle()
		if p.closeBooks(a, idle); idle {
			delete(p.accounts, name)
		}
	}
}
