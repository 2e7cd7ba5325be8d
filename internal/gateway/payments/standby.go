package payments

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// While the money group is away, the cell sells books from each account's standby money, and takes tickets, voids and tallies
// in the group's place. It hands them over later. See journal/decisions/payments/standby-money.md.

// workersCatchUp is how long after an outage a worker may still assume that the rounds went on during it.
const workersCatchUp = 5 * time.Second

const noDraw ticket.Round = math.MaxUint64

var errNoStandby = fmt.Errorf("%w: the ledger's money group is out of reach, and the account has no standby money left", ingest.ErrUnavailable)

var standbyBought = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_gateway_standby_bought_total", Help: "The prizes of the books that were bought from standby money, while the money group was away.",
})

// A Cell is what a Payer uses of the cell's client.
type Cell interface {
	UseStandby(context.Context, *v1.UseStandbyRequest) (*v1.UseStandbyResponse, error)
}

// An outage is what a payer knows of the money group's absence.
type outage struct {
	// lasts is set from news that came from the cell until news from the money group.
	lasts bool
	// heardAt is when the money group last told of its round, and endedAt when it first did so after the last outage.
	heardAt, endedAt time.Time
	// assumed is the latest round that may have been drawn in that outage.
	assumed ticket.Round
}

// A cellAccount is what a payer has told the cell.
type cellAccount struct {
	Cell
	life     int64
	errand   errand
	sequence uint64
	// unanswered is the last call, until the cell has answered it.
	unanswered          *cellCall
	calledAt, talliedAt time.Time
	// queued holds the calls that the money group is not known to have, oldest first.
	queued []queuedCall
	// handedOver is the number of the cell's last entry that the money group has.
	handedOver uint64
	// lost says that it will never answer again.
	lost bool
}

type cellCall struct {
	request *v1.UseStandbyRequest
	tickets registration
	voids   map[*book][]*v1.Slice
	// draw is the first of the books that it tells of.
	draw ticket.Round
}

type queuedCall struct {
	entry uint64
	draw  ticket.Round
	sold  bool
	// ordinary is what it told of books that the money group sold.
	ordinary bookNews
}

// UseCell comes before the first Ride. The life is the ledger's when this gateway joined.
func (p *Payer) UseCell(cell Cell, life int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cell.Cell, p.cell.life = cell, life
}

// Ride says that the money group is silent, and that the cell answers. Books close as if the rounds went on, since they may.
func (p *Payer) Ride() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.outage.lasts {
		p.outage.lasts, p.outage.assumed = true, p.round
		p.reroute()
	}
	if assumed := p.round + p.roundsIn(time.Since(p.outage.heardAt)); assumed > p.outage.assumed {
		p.outage.assumed = assumed
		p.closeDue()
	}
}

// hearMoney ends an outage.
func (p *Payer) hearMoney() {
	if p.outage.heardAt = time.Now(); p.outage.lasts {
		p.outage.lasts, p.outage.endedAt = false, p.outage.heardAt
		p.reroute()
	}
}

// reroute wakes all who wait for an errand, since another may now do their work.
func (p *Payer) reroute() {
	for _, e := range []*errand{&p.buying, &p.registration, &p.cell.errand} {
		e.wake()
	}
}

// roundsIn returns how many can be drawn in that time, at most.
func (p *Payer) roundsIn(d time.Duration) ticket.Round {
	return ticket.Round(d.Milliseconds())/ticket.Round(p.rules.GetRoundMs()) + 1
}

// latestRound is the newest that may have been drawn.
func (p *Payer) latestRound() ticket.Round {
	if p.outage.lasts {
		return p.outage.assumed
	}
	return p.round
}

// workersRound is the newest that a worker may take to have been drawn.
func (p *Payer) workersRound() ticket.Round {
	if time.Since(p.outage.endedAt) < workersCatchUp {
		return max(p.round, p.outage.assumed)
	}
	return p.round
}

// buysFromCell is true during an outage, and until the calls that it held up have found the money group again.
func (p *Payer) buysFromCell() bool {
	heldUp := func(e *errand) bool { return !e.began.IsZero() && e.began.Before(p.outage.endedAt) }
	return !p.cell.lost && (p.outage.lasts || heldUp(&p.buying) || heldUp(&p.registration))
}

// needsCell also stays true until the money group knows every book, since it ignores the tickets and voids of any other.
func (p *Payer) needsCell() bool {
	return p.buysFromCell() || !p.cell.lost && p.onlyCellHasBooks()
}

// holderOf returns who must be told of a book's tickets, charges and voids. The book is nil if it is forgotten.
func (p *Payer) holderOf(b *book) seller {
	if p.buysFromCell() || p.onlyCellHas(b) {
		return fromCell
	}
	return fromMoney
}

func (p *Payer) onlyCellHas(b *book) bool {
	return b != nil && !p.cell.lost && b.soldIn > p.cell.handedOver
}

func (p *Payer) onlyCellHasBooks() bool {
	return slices.ContainsFunc(p.cell.queued, func(q queuedCall) bool { return q.sold })
}

// unlessCell has an errand for the money group do nothing while the cell does its work.
func unlessCell(cellDoesIt func() bool, run func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		if cellDoesIt() {
			return nil
		}
		return run(ctx)
	}
}

// errandFor returns the errand for the money group, or else the cell's.
func (p *Payer) errandFor(direct *errand, cellDoesIt bool) *errand {
	if cellDoesIt {
		return &p.cell.errand
	}
	return direct
}

// standbyDraw lies beyond the longest outage, so that no standby book is drawn while it is in use, unless the rules allow only shorter books.
func (p *Payer) standbyDraw() ticket.Round {
	return min(p.round+p.roundsIn(deadlines.MoneyOutage)+p.margin()+2*p.lead(), p.latestRound()+ticket.Round(p.rules.GetBookRounds()))
}

// callCell makes one call, if there is something to say. One that has no answer goes again as it was, since the cell may have it.
func (p *Payer) callCell(ctx context.Context) (err error) {
	if p.cell.unanswered == nil && p.needsCell() {
		p.cell.unanswered = p.nextCellCall()
	}
	call := p.cell.unanswered
	if call == nil {
		return nil
	}
	var answer *v1.UseStandbyResponse
	p.unlocked(func() { answer, err = p.cell.UseStandby(ctx, call.request) })
	if call != p.cell.unanswered || err != nil && ctx.Err() != nil { // A gateway that stops can make it twice at once.
		return err
	}
	p.cell.unanswered = nil
	if err != nil {
		p.takeBack(call)
	} else {
		p.noteQueued(call, answer)
	}
	for i, order := range call.request.Orders {
		p.takeFromCell(order, saleAt(answer.GetSales(), i), answer.GetEntry())
	}
	return err
}

// nextCellCall returns nil if there is nothing to say. For as long as this gateway may work, it calls once a round all the same, so that it is not marked absent.
func (p *Payer) nextCellCall() *cellCall {
	c, roundTime := &p.cell, time.Duration(p.rules.GetRoundMs())*time.Millisecond
	call := &cellCall{tickets: p.nextRegistration(fromCell), draw: noDraw}
	r := &v1.UseStandbyRequest{Run: p.incarnation[:], Sequence: c.sequence + 1, LifeUnixMs: c.life, Tickets: call.tickets.request}
	if p.buysFromCell() {
		r.Orders = p.addOrders(nil, fromCell)
	}
	keepalive := time.Since(c.calledAt) >= roundTime && time.Since(p.outage.heardAt) < deadlines.MoneyOutage
	r.Voids, call.voids = p.takeVoids(fromCell)
	if len(r.Orders)+len(r.Voids) == 0 && call.tickets.empty() && !p.stopping && !keepalive {
		return nil
	}
	if p.buysFromCell() && (p.stopping || time.Since(c.talliedAt) >= tallyEvery*roundTime) {
		r.Tallies, c.talliedAt = p.takeTallies(), time.Now()
	}
	for b := range call.voids {
		call.draw = min(call.draw, b.Draw)
	}
	for _, stub := range slices.Concat(r.Tickets.Stubs, r.Tickets.Charges, r.Tickets.Flagged) {
		if b := p.books[ticket.BookID(stub.Book)]; b != nil {
			call.draw = min(call.draw, b.Draw)
		}
	}
	call.request, c.sequence, c.calledAt = r, r.Sequence, time.Now()
	return call
}

// takeBack follows a refusal.
func (p *Payer) takeBack(call *cellCall) {
	for b, voids := range call.voids {
		p.unsaid[b] = append(p.unsaid[b], voids...)
	}
	for _, t := range call.request.Tallies {
		money.AddTally(p.tallyOf(proof.Key(t.Worker)), t.Tally)
	}
}

func (p *Payer) noteQueued(call *cellCall, answer *v1.UseStandbyResponse) {
	queued := queuedCall{entry: answer.GetEntry(), draw: call.draw, ordinary: p.ordinaryNewsIn(call)}
	p.noteRegistered(call.tickets)
	for i, order := range call.request.Orders {
		if len(saleAt(answer.GetSales(), i).GetBook()) > 0 {
			queued.draw, queued.sold = min(queued.draw, ticket.Round(order.Draw)), true
		}
	}
	if queued.draw != noDraw {
		p.cell.queued = append(p.cell.queued, queued)
	}
	p.noteVoidsQueued(call.request.Voids)
}

// takeFromCell ends an order. The sale is nil if the cell refused the call.
func (p *Payer) takeFromCell(order *v1.BuyBooksRequest_Order, sale *v1.BuyBooksResponse_Sale, entry uint64) {
	k := p.accounts[order.GetAccount()].pool(order.GetRerun())
	if k.ordered[fromCell] = false; sale.GetNoFunds() {
		k.refusedAt[fromCell] = time.Now()
	}
	standbyBought.Add(float64(p.addBook(order, sale, entry)))
}

// noteHandedOver takes the number of the cell's last entry that the money group has.
func (p *Payer) noteHandedOver(entry uint64) {
	p.cell.handedOver = max(p.cell.handedOver, entry)
	p.cell.queued = slices.DeleteFunc(p.cell.queued, func(q queuedCall) bool { return q.entry <= entry })
}

// firstDrawAtCell returns the first draw of which the cell may know more than the money group, or noDraw.
func (p *Payer) firstDrawAtCell() ticket.Round {
	first := cmp.Or(p.cell.unanswered, &cellCall{draw: noDraw}).draw
	for _, q := range p.cell.queued {
		first = min(first, q.draw)
	}
	return first
}

// flushToCell is for a gateway that stops.
func (p *Payer) flushToCell(ctx context.Context) (err error) {
	for (p.cell.unanswered != nil || p.hasNewsFor(fromCell) || p.buysFromCell() && len(p.tallies) > 0) && p.needsCell() && err == nil {
		err = p.callCell(ctx)
	}
	return err
}

// hasNewsFor reports whether some tickets, charges or voids have yet to go there.
func (p *Payer) hasNewsFor(to seller) bool {
	for b := range p.unsaid {
		if p.holderOf(b) == to {
			return true
		}
	}
	return p.nextRegistration(to).takesAny()
}
