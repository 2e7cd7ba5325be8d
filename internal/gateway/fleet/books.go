package fleet

import (
	"context"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// need prices a segment at the most expensive worker that the account would use.
func (f *Fleet) need(account string, ladder []proof.Profile, basis work.Basis) payments.Need {
	rate := f.config.Registry.RateCap(account)
	if top := f.Load().TopRate; top > 0 {
		rate = min(rate, top)
	}
	all, one := basis.Prices(rate, ladder)
	return payments.Need{All: all, One: one, Jobs: len(ladder)}
}

// BuyAhead buys books for a channel that is about to have segments. It expects an ordinary source, since none has come yet.
func (f *Fleet) BuyAhead(account string, ladder []proof.Profile) {
	f.Expect(account, f.need(account, ladder, work.Reference))
}

// Funds are what is set aside for one segment. Their changes go by the mailbox, so that they hold until its tickets are issued.
type Funds struct {
	fleet   *Fleet
	hold    *payments.Hold
	account string
	ladder  []proof.Profile
	price   ticket.Amount
}

// Fund sets funds aside for a segment, and waits for a book if one is being bought. One that is still arriving keeps its price again as a spare.
func (f *Fleet) Fund(ctx context.Context, account string, ladder []proof.Profile, basis work.Basis, arriving bool) (*Funds, error) {
	// A last short segment must not shrink the books that the account's other channels use.
	need := f.need(account, ladder, basis.Lasting(max(basis.Ms, work.Reference.Ms)))
	if arriving {
		need.Spare = need.All
	}
	hold, err := f.Admit(ctx, account, need)
	return &Funds{f, hold, account, ladder, f.need(account, ladder, basis).All}, err
}

// Cover comes before the trailer is fed, and sets aside what the segment has turned out to cost beyond its first price.
func (funds *Funds) Cover(ctx context.Context, final work.Basis) error {
	if price := funds.fleet.need(funds.account, funds.ladder, final).All; price > funds.price {
		return funds.hold.Extend(ctx, funds.account, price-funds.price)
	}
	return nil
}

// Issued follows Start.
func (funds *Funds) Issued() { funds.fleet.leave(funds.hold.Issued) }

// Release frees all of them.
func (funds *Funds) Release() { funds.fleet.leave(funds.hold.Release) }

// answerWait is how long a stopping gateway waits for its workers' last answers. With a segment's 6 s and the last report, it fits in a drain.
const answerWait = 3 * time.Second

// CloseBooks gives back what a stopping gateway has not spent, and the tickets of tasks that are still unanswered.
func (f *Fleet) CloseBooks(ctx context.Context) error {
	for unsettled, limit := true, time.Now().Add(answerWait); time.Now().Before(limit); {
		if f.ask(func() { unsettled = f.scheduler.Unsettled() }); !unsettled || !pace.Sleep(ctx, scheduler.TickEvery) {
			break
		}
	}
	f.ask(f.scheduler.VoidUnsettled)
	return f.Close(ctx, f.beginReport)
}

// CloseBooksWithoutCell is for a gateway whose cell was declared lost, once Run has returned.
func (f *Fleet) CloseBooksWithoutCell(ctx context.Context) error {
	return f.CloseWithoutCell(ctx, f.beginReport)
}

func (f *Fleet) beginReport() *v1.ReportRequest {
	request := &v1.ReportRequest{Unsettled: 1} // If the scheduler has stopped, any ticket may be unanswered.
	f.ask(func() { request = f.scheduler.Report() })
	return request
}
