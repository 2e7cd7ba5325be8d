// Package payments holds one gateway incarnation's books: it issues their tickets, notes the void
// ones, and works out what to buy, lodge and report. A Payer does no I/O and reads no clock. An Office does both for it.
package payments

import (
	"math/rand/v2"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// voidsPerReport keeps a report well under the 4 MiB that the ledger takes.
const voidsPerReport = 50_000

const keptEnds = 4

// A Payer is not safe for concurrent use.
type Payer struct {
	random *rand.Rand

	rules *v1.Rules
	round ticket.Round

	accounts map[string]*account
	// short holds the accounts that may need a book.
	short map[string]*account
	// books holds every book that is not yet drawn.
	books  map[ticket.BookID]*book
	byDraw map[ticket.Round][]*book
	unsaid map[*book][]ticket.Slice
	// unlodged holds the tickets that the ledger has not acknowledged, oldest first. lodged counts the others.
	unlodged []stub
	lodged   Mark
	// tallies holds what the ledger has not been told of each worker's tickets.
	tallies map[proof.Key]*v1.Tally
	// stopping ends buying, since nobody would close the books.
	stopping bool

	// Issued and Voided are the total values of tickets.
	Issued, Voided ticket.Amount
}

// New returns an empty payer. Workers must not be able to predict random.
func New(rules *v1.Rules, random rand.Source) *Payer {
	return &Payer{
		rules: rules, random: rand.New(random),
		accounts: map[string]*account{}, short: map[string]*account{},
		books: map[ticket.BookID]*book{}, byDraw: map[ticket.Round][]*book{}, unsaid: map[*book][]ticket.Slice{},
		tallies: map[proof.Key]*v1.Tally{},
	}
}

// A Need is what one segment may cost: all of its jobs, and the dearest one.
type Need struct {
	All, One ticket.Amount
	Jobs     int
}

// An Answer says whether a segment can be paid for.
type Answer int

// The answers of Admit.
const (
	Admitted Answer = iota
	// Buying means that it is worth asking again after the next purchase.
	Buying
	NoFunds
)

// Admit sets funds aside for a segment, if there are also funds to check it. Release gives them up.
func (p *Payer) Admit(now time.Time, name string, need Need) Answer {
	p.Expect(now, name, need)
	a := p.accounts[name]
	first, rerun := a.first.left() >= a.promised+need.All, a.rerun.left() >= need.One
	switch {
	case first && rerun:
		a.promised += need.All
		return Admitted
	case !first && a.first.dry(now), !rerun && a.rerun.dry(now):
		return NoFunds
	}
	return Buying
}

// Release follows Admit, once the segment's tickets are issued or it has failed.
func (p *Payer) Release(name string, need Need) { p.accounts[name].promised -= need.All }

// Issue returns a ticket that has yet to be signed, or nil if the account has no book with room for it.
func (p *Payer) Issue(name string, rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) *work.Pay {
	a := p.accounts[name]
	if a == nil || len(p.unlodged) >= maxUnlodged {
		return nil
	}
	p.short[name] = a
	pool := a.pool(rerun)
	for i := 0; i < len(pool.books); {
		b := pool.books[i]
		slice, ok := b.cut(price, p.random)
		if !ok {
			// A poor account keeps a few ends for cheaper jobs, since a closed one is locked until its draw.
			if a.poor && b.left >= a.need.One/4 && len(pool.books) <= keptEnds && i < len(pool.books)-1 {
				i++
			} else {
				p.close(pool, b)
			}
			continue
		}
		pool.spent += price
		p.Issued += price
		pay := &work.Pay{Book: b.Book, Ticket: ticket.Ticket{Book: b.ID, Slice: slice, Worker: worker, Job: job}}
		p.tallyIssued(&pay.Ticket)
		p.unlodged = append(p.unlodged, stub{Ticket: &pay.Ticket})
		return pay
	}
	return nil
}

// Void is called at most once for a ticket, and is too late once the book is drawn.
func (p *Payer) Void(pay *work.Pay, cause v1.Tally_Cause) {
	if i := slices.Index(p.unlodged, stub{Ticket: &pay.Ticket}); i >= 0 {
		p.unlodged[i].void = true
	}
	if b := p.books[pay.Book.ID]; b != nil {
		p.unsaid[b] = append(p.unsaid[b], pay.Ticket.Slice)
		p.Voided += pay.Ticket.Size
		p.tallyVoid(b, pay, 0, cause)
	}
}

// Trim voids all of a ticket but a lower price, which takes no room in a book. The ticket may still be voided whole.
func (p *Payer) Trim(pay *work.Pay, price ticket.Amount) {
	if b, slice := p.books[pay.Book.ID], pay.Ticket.Slice; b != nil && price < slice.Size {
		p.unsaid[b] = append(p.unsaid[b], ticket.Slice{Offset: slice.Offset + price, Size: slice.Size - price})
		p.Voided += slice.Size - price
		p.tallyVoid(b, pay, price, v1.Tally_CAUSE_REPRICED)
	}
}

// close voids what is left of a book.
func (p *Payer) close(pool *pool, b *book) {
	pool.books = slices.DeleteFunc(pool.books, func(o *book) bool { return o == b })
	for _, lane := range b.lanes {
		if lane.Size > 0 {
			p.unsaid[b] = append(p.unsaid[b], lane)
		}
	}
	b.lanes, b.left = nil, 0
}

// CloseAll voids what is left of every book, before the gateway stops.
func (p *Payer) CloseAll() {
	p.stopping = true
	for _, a := range p.accounts {
		p.closeWhere(a, func(*book) bool { return true })
	}
}

func (p *Payer) closeWhere(a *account, done func(*book) bool) {
	for _, pool := range []*pool{&a.first, &a.rerun} {
		for _, b := range slices.Clone(pool.books) {
			if done(b) {
				p.close(pool, b)
			}
		}
	}
}

// TakeVoids returns one report's worth of the voids that the ledger has not been told of, and whether there are more.
func (p *Payer) TakeVoids() (report []*v1.ReportRequest_Voids, more bool) {
	taken := 0
	for b, voids := range p.unsaid {
		if taken >= voidsPerReport {
			return report, true
		}
		taken += len(voids)
		delete(p.unsaid, b)
		entry := &v1.ReportRequest_Voids{Book: b.ID[:]}
		for _, s := range voids {
			entry.Slices = append(entry.Slices, &v1.Slice{Offset: uint64(s.Offset), Size: uint64(s.Size)})
		}
		report = append(report, entry)
	}
	return report, false
}
