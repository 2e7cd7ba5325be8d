package fleet

import (
	"context"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// need prices a segment at the dearest worker that the account would use.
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

// Fund sets funds aside for a segment, and waits for a book if one is being bought. Call release after Start or End.
func (f *Fleet) Fund(ctx context.Context, account string, ladder []proof.Profile, basis work.Basis) (release func(), err error) {
	// A last short segment must not shrink the books that the account's other channels use.
	admitted, err := f.Admit(ctx, account, f.need(account, ladder, basis.Lasting(max(basis.Ms, work.Reference.Ms))))
	// This goes by the mailbox, so that the funds are held until the segment's tickets are issued.
	return func() { f.leave(admitted) }, err
}

// CloseBooks gives back what a stopping gateway has not spent.
func (f *Fleet) CloseBooks(ctx context.Context) error { return f.Close(ctx, f.beginReport) }

func (f *Fleet) beginReport() *v1.ReportRequest {
	request := &v1.ReportRequest{Unsettled: 1} // If the scheduler has stopped, any ticket may be unanswered.
	f.ask(func() { request = f.scheduler.Report() })
	return request
}
