package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/payments"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// Books that are wanted ahead of need are bought together, this often.
	buyEvery = 100 * time.Millisecond
	// admitTimeout rides out an election, and leaves time to try another gateway.
	admitTimeout = 2 * time.Second
)

// need prices a segment at the dearest worker that the account would use. The caller holds g.mu.
func (g *gateway) need(account string, ladder []proof.Profile, basis work.Basis) payments.Need {
	rate := g.registry.RateCap(account)
	if top := g.scheduler.TopRate(); top > 0 {
		rate = min(rate, top)
	}
	all, one := basis.Prices(rate, ladder)
	return payments.Need{All: all, One: one, Jobs: len(ladder)}
}

// buyAhead expects an ordinary source, since none has come yet.
func (g *gateway) buyAhead(channel *registry.Channel) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.payer.Expect(time.Now(), channel.Account, g.need(channel.Account, channel.Ladder, work.Reference))
}

// admit sets funds aside for a segment, and waits for a book if one is being bought.
func (g *gateway) admit(ctx context.Context, t *transcoding, basis work.Basis) (release func(), err error) {
	channel := t.channel
	var timeout <-chan time.Time
	for {
		g.mu.Lock()
		// A last short segment must not shrink the books that the account's other channels use.
		need := g.need(channel.Account, t.Ladder, basis.Lasting(max(basis.Ms, 2000)))
		answer, purchase := g.payer.Admit(time.Now(), channel.Account, need), g.purchase
		g.mu.Unlock()

		switch answer {
		case payments.Admitted:
			return func() {
				g.mu.Lock()
				defer g.mu.Unlock()
				g.payer.Release(channel.Account, need)
			}, nil
		case payments.NoFunds:
			return nil, fmt.Errorf("%w: account %q cannot pay for a segment and its checks; add to its deposit", ingest.ErrNoFunds, channel.Account)
		}
		select {
		case g.buyNow <- struct{}{}:
		default:
		}
		if timeout == nil {
			timeout = time.After(admitTimeout)
		}
		select {
		case <-purchase:
		case <-timeout:
			return nil, fmt.Errorf("%w: it could not buy tickets from the ledger", ingest.ErrUnavailable)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// buy keeps the payer stocked.
func (g *gateway) buy(ctx context.Context) {
	ticker := time.NewTicker(buyEvery)
	defer ticker.Stop()
	incarnation := g.incarnation.Key()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-g.buyNow:
		}
		g.mu.Lock()
		orders := g.payer.Orders(time.Now())
		g.mu.Unlock()
		if len(orders) == 0 {
			continue
		}
		// The client repeats the same orders until it has an answer, so no book is bought and lost.
		bought, err := g.ledger.BuyBooks(ctx, &v1.BuyBooksRequest{Run: incarnation[:], Orders: orders})
		if err != nil && ctx.Err() == nil {
			slog.Error("the ledger refused to sell books", "error", err)
			time.Sleep(buyEvery)
		}
		g.stock(orders, bought.GetSales())
	}
}

func (g *gateway) stock(orders []*v1.BuyBooksRequest_Order, sales []*v1.BuyBooksResponse_Sale) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for i, order := range orders {
		var sale *v1.BuyBooksResponse_Sale
		if i < len(sales) {
			sale = sales[i]
		}
		var book ticket.Book
		if canon.Unmarshal(sale.GetBook(), &book) == nil {
			g.payer.Bought(order, book)
		} else {
			g.payer.Refused(time.Now(), order, sale.GetNoFunds())
		}
		// The ledger grants less than was asked as an account's funds run low.
		if sale.GetNoFunds() || book.Prize > 0 && uint64(book.Prize) < order.GetMost() {
			g.events.LowFunds(order.GetAccount(), sale.GetNoFunds())
		}
	}
	close(g.purchase)
	g.purchase = make(chan struct{})
}

func (g *gateway) round() time.Duration {
	return time.Duration(g.rules.GetRoundMs()) * time.Millisecond
}

// report tells the ledger, once a round, of void tickets and of checks passed on probation.
func (g *gateway) report(ctx context.Context) {
	every(ctx, g.round(), func() {
		if err := g.reportAll(ctx); err != nil && ctx.Err() == nil {
			slog.Error("the ledger refused a report", "error", err)
		}
	})
}

func (g *gateway) reportAll(ctx context.Context) error {
	for {
		if more, err := g.reportSome(ctx); err != nil || !more {
			return err
		}
	}
}

func (g *gateway) reportSome(ctx context.Context) (more bool, err error) {
	incarnation := g.incarnation.Key()
	g.mu.Lock()
	g.reports++
	request := &v1.ReportRequest{Run: incarnation[:], Sequence: g.reports}
	request.Voids, more = g.payer.TakeVoids()
	request.Unsettled = uint64(g.payer.Unsettled(g.scheduler.FirstUnsettled()))
	for worker, jobs := range g.scheduler.TakePasses() {
		request.Passed = append(request.Passed, &v1.ReportRequest_Passed{Worker: worker[:], Jobs: jobs})
	}
	g.mu.Unlock()
	reply, err := g.ledger.Report(ctx, request)
	if late := len(reply.GetTooLate()); late > 0 {
		slog.Warn("voids reached the ledger after the draw, so their tickets stand", "books", late)
	}
	if refused := len(reply.GetRefused()); refused > 0 {
		slog.Warn("the ledger refused voids, so their tickets stand", "books", refused)
	}
	return more, err
}

// closeBooks gives back what a stopping gateway has not spent.
func (g *gateway) closeBooks(ctx context.Context) error {
	g.mu.Lock()
	g.payer.CloseAll()
	g.mu.Unlock()
	// Without the ledger this cannot be done, and should not hold up the stop.
	ctx, cancel := context.WithTimeout(ctx, admitTimeout)
	defer cancel()
	return errors.Join(g.reportAll(ctx), g.lodgeOnce(ctx))
}
