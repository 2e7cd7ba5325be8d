package payments

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// An account with no segment for this long gets no more books, and its open ones are closed.
	// One that is nearly dry needs that money back sooner, at whichever gateway it has moved to.
	idleAfter, poorIdleAfter = 30 * time.Second, 3 * time.Second
	// needLasts is longer than any segment.
	needLasts = 5 * time.Second
	// After a refusal, escrow may come back at any draw.
	askAgainAfter = time.Second
	// A book is used no later than this before its draw: 4 s until a trailer, 6 s until a cancel, 8 s for its answer,
	// and a round to report the void. If a sender takes longer, the draw or the payout waits.
	voidTime = 20 * time.Second
	// Before anything is known of an account's use, a book covers this many segments.
	firstBookSegments = 20
	// Re-runs are expected to cost one part in rerunShare of first attempts.
	rerunShare = 8
	maxOrders  = 1000
)

var errNoTickets = fmt.Errorf("%w: it could not buy tickets from the ledger", ingest.ErrUnavailable)

// A Need is what one segment may cost: all of its jobs, and the most expensive one.
type Need struct {
	All, One ticket.Amount
	Jobs     int
	// Spare is kept until its end, in case it turns out more expensive or a job must start again.
	Spare ticket.Amount
}

type account struct {
	first, rerun pool
	// need is that of its most expensive recent segment, so that a cheap channel does not shrink the books of the others.
	need     Need
	neededAt time.Time
	// promised is for tickets that are about to be issued, and spare is the sum of the Spare of its segments.
	promised, spare ticket.Amount
	usedAt          time.Time
	// poor says that its last book was hardly more than the least.
	poor     bool
	spending spending
}

func (a *account) idle() bool {
	unused := time.Since(a.usedAt)
	return (unused > idleAfter || a.poor && unused > poorIdleAfter) && a.promised+a.spare == 0 && !a.first.awaitsBook() && !a.rerun.awaitsBook()
}

// held is what a new segment may not take. While the ledger has plenty, a spare can wait for the next book.
func (a *account) held() ticket.Amount {
	if a.poor {
		return a.promised + a.spare
	}
	return a.promised
}

func (a *account) pool(rerun bool) *pool {
	if rerun {
		return &a.rerun
	}
	return &a.first
}

// A seller is where books are bought.
type seller int

const (
	fromMoney seller = iota
	fromCell
	sellers
)

// A pool holds an account's open books of one kind, oldest first.
type pool struct {
	books     []*book
	ordered   [sellers]bool
	refusedAt [sellers]time.Time
	// spent has been issued since the last order.
	spent     ticket.Amount
	since     time.Time
	perSecond float64
	// granted is the prize of the last book, if that was less than was asked.
	granted ticket.Amount
}

func (k *pool) left() (sum ticket.Amount) {
	for _, b := range k.books {
		sum += b.left
	}
	return sum
}

func (k *pool) dry(from seller) bool { return time.Since(k.refusedAt[from]) < askAgainAfter }

func (k *pool) awaitsBook() bool { return k.ordered[fromMoney] || k.ordered[fromCell] }

// Expect notes that an account is about to have segments, so that its books are bought ahead.
func (p *Payer) Expect(name string, need Need) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.expect(name, need)
}

func (p *Payer) expect(name string, need Need) *account {
	if p.accounts[name] == nil {
		p.accounts[name] = &account{}
	}
	a := p.accounts[name]
	if a.usedAt = time.Now(); need.All >= a.need.All || a.usedAt.Sub(a.neededAt) > needLasts {
		a.need, a.neededAt = need, a.usedAt
	}
	a.need.One = max(a.need.One, need.One)
	return a
}

// A Hold is what is set aside for one segment. Its methods may be called more than once.
type Hold struct {
	payer           *Payer
	account         *account
	promised, spare ticket.Amount
}

// Issued says that the segment has its first tickets.
func (h *Hold) Issued() {
	h.payer.mu.Lock()
	defer h.payer.mu.Unlock()
	h.account.promised, h.promised = h.account.promised-h.promised, 0
}

// Release says that the segment will need no more.
func (h *Hold) Release() {
	h.Issued()
	h.payer.mu.Lock()
	defer h.payer.mu.Unlock()
	h.account.spare, h.spare = h.account.spare-h.spare, 0
}

// Admit sets funds aside for a segment, if there are also funds to check it. It waits for a book if one is being bought.
func (p *Payer) Admit(ctx context.Context, name string, need Need) (*Hold, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h := &Hold{payer: p, promised: need.All, spare: need.Spare}
	err := p.awaitBooks(ctx, name, func() (first, rerun bool) {
		a := p.expect(name, need)
		wanted := a.held() + need.All
		if h.account = a; a.poor {
			wanted += need.Spare
		}
		return a.first.left() >= wanted, a.rerun.left() >= need.One
	})
	if err != nil {
		return nil, err
	}
	h.account.promised, h.account.spare = h.account.promised+h.promised, h.account.spare+h.spare
	return h, nil
}

// Extend sets aside what an admitted segment has turned out to cost beyond its need. It goes before the spares, which are kept for this.
func (h *Hold) Extend(ctx context.Context, name string, more ticket.Amount) error {
	p, a := h.payer, h.account
	p.mu.Lock()
	defer p.mu.Unlock()
	a.promised, h.promised = a.promised+more, h.promised+more // So that books are bought for it.
	return p.awaitBooks(ctx, name, func() (first, rerun bool) { return a.first.left() >= a.promised, true })
}

// awaitBooks returns once both of an account's pools have enough.
func (p *Payer) awaitBooks(ctx context.Context, name string, enough func() (first, rerun bool)) error {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errNoTickets)
	defer cancel()
	for {
		first, rerun := enough()
		a, away := p.accounts[name], p.buysFromCell()
		dry := func(from seller) bool { return !first && a.first.dry(from) || !rerun && a.rerun.dry(from) }
		switch {
		case first && rerun:
			return nil
		case dry(fromMoney):
			return fmt.Errorf("%w: account %q cannot pay for a segment and its checks; add to its deposit", ingest.ErrNoFunds, name)
		case away && dry(fromCell):
			return errNoStandby
		case p.stopping:
			return errNoTickets
		case !p.await(ctx, p.errandFor(&p.buying, away)):
			return context.Cause(ctx)
		}
	}
}

// addOrders looks at every account, since a trailer may need new tickets and the next book cannot wait for the next segment.
func (p *Payer) addOrders(orders []*v1.BuyBooksRequest_Order, from seller) []*v1.BuyBooksRequest_Order {
	for name, a := range p.accounts {
		// Re-runs come first, or an account's last coins could all go to jobs that cannot be checked.
		for _, rerun := range []bool{true, false} {
			if len(orders) < maxOrders && p.wants(a, rerun, from) {
				orders = append(orders, p.order(name, a, rerun, from))
			}
		}
	}
	return orders
}

// saleAt returns nil if the order had no answer.
func saleAt(sales []*v1.BuyBooksResponse_Sale, order int) *v1.BuyBooksResponse_Sale {
	if order < len(sales) {
		return sales[order]
	}
	return nil
}

func (p *Payer) buy(ctx context.Context) (err error) {
	covers, orders := p.orderCovers()
	orders = p.addOrders(orders, fromMoney)
	var bought *v1.BuyBooksResponse
	if len(orders) > 0 {
		p.ordering = ticket.Round(slices.MinFunc(orders, func(a, b *v1.BuyBooksRequest_Order) int { return cmp.Compare(a.Draw, b.Draw) }).Draw)
		// The client repeats the same orders until it has an answer, so no book is bought and lost.
		p.unlocked(func() {
			bought, err = p.ledger.BuyBooks(ctx, &v1.BuyBooksRequest{Run: p.incarnation[:], Orders: orders})
		})
		p.ordering = 0
	}
	for i, order := range orders {
		if sale := saleAt(bought.GetSales(), i); i < len(covers) {
			p.takeCover(covers[i], sale)
		} else {
			p.take(order, sale)
		}
	}
	return err
}

func (p *Payer) wants(a *account, rerun bool, from seller) bool {
	k, low := a.pool(rerun), a.need.All+a.held()
	if a.poor {
		low += a.need.Spare
	}
	switch {
	case p.stopping || k.ordered[from] || k.dry(from):
		return false
	case len(k.books) == 0:
		return true
	case rerun:
		low = a.need.One
	}
	newest := k.books[len(k.books)-1]
	return k.left() < max(low, newest.Prize/4) || newest.tickets > maxTickets*3/4 || p.ending(newest) || p.stranded(newest)
}

// ending reports whether it is time to buy the book that follows one.
func (p *Payer) ending(b *book) bool { return b.Draw <= p.latestRound()+p.margin()+p.lead() }

func (p *Payer) order(name string, a *account, rerun bool, from seller) *v1.BuyBooksRequest_Order {
	k, now := a.pool(rerun), time.Now()
	if k.spent > 0 {
		k.perSecond = float64(k.spent) / max(now.Sub(k.since), 2*time.Second).Seconds()
	}
	k.ordered[from], k.spent, k.since = true, 0, now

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
	most = max(least, min(most, ticket.Amount(min(p.rules.GetBookJobs(), maxTickets))*a.need.All/ticket.Amount(a.need.Jobs)))
	// What is void of a book comes back only at its draw, so a small one must not wait as long as the one that is asked for.
	likely := min(most, cmp.Or(k.granted, most))
	lasts := ticket.Round(2*float64(likely)/perSecond/roundTime.Seconds()) + 2*p.lead()
	draw := min(p.workersRound()+lasts, p.round+usable) + p.margin()
	if from == fromCell {
		draw = p.standbyDraw()
	}
	return &v1.BuyBooksRequest_Order{Id: p.newID(), Account: name, Rerun: rerun, Least: uint64(least), Most: uint64(most), Draw: uint64(draw)}
}

func (p *Payer) newID() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.random.Uint64()), p.random.Uint64())
}

// margin is how many rounds before its draw a book is closed.
func (p *Payer) margin() ticket.Round {
	rounds := max(ticket.GatewayMargin, ticket.Round(voidTime.Milliseconds())/ticket.Round(p.rules.GetRoundMs()))
	return min(rounds, ticket.Round(p.rules.GetBookRounds())/2)
}

// lead is how many rounds before a book is closed the next one is bought.
func (p *Payer) lead() ticket.Round { return max(1, p.margin()/3) }

// take ends an order. The sale is nil if the ledger gave no answer to it.
func (p *Payer) take(order *v1.BuyBooksRequest_Order, sale *v1.BuyBooksResponse_Sale) {
	k := p.accounts[order.GetAccount()].pool(order.GetRerun())
	if k.ordered[fromMoney] = false; sale.GetNoFunds() {
		k.refusedAt[fromMoney] = time.Now()
		p.lowFunds(order.GetAccount(), true)
	}
	p.addBook(order, sale, 0)
}

// addBook puts a sale's book in its pool, and returns the prize. That is 0 if there is no new book.
func (p *Payer) addBook(order *v1.BuyBooksRequest_Order, sale *v1.BuyBooksResponse_Sale, cellEntry uint64) ticket.Amount {
	a := p.accounts[order.GetAccount()]
	k := a.pool(order.GetRerun())
	bought, ok := p.bought(sale)
	if !ok {
		return 0
	}
	// The ledger grants less than was asked as an account's funds run low.
	if !sale.GetFromReserve() {
		a.poor = uint64(bought.Prize) < min(order.GetMost(), 4*order.GetLeast())
	}
	if k.granted = 0; uint64(bought.Prize) < order.GetMost() {
		k.granted = bought.Prize
	}
	if balance := sale.GetBalance(); balance != nil && a.runsLow(balance) {
		p.lowFunds(order.GetAccount(), false)
	}
	lanes := ticket.Amount(1)
	if order.GetRerun() {
		lanes = min(max(bought.Prize/(2*a.need.One), 1), maxLanes)
	}
	b := p.open(bought, lanes, order.GetAccount(), sale)
	if b.soldIn = cellEntry; cellEntry == 0 && !a.poor { // A poor account needs what is left of them.
		p.closeIf(k, p.stranded)
	}
	k.books = append(k.books, b)
	p.closeBooks(a, p.stopping)
	return bought.Prize
}

// bought returns a sale's book, if it has a new one.
func (p *Payer) bought(sale *v1.BuyBooksResponse_Sale) (b ticket.Book, ok bool) {
	ok = canon.Unmarshal(sale.GetBook(), &b) == nil && p.books[b.ID] == nil
	return b, ok
}

func (p *Payer) open(bought ticket.Book, lanes ticket.Amount, account string, sale *v1.BuyBooksResponse_Sale) *book {
	b := newBook(bought, lanes)
	b.account, b.fromReserve, p.books[b.ID] = account, sale.GetFromReserve(), b
	return b
}
