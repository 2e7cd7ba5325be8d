package payments

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// voidRounds is how long before its draw a ticket must be made void, so that a report tells the ledger in time.
const voidRounds = ticket.WorkerMargin + 1

// A cover keeps a debt's price in escrow, as a book of its own. Nothing else can spend that, and all of it goes back if the debt lapses.
// A slice of a shared book would not do, since a void comes back only by the luck of the draw.
type cover struct {
	work.Debt
	pool
	// id is that of its next book. Once the debt is kept, that is the only book that can pay it, however near its draw.
	id   []byte
	kept *v1.EarnedDebt
	// charge is set once the debt is earned and no book could pay it. The ledger is then asked to keep it, if it cannot sell one.
	charge v1.Book_Charge
	// inArrears says that it has.
	inArrears bool
}

// pledges returns the slices that are void once the cover has its next book. The network's fund takes them for what the account lacks.
func (c *cover) pledges() []*v1.Stub {
	if len(c.books) > 0 {
		return []*v1.Stub{{Book: c.books[0].ID[:], Size: uint64(c.Price)}}
	}
	var pledges []*v1.Stub
	for _, t := range []ticket.Ticket{c.First, c.Extra} {
		if t.Size > 0 {
			pledges = append(pledges, &v1.Stub{Book: t.Book[:], Offset: uint64(t.Offset), Size: uint64(t.Size)})
		}
	}
	return pledges
}

// SetAside covers these debts, and no others.
func (p *Payer) SetAside(debts []work.Debt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	lapsed := p.covers
	p.covers = make(map[work.Debt]*cover, len(debts))
	for _, d := range debts {
		if p.covers[d] = lapsed[d]; lapsed[d] == nil {
			p.covers[d] = &cover{Debt: d, id: p.newID()}
		}
	}
	for d, c := range lapsed {
		if p.covers[d] == nil {
			p.closePool(&c.pool, true)
		}
	}
}

// MayVoid reports whether a debt is covered, or the ticket that stands for it meanwhile can wait no longer for its draw.
func (p *Payer) MayVoid(d work.Debt, draw ticket.Round) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.covers[d]
	return c != nil && len(c.books) > 0 || draw <= p.latestRound()+voidRounds
}

// Repay is Issue for a debt. It uses the debt's cover, if that has its book.
func (p *Payer) Repay(d work.Debt) *work.Pay {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.covers[d]
	if c == nil || len(c.books) == 0 && c.kept == nil && c.charge == v1.Book_CHARGE_UNSPECIFIED {
		return p.issue(d.Account, d.Rerun, d.Price, d.First.Worker, d.First.Job)
	} else if len(c.books) == 0 {
		return nil // The ledger may be paying it.
	}
	delete(p.covers, d)
	slice, _ := c.books[0].cut(d.Price, p.random) // It is the whole book.
	pay := p.ticket(c.books[0], slice, d.First.Worker, d.First.Job)
	p.unregistered[len(p.unregistered)-1].pays = c.kept
	return pay
}

// PutInArrears implements scheduler.Payer.
func (p *Payer) PutInArrears(d work.Debt, charge v1.Book_Charge) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.covers[d]
	if c != nil {
		c.charge = charge
	}
	return c != nil && c.inArrears
}

// orderCovers leaves half of a request to the books of segments.
func (p *Payer) orderCovers() (covers []*cover, orders []*v1.BuyBooksRequest_Order) {
	for _, c := range p.covers {
		if len(orders) == maxOrders/2 || p.stopping {
			break
		} else if c.inArrears || c.dry(fromMoney) || len(c.books) > 0 && (c.kept != nil || !p.ending(c.books[0])) {
			continue
		}
		order := p.coverOrder(c)
		if c.charge != v1.Book_CHARGE_UNSPECIFIED && len(c.books) == 0 {
			order.EarnedBy, order.Charge = c.First.Worker[:], c.charge
		}
		covers, orders = append(covers, c), append(orders, order)
	}
	return covers, orders
}

func (p *Payer) coverOrder(c *cover) *v1.BuyBooksRequest_Order {
	return &v1.BuyBooksRequest_Order{
		Id: c.id, Account: c.Account, Rerun: c.Rerun, Least: uint64(c.Price), Most: uint64(c.Price), Draw: uint64(p.round) + p.rules.GetBookRounds(),
		Pledges: c.pledges(),
	}
}

// takeCover ends a cover's order. The new book takes the place of one that is near its draw.
func (p *Payer) takeCover(c *cover, sale *v1.BuyBooksResponse_Sale) {
	if c.inArrears = sale.GetInArrears(); c.inArrears {
		p.issued += c.Price // The ledger tallies it.
	}
	bought, ok := p.bought(sale)
	if !ok {
		c.refusedAt[fromMoney] = time.Now()
		return
	}
	b := p.open(bought, 1, c.Account, sale)
	switch {
	case p.covers[c.Debt] != c || c.kept != nil && len(c.books) > 0:
		p.close(b)
	case c.kept != nil:
		c.books = []*book{b}
	default:
		p.closePool(&c.pool, true)
		c.books, c.id = []*book{b}, p.newID()
		p.closePool(&c.pool, p.stopping)
	}
}

// retryCovers lets the covers of accounts that have changed ask again, so that they come before any new segment.
func (p *Payer) retryCovers(changed []*v1.Account) {
	for _, c := range p.covers {
		if c.dry(fromMoney) && slices.ContainsFunc(changed, func(a *v1.Account) bool { return a.GetName() == c.Account }) {
			c.refusedAt[fromMoney] = time.Time{}
		}
	}
}

func (p *Payer) closeCovers(all bool) {
	for _, c := range p.covers {
		if c.kept == nil {
			p.closePool(&c.pool, all)
		}
	}
}
