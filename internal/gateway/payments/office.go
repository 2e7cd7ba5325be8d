package payments

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// Books that are wanted ahead of need are bought together this often, and tickets lodged, unless a segment waits for either.
	batchEvery = 100 * time.Millisecond
	// Patience rides out an election, and leaves time to try another gateway.
	Patience = 2 * time.Second
)

var lodgeWaits = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_lodge_waits_total", Help: "Segments that were ready before the ledger had their tickets.",
})

// An Office does a Payer's business with the ledger, and makes it safe for concurrent use. It implements scheduler.Payer.
type Office struct {
	ledger      *client.Client
	incarnation proof.Key
	lowFunds    func(account string, none bool)

	mu              sync.Mutex
	payer           *Payer
	buying, lodging errand
	reports         uint64
}

// An errand is run at intervals, and sooner if somebody waits for it.
type errand struct {
	now chan struct{}
	// ended is closed when its next run has.
	ended chan struct{}
}

func newErrand() errand { return errand{make(chan struct{}, 1), make(chan struct{})} }

func (e *errand) hurry() (ended <-chan struct{}) {
	select {
	case e.now <- struct{}{}:
	default:
	}
	return e.ended
}

func (e *errand) end() {
	close(e.ended)
	e.ended = make(chan struct{})
}

func (e *errand) repeat(ctx context.Context, run func(context.Context) error, refused string, rest time.Duration) {
	ticker := time.NewTicker(batchEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-e.now:
		}
		if err := run(ctx); err != nil && ctx.Err() == nil {
			slog.Error(refused, "error", err)
			pace.Sleep(ctx, rest)
		}
	}
}

// NewOffice takes over a payer. It calls lowFunds when the ledger grants an account less than was asked, or none.
func NewOffice(ledger *client.Client, incarnation proof.Key, payer *Payer, lowFunds func(account string, none bool)) *Office {
	return &Office{ledger: ledger, incarnation: incarnation, payer: payer, lowFunds: lowFunds, buying: newErrand(), lodging: newErrand()}
}

// Run buys books and lodges tickets until ctx ends.
func (o *Office) Run(ctx context.Context) {
	var errands sync.WaitGroup
	errands.Go(func() { o.buying.repeat(ctx, o.buy, "the ledger refused to sell books", batchEvery) })
	o.lodging.repeat(ctx, o.Lodge, "the ledger refused to take tickets, so nothing can be listed", time.Second)
	errands.Wait()
}

func (o *Office) with(do func(*Payer)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	do(o.payer)
}

// Issue is Payer.Issue.
func (o *Office) Issue(account string, rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) (pay *work.Pay) {
	o.with(func(p *Payer) { pay = p.Issue(account, rerun, price, worker, job) })
	return pay
}

// Void is Payer.Void.
func (o *Office) Void(pay *work.Pay, cause v1.Tally_Cause) {
	o.with(func(p *Payer) { p.Void(pay, cause) })
}

// Trim is Payer.Trim.
func (o *Office) Trim(pay *work.Pay, price ticket.Amount) {
	o.with(func(p *Payer) { p.Trim(pay, price) })
}

// Expect is Payer.Expect.
func (o *Office) Expect(account string, need Need) {
	o.with(func(p *Payer) { p.Expect(time.Now(), account, need) })
}

// Release follows Admit.
func (o *Office) Release(account string, need Need) {
	o.with(func(p *Payer) { p.Release(account, need) })
}

// CloseAll is Payer.CloseAll.
func (o *Office) CloseAll() { o.with((*Payer).CloseAll) }

// Totals returns the value of all tickets, and of those that were made void.
func (o *Office) Totals() (issued, voided ticket.Amount) {
	o.with(func(p *Payer) { issued, voided = p.Issued, p.Voided })
	return issued, voided
}

// Advance takes the ledger's round, and the accounts that have changed.
func (o *Office) Advance(round ticket.Round, changed []*v1.Account) {
	o.with(func(p *Payer) {
		for _, account := range changed {
			p.Funded(account.GetName())
		}
		p.Advance(time.Now(), round)
	})
}

// Admit sets funds aside for a segment, and waits for a book if one is being bought.
func (o *Office) Admit(ctx context.Context, account string, need Need) error {
	for limit := time.Now().Add(Patience); ; {
		var answer Answer
		var bought <-chan struct{}
		o.with(func(p *Payer) {
			if answer = p.Admit(time.Now(), account, need); answer == Buying {
				bought = o.buying.hurry()
			}
		})
		switch answer {
		case Admitted:
			return nil
		case NoFunds:
			return fmt.Errorf("%w: account %q cannot pay for a segment and its checks; add to its deposit", ingest.ErrNoFunds, account)
		}
		select {
		case <-bought:
		case <-time.After(time.Until(limit)):
			return fmt.Errorf("%w: it could not buy tickets from the ledger", ingest.ErrUnavailable)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (o *Office) buy(ctx context.Context) error {
	var orders []*v1.BuyBooksRequest_Order
	if o.with(func(p *Payer) { orders = p.Orders(time.Now()) }); len(orders) == 0 {
		return nil
	}
	// The client repeats the same orders until it has an answer, so no book is bought and lost.
	bought, err := o.ledger.BuyBooks(ctx, &v1.BuyBooksRequest{Run: o.incarnation[:], Orders: orders})
	o.mu.Lock()
	defer o.mu.Unlock()
	for i, order := range orders {
		var sale *v1.BuyBooksResponse_Sale
		if sales := bought.GetSales(); i < len(sales) {
			sale = sales[i]
		}
		var book ticket.Book
		if canon.Unmarshal(sale.GetBook(), &book) == nil {
			o.payer.Bought(order, book)
		} else {
			o.payer.Refused(time.Now(), order, sale.GetNoFunds())
		}
		// The ledger grants less than was asked as an account's funds run low.
		if sale.GetNoFunds() || book.Prize > 0 && uint64(book.Prize) < order.GetMost() {
			o.lowFunds(order.GetAccount(), sale.GetNoFunds())
		}
	}
	o.buying.end()
	return err
}

// Lodge gives the ledger a stub of each new ticket, so that a win outlives this process and its worker's disk.
func (o *Office) Lodge(ctx context.Context) error {
	var stubs []*v1.Stub
	var mark Mark
	if o.with(func(p *Payer) { stubs, mark = p.Unlodged() }); len(stubs) > 0 {
		if _, err := o.ledger.Lodge(ctx, &v1.LodgeRequest{Run: o.incarnation[:], Stubs: stubs}); err != nil {
			return err
		}
	}
	o.with(func(p *Payer) {
		p.Lodged(mark)
		o.lodging.end()
	})
	return nil
}

// AwaitLodged returns once the ledger has every valid ticket of these jobs.
func (o *Office) AwaitLodged(ctx context.Context, jobs []proof.Hash) error {
	for first := true; ; first = false {
		var lodged <-chan struct{}
		o.with(func(p *Payer) {
			if !p.Safe(jobs) {
				lodged = o.lodging.hurry()
			}
		})
		if lodged == nil {
			return nil
		} else if first {
			lodgeWaits.Inc()
		}
		select {
		case <-lodged:
		case <-ctx.Done():
			return fmt.Errorf("%w: it could not lodge its tickets with the ledger", ingest.ErrUnavailable)
		}
	}
}

// Report returns the next report of voids, and whether there are more. No ticket may be issued between the
// caller's finding the first draw of an unanswered one and this call.
func (o *Office) Report(unanswered ticket.Round) (request *v1.ReportRequest, more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.reports++
	request = &v1.ReportRequest{Run: o.incarnation[:], Sequence: o.reports, Tallies: o.payer.TakeTallies(o.reports)}
	request.Voids, more = o.payer.TakeVoids()
	request.Unsettled = uint64(o.payer.Unsettled(unanswered))
	return request, more
}
