package fleet

import (
	"context"
	"errors"
	"log/slog"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/process/pace"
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
	f.office.Expect(account, f.need(account, ladder, work.Reference))
}

// Fund sets funds aside for a segment, and waits for a book if one is being bought. Call release after Start or End.
func (f *Fleet) Fund(ctx context.Context, account string, ladder []proof.Profile, basis work.Basis) (release func(), err error) {
	// A last short segment must not shrink the books that the account's other channels use.
	need := f.need(account, ladder, basis.Lasting(max(basis.Ms, work.Reference.Ms)))
	if err := f.office.Admit(ctx, account, need); err != nil {
		return nil, err
	}
	// This goes by the mailbox, so that the funds are held until the segment's tickets are issued.
	return func() { f.leave(func(time.Time) { f.office.Release(account, need) }) }, nil
}

// AwaitLodged returns once the ledger has every valid ticket of these jobs. Their outputs are not used before.
func (f *Fleet) AwaitLodged(ctx context.Context, jobs []proof.Hash) error {
	return f.office.AwaitLodged(ctx, jobs)
}

// report tells the ledger, once a round, of void tickets and of checks passed on probation.
func (f *Fleet) report(ctx context.Context) {
	pace.Repeat(ctx, time.Duration(f.config.Rules.GetRoundMs())*time.Millisecond, func() {
		if err := f.reportAll(ctx); err != nil && ctx.Err() == nil {
			slog.Error("the ledger refused a report", "error", err)
		}
	})
}

func (f *Fleet) reportAll(ctx context.Context) error {
	for more := true; more; {
		var request *v1.ReportRequest
		f.ask(func(time.Time) {
			request, more = f.office.Report(f.scheduler.FirstUnsettled())
			for worker, jobs := range f.scheduler.TakePasses() {
				request.Passed = append(request.Passed, &v1.ReportRequest_Passed{Worker: worker[:], Jobs: jobs})
			}
		})
		if request == nil {
			return context.Canceled
		}
		reply, err := f.config.Ledger.Report(ctx, request)
		if err != nil {
			return err
		}
		if late := len(reply.GetTooLate()); late > 0 {
			slog.Warn("voids reached the ledger after the draw, so their tickets stand", "books", late)
		}
		if refused := len(reply.GetRefused()); refused > 0 {
			slog.Warn("the ledger refused voids, so their tickets stand", "books", refused)
		}
	}
	return nil
}

// CloseBooks gives back what a stopping gateway has not spent.
func (f *Fleet) CloseBooks(ctx context.Context) error {
	f.office.CloseAll()
	// Without the ledger this cannot be done, and should not hold up the stop.
	ctx, cancel := context.WithTimeout(ctx, payments.Patience)
	defer cancel()
	return errors.Join(f.reportAll(ctx), f.office.Lodge(ctx))
}
