package payments

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// voidsPerReport keeps a report well under the 4 MiB that the ledger takes.
	voidsPerReport = 50_000
	// tallyEvery is in reports. A gateway that dies takes at most that many rounds' tallies with it.
	tallyEvery = 5
	// standingFor is longer than a late result waits for its new ticket.
	standingFor = 2 * time.Hour
)

type lateVoids struct {
	*v1.ReportRequest_Voids
	at time.Time
}

// Void voids all of a ticket but the price that stands, which takes no room in a book. It is too late once a report has called its draw settled, and that has been.
func (p *Payer) Void(pay *work.Pay, stands ticket.Amount, cause v1.Tally_Cause) {
	p.mu.Lock()
	defer p.mu.Unlock()
	t, b := &pay.Ticket, p.books[pay.Book.ID]
	if i := slices.Index(p.unregistered, stub{Ticket: t}); i >= 0 {
		p.unregistered[i].void = stands == 0
	}
	if b != nil && stands < t.Size-b.voided[t.Offset] {
		value := t.Size - b.voided[t.Offset] - stands
		p.unsaid[b] = append(p.unsaid[b], &v1.Slice{Offset: uint64(t.Offset + stands), Size: uint64(t.Size - stands)})
		b.voided[t.Offset], p.voided = t.Size-stands, p.voided+value
		money.AddTally(p.tallyOf(t.Worker), &v1.Tally{Voids: []*v1.Tally_Void{{Cause: cause, Tickets: 1, Value: uint64(value)}}})
	}
}

// Voided implements scheduler.Payer.
func (p *Payer) Voided(t *ticket.Ticket) (pending, stands bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.voidingReport(t) > 0, p.stands(t)
}

// voidingReport returns the sequence of the report that has a ticket's void, or will. It is 0 once that is answered.
func (p *Payer) voidingReport(t *ticket.Ticket) uint64 {
	switch {
	case hasVoid(p.unanswered.GetVoids(), t):
		return p.reports
	case voidsWhole(&v1.ReportRequest_Voids{Book: t.Book[:], Slices: p.unsaid[p.books[t.Book]]}, t), p.cell.unanswered != nil && hasVoid(p.cell.unanswered.request.Voids, t):
		return p.reports + 1
	}
	return 0
}

func (p *Payer) stands(t *ticket.Ticket) bool {
	return slices.ContainsFunc(p.standing, func(l lateVoids) bool { return voidsWhole(l.ReportRequest_Voids, t) })
}

func hasVoid(voids []*v1.ReportRequest_Voids, t *ticket.Ticket) bool {
	return slices.ContainsFunc(voids, func(v *v1.ReportRequest_Voids) bool { return voidsWhole(v, t) })
}

func voidsWhole(v *v1.ReportRequest_Voids, t *ticket.Ticket) bool {
	return ticket.BookID(v.Book) == t.Book && slices.ContainsFunc(v.Slices, func(s *v1.Slice) bool { return ticket.Amount(s.Offset) == t.Offset })
}

// The ledger keeps no losing ticket, so only gateways can tell an operator what it should have expected.
// A tally is of one worker's own tickets, whatever they paid for, so it tells nothing of which jobs were checked.
func (p *Payer) tallyOf(worker proof.Key) *v1.Tally {
	if p.tallies[worker] == nil {
		p.tallies[worker] = &v1.Tally{}
	}
	return p.tallies[worker]
}

// close voids what is left of a book.
func (p *Payer) close(b *book) {
	for _, lane := range b.lanes {
		if lane.Size > 0 {
			p.unsaid[b] = append(p.unsaid[b], &v1.Slice{Offset: uint64(lane.Offset), Size: uint64(lane.Size)})
		}
	}
	b.lanes, b.left = nil, 0
}

// closeBooks closes all of an account's books, or those that are near their draw.
func (p *Payer) closeBooks(a *account, all bool) {
	p.closePool(&a.first, all)
	p.closePool(&a.rerun, all)
}

func (p *Payer) closePool(k *pool, all bool) {
	p.closeIf(k, func(b *book) bool { return all || b.Draw <= p.latestRound()+p.margin() })
}

func (p *Payer) closeIf(k *pool, ends func(*book) bool) {
	k.books = slices.DeleteFunc(k.books, func(b *book) bool {
		if ends(b) {
			p.close(b)
		}
		return b.lanes == nil
	})
}

// Report tells the ledger of void tickets. Each request begins as the one that begin returns, whose Unsettled is the
// first draw of a ticket that may yet be made void.
func (p *Payer) Report(ctx context.Context, begin func() *v1.ReportRequest) error {
	for more := true; more; {
		var request *v1.ReportRequest
		request, more = p.nextReport(begin)
		reply, err := p.ledger.Report(ctx, request)
		if err != nil {
			return err
		}
		p.acknowledged(request, reply)
		if late := len(reply.GetTooLate()); late > 0 {
			slog.Warn("voids reached the ledger after their books were paid out, so their tickets stand", "books", late)
		}
		if refused := len(reply.GetRefused()); refused > 0 {
			slog.Warn("the ledger refused voids, so their tickets stand", "books", refused)
		}
	}
	return nil
}

// nextReport also reports whether another must follow. One that has no answer goes again as it was, since the ledger may have it.
func (p *Payer) nextReport(begin func() *v1.ReportRequest) (request *v1.ReportRequest, more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	open := p.round + p.margin() + 1 // This covers the tickets that are issued after begin.
	open = min(open, cmp.Or(p.ordering, open))
	if p.unanswered == nil {
		p.unlocked(func() { request = begin() })
	}
	if p.unanswered != nil { // A gateway that stops can begin two at once.
		return p.unanswered, true
	}
	p.unanswered = request
	return request, p.fill(request, open)
}

// fill adds one report's worth of voids, and reports whether there are more. No open book is drawn before the round given.
func (p *Payer) fill(request *v1.ReportRequest, open ticket.Round) (more bool) {
	p.bypassCell()
	request.Voids, _ = p.takeVoids(fromMoney)
	untold := p.firstDrawAtCell()
	for b := range p.unsaid {
		untold, more = min(untold, b.Draw), more || p.holderOf(b) == fromMoney
	}
	if p.reports++; p.reports%tallyEvery == 0 || p.stopping {
		request.Tallies = p.takeTallies()
	}
	if p.stopping && untold == noDraw {
		open = 0 // The books are closed for good.
	}
	// A void that is only on its way holds up its book's payout, and no round.
	request.Undecided = min(request.Unsettled, uint64(open))
	request.Run, request.Sequence, request.Unsettled = p.incarnation[:], p.reports, min(request.Undecided, uint64(untold))
	request.OwesFrom = p.owesFrom()
	return more
}

// takeVoids returns one report's worth, from the books that are drawn first. They are as a request has them, and by their books.
func (p *Payer) takeVoids(to seller) (report []*v1.ReportRequest_Voids, taken map[*book][]*v1.Slice) {
	taken, count := map[*book][]*v1.Slice{}, 0
	byDraw := func(a, b *book) int { return cmp.Or(cmp.Compare(a.Draw, b.Draw), bytes.Compare(a.ID[:], b.ID[:])) }
	for _, b := range slices.SortedFunc(maps.Keys(p.unsaid), byDraw) {
		if count >= voidsPerReport {
			break
		} else if p.holderOf(b) != to {
			continue
		}
		voids := p.unsaid[b]
		report, taken[b], count = append(report, &v1.ReportRequest_Voids{Book: b.ID[:], Slices: voids}), voids, count+len(voids)
		delete(p.unsaid, b)
	}
	return report, taken
}

func (p *Payer) takeTallies() (all []*v1.ReportRequest_WorkerTally) {
	for worker, tally := range p.tallies {
		all = append(all, &v1.ReportRequest_WorkerTally{Worker: worker[:], Tally: tally})
	}
	clear(p.tallies)
	return all
}

func (p *Payer) acknowledged(request *v1.ReportRequest, reply *v1.ReportResponse) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteHandedOver(reply.GetStandbyHandedOver())
	if request != p.unanswered {
		return
	}
	untaken := slices.Concat(reply.GetTooLate(), reply.GetRefused())
	for _, voids := range request.Voids {
		if slices.ContainsFunc(untaken, func(book []byte) bool { return bytes.Equal(book, voids.Book) }) {
			p.standing = append(p.standing, lateVoids{voids, time.Now()})
		}
	}
	p.unanswered, p.settled = nil, ticket.Round(cmp.Or(request.Unsettled, math.MaxUint64))
}

// Close gives back what a stopping gateway has not spent, and hands over what it owes. Without the ledger that cannot be done, and does not hold up the stop.
func (p *Payer) Close(ctx context.Context, begin func() *v1.ReportRequest) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stopping = true
	p.closeCovers(true)
	for _, a := range p.accounts {
		p.closeBooks(a, true)
	}
	var err error
	if p.buysFromCell() {
		err = p.flushToCell(ctx)
	}
	p.unlocked(func() { err = errors.Join(err, p.Report(ctx, begin)) })
	// A cell that is silent must not keep the money group from hearing the rest.
	return errors.Join(err, p.registerAll(ctx), p.handOver(ctx, p.keptDebts()), p.flushToCell(ctx))
}
