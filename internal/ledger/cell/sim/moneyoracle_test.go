package sim

import (
	"bytes"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// This file checks P4, P5, P6 and P8.

type moneyFacts struct {
	books map[ticket.BookID]*bookFacts
	// closed has the runs that stopped with all of their voids and charges delivered.
	closed map[proof.Key]bool
	// lostLife is the life whose last entries a restore has lost, or 0.
	lostLife atomic.Int64
}

type bookFacts struct {
	ticket.Book
	account string
	life    int64
	cell    *cellGroup
	tickets []*ticketFacts
	payment *pb.Payment
}

type ticketFacts struct {
	ticket.Ticket
	honest, registered, void, charged bool
}

// seeTask follows the issue of a ticket.
func (w *world) seeTask(g *gateway, s *segment, hired worker, pay *work.Pay) {
	w.checkTask(g, hired)
	public, _ := w.money.current().machine.Poll(hired.key(), false, &pb.PollRequest{DrawsFrom: uint64(pay.Book.Draw)})
	w.facts.Lock()
	defer w.facts.Unlock()
	if len(public.GetDraws()) > 0 {
		w.broken("P4", "%s issues a ticket for round %d, whose seed workers can read", g.name, pay.Book.Draw)
	}
	b := w.books[pay.Book.ID]
	if b == nil {
		b = &bookFacts{Book: pay.Book, account: s.channel.account, life: g.life, cell: g.cell}
		w.books[b.ID] = b
	}
	overlaps := func(t *ticketFacts) bool { return t.Covers(pay.Ticket.Offset) || pay.Ticket.Covers(t.Offset) }
	if b.Book != pay.Book || slices.ContainsFunc(b.tickets, overlaps) {
		w.broken("P4", "%s issues a ticket of book %.8s twice", g.name, b.ID)
	}
	b.tickets = append(b.tickets, &ticketFacts{Ticket: pay.Ticket, honest: hired.cheat == 0})
}

func (o *oracle) noteTicket(pay *work.Pay, note func(*ticketFacts)) {
	o.facts.Lock()
	defer o.facts.Unlock()
	note(o.books[pay.Book.ID].covering(pay.Ticket.Offset))
}

func (o *oracle) noteRegistered(pay *work.Pay) {
	o.noteTicket(pay, func(t *ticketFacts) { t.registered = true })
}
func (o *oracle) noteVoid(pay *work.Pay) { o.noteTicket(pay, func(t *ticketFacts) { t.void = true }) }
func (o *oracle) noteCharged(pay *work.Pay) {
	o.noteTicket(pay, func(t *ticketFacts) { t.charged = true })
}

// covering returns nil for a part that was never issued.
func (b *bookFacts) covering(point ticket.Amount) *ticketFacts {
	if i := slices.IndexFunc(b.tickets, func(t *ticketFacts) bool { return t.Covers(point) }); i >= 0 {
		return b.tickets[i]
	}
	return nil
}

func (o *oracle) noteClosed(run proof.Key) {
	o.facts.Lock()
	defer o.facts.Unlock()
	o.closed[run] = true
}

func (w *world) noteRestore(whole, fromBackup bool) {
	life := w.money.current().machine.Stats().Life
	w.facts.Lock()
	defer w.facts.Unlock()
	if w.counts.restores = int(w.restores.Add(1)); !whole {
		w.lostLife.Store(life)
		clear(w.bannedAt) // The cell answers a referee before its archives have the verdict.
	}
	if fromBackup { // Staff must enter their changes again.
		w.private, w.suspended, w.mayBeSuspended = false, false, true
	}
}

// checkBalances holds at any time. The oracle's lock comes first, so that no ticket is newer than the inspection.
func (w *world) checkBalances() {
	machine := w.money.current().machine
	w.facts.Lock()
	defer w.facts.Unlock()
	ledger, err := machine.Inspect(&pb.InspectRequest{Books: true})
	if err != nil {
		return
	}
	known, escrow, unreported := map[ticket.BookID]*pb.Book{}, map[string]uint64{}, map[string]uint64{}
	for _, record := range ledger.Books {
		if known[ticket.BookID(record.Id)] = record; record.State == pb.Book_STATE_ESCROWED {
			escrow[record.Account] += record.Prize
		}
	}
	for id, b := range w.books {
		if record := known[id]; b.life != w.lostLife.Load() && record == nil && (w.cellLost || !w.isGone(b.cell)) {
			unreported[b.account] += uint64(b.Prize)
		} else if b.life != w.lostLife.Load() && record != nil {
			w.checkBook(b, record)
		}
	}
	for _, a := range ledger.Accounts {
		if standby := ledger.Standby[a.Name]; unreported[a.Name] > standby || standby > a.Deposit || a.Deposit > a.Funded {
			w.broken("P6", "%s has books of %d that the money group lacks, standby money of %d, and a deposit of %d", a.Name, unreported[a.Name], standby, a.Deposit)
		}
		if a.Escrow != escrow[a.Name] || a.Funded+a.Refunded+a.Repaid != a.Deposit+a.Escrow+a.Paid+a.Unlocking+a.Withdrawn {
			w.broken("P6", "the books have %d in escrow, and the account does not add up: %v", escrow[a.Name], a)
		}
	}
}

func (o *oracle) checkBook(b *bookFacts, record *pb.Book) {
	if record.Account != b.account || record.Prize != uint64(b.Prize) || record.Draw != uint64(b.Draw) || proof.Key(record.Run) != b.Gateway {
		o.broken("P6", "workers have tickets of %+v, and the money group has {%v}", b.Book, record)
	}
	if b.payment != nil && !proto.Equal(b.payment, record.Payment) {
		o.broken("P5", "book %.8s paid {%v}, and is now {%v}", b.ID, b.payment, record)
	}
	b.payment = record.Payment
}

// checkPay follows the last draw.
func (w *world) checkPay(ledger *pb.InspectResponse) {
	life, seeds := w.money.current().machine.Stats().Life, map[ticket.Round]ticket.Seed{}
	for _, draw := range w.draws() {
		seeds[ticket.Round(draw.Round)] = ticket.Seed(draw.Seed)
	}
	w.facts.Lock()
	defer w.facts.Unlock()
	known := map[ticket.BookID]*pb.Book{}
	for _, record := range ledger.Books {
		known[ticket.BookID(record.Id)] = record
	}
	for id, b := range w.books {
		switch record := known[id]; {
		case b.life == w.lostLife.Load() || record == nil && w.isGone(b.cell):
		case record == nil:
			w.broken("P6", "book %.8s never reaches the money group", id)
		default:
			w.checkWinner(b, record, b.covering(b.Point(seeds[b.Draw])), life)
		}
	}
}

// checkWinner is given no winner if the point is in a part that was never issued.
func (w *world) checkWinner(b *bookFacts, record *pb.Book, winner *ticketFacts, life int64) {
	paid := record.State == pb.Book_STATE_PAID
	// A restore draws many rounds at once, which ends the waits for the voids and charges of the life before. The fund bears those prizes.
	toldAll := w.closed[b.Gateway] && !w.mayLackEnd(b.cell) && b.life == life
	if record.HandedOver > 0 {
		if w.counts.standbyBooks++; paid {
			w.counts.standbyWins++
		}
	}
	switch {
	case paid && (winner == nil || !bytes.Equal(record.Payment.Worker, winner.Worker[:]) || record.Payment.Amount != uint64(b.Prize)):
		w.broken("P4", "{%v} does not pay its winning ticket", record)
	case winner == nil:
	case !paid && winner.honest && winner.registered && !w.mayLackEnd(b.cell):
		w.broken("P8", "an earned ticket wins, and is not paid: {%v}", record)
	case paid && winner.void && (toldAll || record.Charge == pb.Book_CHARGE_CHARGED):
		w.broken("P10", "a void ticket is paid: {%v}", record)
	case paid && winner.charged && toldAll && record.Charge != pb.Book_CHARGE_CHARGED:
		w.broken("P10", "a listed job is not charged: {%v}", record)
	}
}

func (w *world) draws() (all []*pb.Draw) {
	for {
		reply, err := w.money.current().machine.Sync(&pb.SyncRequest{DrawsFrom: uint64(len(all) + 1)})
		if must(err); len(reply.Draws) == 0 {
			return all
		}
		all = append(all, reply.Draws...)
	}
}
