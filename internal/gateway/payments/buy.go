package payments

import (
	"encoding/binary"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

const (
	// An account with no segment for this long gets no more books, and its open ones are closed.
	// One that is nearly dry needs that money back sooner, at whichever gateway it has moved to.
	idleAfter, poorIdleAfter = 30 * time.Second, 3 * time.Second
	// needLasts is longer than any segment.
	needLasts = 5 * time.Second
	// After a refusal, escrow may come back at any draw.
	askAgainAfter = time.Second
	// A book is used no later than this before its draw: 8 s until a trailer, 6 s until a cancel, 4 s for its answer,
	// and a round to report the void.
	voidTime = 20 * time.Second
	// Before anything is known of an account's use, a book covers this many segments.
	firstBookSegments = 20
	// Re-runs are expected to cost one part in rerunShare of first attempts.
	rerunShare = 8
	maxOrders  = 1000
)

type account struct {
	first, rerun pool
	// need is that of its dearest recent segment, so that a cheap channel does not shrink the books of the others.
	need     Need
	neededAt time.Time
	promised ticket.Amount
	usedAt   time.Time
	// poor says that its last book was hardly more than the least.
	poor bool
}

func (a *account) idle(now time.Time) bool {
	unused := now.Sub(a.usedAt)
	return (unused > idleAfter || a.poor && unused > poorIdleAfter) && a.promised == 0 && !a.first.ordered && !a.rerun.ordered
}

func (a *account) pool(rerun bool) *pool {
	if rerun {
		return &a.rerun
	}
	return &a.first
}

// A pool holds an account's open books of one kind, oldest first.
type pool struct {
	books     []*book
	ordered   bool
	refusedAt time.Time
	// spent has been issued since the last order.
	spent     ticket.Amount
	since     time.Time
	perSecond float64
}

func (k *pool) left() (sum ticket.Amount) {
	for _, b := range k.books {
		sum += b.left
	}
	return sum
}

func (k *pool) dry(now time.Time) bool { return now.Sub(k.refusedAt) < askAgainAfter }

// Expect notes that an account is about to have segments, so that its books are bought ahead.
func (p *Payer) Expect(now time.Time, name string, need Need) {
	a := p.accounts[name]
	if a == nil {
		a = &account{}
		p.accounts[name] = a
	}
	if a.usedAt = now; need.All >= a.need.All || now.Sub(a.neededAt) > needLasts {
		a.need, a.neededAt = need, now
	}
	p.short[name] = a
}

// Funded notes that an account may have money again.
func (p *Payer) Funded(name string) {
	if a := p.accounts[name]; a != nil {
		a.first.refusedAt, a.rerun.refusedAt = time.Time{}, time.Time{}
	}
}

// Orders returns the books to buy now. Each must be answered by Bought or Refused.
func (p *Payer) Orders(now time.Time) []*v1.BuyBooksRequest_Order {
	var orders []*v1.BuyBooksRequest_Order
	for name, a := range p.short {
		if len(orders) > maxOrders-2 {
			break
		}
		delete(p.short, name)
		// Re-runs come first, or an account's last coins could all go to jobs that cannot be checked.
		for _, rerun := range []bool{true, false} {
			if p.wants(now, a, rerun) {
				orders = append(orders, p.order(now, name, a, rerun))
			}
		}
	}
	return orders
}

func (p *Payer) wants(now time.Time, a *account, rerun bool) bool {
	k := a.pool(rerun)
	if p.stopping || k.ordered || k.dry(now) {
		return false
	}
	if len(k.books) == 0 {
		return true
	}
	newest := k.books[len(k.books)-1]
	low := a.need.All + a.promised
	if rerun {
		low = a.need.One
	}
	return k.left() < max(low, newest.Prize/4) || newest.Draw <= p.round+p.margin()+p.lead()
}

func (p *Payer) order(now time.Time, name string, a *account, rerun bool) *v1.BuyBooksRequest_Order {
	k := a.pool(rerun)
	if k.spent > 0 {
		k.perSecond = float64(k.spent) / max(now.Sub(k.since), 2*time.Second).Seconds()
	}
	k.ordered, k.spent, k.since = true, 0, now

	least, floor, perSecond := a.need.All, firstBookSegments*a.need.All, max(k.perSecond, float64(a.need.All)/2)
	if rerun {
		least, floor = a.need.One, 2*maxLanes*a.need.One
		perSecond = max(k.perSecond, a.first.perSecond/rerunShare, 1)
	}
	roundTime := time.Duration(p.rules.GetRoundMs()) * time.Millisecond
	usable := ticket.Round(p.rules.GetBookRounds()) - p.margin()
	most := floor
	if k.perSecond > 0 {
		most = max(floor, ticket.Amount(0.8*perSecond*(time.Duration(usable)*roundTime).Seconds()))
	}
	most = max(least, min(most, ticket.Amount(p.rules.GetBookJobs())*a.need.All/ticket.Amount(a.need.Jobs)))
	lasts := ticket.Round(2*float64(most)/perSecond/roundTime.Seconds()) + 2*p.lead()

	id := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.random.Uint64()), p.random.Uint64())
	return &v1.BuyBooksRequest_Order{
		Id: id, Account: name, Rerun: rerun, Least: uint64(least), Most: uint64(most),
		Draw: uint64(p.round + min(lasts, usable) + p.margin()),
	}
}

// margin is how many rounds before its draw a book is closed.
func (p *Payer) margin() ticket.Round {
	rounds := max(ticket.GatewayMargin, ticket.Round(voidTime.Milliseconds())/ticket.Round(p.rules.GetRoundMs()))
	return min(rounds, ticket.Round(p.rules.GetBookRounds())/2)
}

// lead is how many rounds before a book is closed the next one is bought.
func (p *Payer) lead() ticket.Round { return max(1, p.margin()/3) }

// Bought adds the book that an order brought.
func (p *Payer) Bought(order *v1.BuyBooksRequest_Order, bought ticket.Book) {
	a := p.accounts[order.GetAccount()]
	k := a.pool(order.GetRerun())
	k.ordered = false
	p.short[order.GetAccount()] = a
	a.poor = uint64(bought.Prize) < min(order.GetMost(), 4*order.GetLeast())
	lanes := ticket.Amount(1)
	if order.GetRerun() {
		lanes = min(max(bought.Prize/(2*a.need.One), 1), maxLanes)
	}
	if p.books[bought.ID] != nil || bought.Draw <= p.round {
		return
	}
	b := newBook(bought, lanes)
	p.books[b.ID] = b
	p.byDraw[b.Draw] = append(p.byDraw[b.Draw], b)
	k.books = append(k.books, b)
	p.closeWhere(a, p.nearDraw)
}

// Refused ends an order that brought no book.
func (p *Payer) Refused(now time.Time, order *v1.BuyBooksRequest_Order, noFunds bool) {
	k := p.accounts[order.GetAccount()].pool(order.GetRerun())
	k.ordered = false
	if noFunds {
		k.refusedAt = now
	}
}
