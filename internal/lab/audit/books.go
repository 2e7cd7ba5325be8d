package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// A book is all that the record says about one.
type book struct {
	*audit
	id          ticket.BookID
	tickets     []*issued
	redemptions []*record.Redemption
	// repays brought those of its tickets that came after their tasks.
	repays []*record.Repay
	// last is the ledger's newest account of it, from views[lastView], or nil.
	last     *tombolav1.Book
	lastView int
	// firstView is the first that showed it.
	firstView int
	// unpaid is when the last inspection began that showed it unpaid.
	unpaid record.Time
	// voids are the last that were seen; the draw drops them.
	voids []*tombolav1.Slice
	// awaitedUntil is the round after the last in which it was seen waiting for its gateway's voids.
	awaitedUntil ticket.Round
	// paysFor is the void ticket of the result that it has paid, if no worker read its own.
	paysFor *issued
}

// issued is a ticket as its worker got it.
type issued struct {
	*record.Task
	// delivered says that an honest worker sent its result. declined is set if no worker did.
	delivered bool
	declined  *record.Acknowledgement
}

func (a *audit) checkBooks(dir string) error {
	books, tickets, views := map[ticket.BookID]*book{}, map[record.TaskKey]*issued{}, 0
	of := func(id ticket.BookID) *book {
		if books[id] == nil {
			books[id] = &book{audit: a, id: id, unpaid: -record.Never}
		}
		return books[id]
	}
	err := record.Read(dir, func(e record.Event) {
		switch e := e.(type) {
		case *record.Task:
			b := of(e.Book.ID)
			tickets[e.TaskKey] = &issued{Task: e}
			b.tickets = append(b.tickets, tickets[e.TaskKey])
		case *record.Repay:
			b := of(e.Book.ID)
			b.repays = append(b.repays, e)
		case *record.Reply:
			tickets[e.TaskKey].delivered = true
		case *record.Acknowledgement:
			tickets[e.TaskKey].declined = e
		case *record.Redemption:
			b := of(e.Book)
			b.redemptions = append(b.redemptions, e)
		case *record.Inspection:
			for _, state := range e.Ledger.Books {
				of(bookID(state)).noteState(state, views)
			}
			views++
		}
	})
	external := a.run.ExternalAccounts()
	for _, b := range books {
		if !external[b.last.GetAccount()] && !b.awaitsDebts() {
			b.check()
		}
	}
	return err
}

func (b *book) check() {
	b.checkTickets()
	b.noteUnreported()
	b.checkRedemptions()
	b.checkVoids()
	b.checkUnearned()
	b.checkWait()
	b.checkWinner()
}

func (b *book) String() string { return fmt.Sprintf("book %.8s", b.id.String()) }

func (b *book) describe(t *issued) string {
	return fmt.Sprintf("ticket [%d, %d) that %s gave %s at %s for %s/%s position %d", t.Slice.Offset, t.Slice.Offset+t.Slice.Size,
		b.run.Gateways[t.Gateway], b.run.Workers[t.Worker].Name, at(t.At), b.run.Channels[t.Channel].Name, b.run.Ladder[t.Rendition].Name, t.Position)
}

func (b *book) noteState(state *tombolav1.Book, index int) {
	now := b.ledger.views[index]
	if old := b.last; old == nil {
		b.firstView = index
	} else {
		if old.State == tombolav1.Book_STATE_PAID && b.breaks(winSurvives, state.State != old.State || !proto.Equal(old.Payment, state.Payment)) {
			b.report(winSurvives, "%s was paid in round %d, but at %s it is %s with receipt {%v}", b, old.Payment.GetRound(), at(now.received), state.State, state.Payment)
		}
		if old.State == tombolav1.Book_STATE_RETURNED && b.breaks(paidOnce, state.State != old.State) {
			b.report(paidOnce, "%s went back to its account, but at %s it is %s", b, at(now.received), state.State)
		}
		if drawn := b.ledger.views[b.lastView].round >= ticket.Round(old.Draw); drawn && !old.AwaitsVoids && b.breaks(paidInFull, state.VoidTotal > old.VoidTotal) {
			b.report(paidInFull, "%s had %d void when it was drawn, and %d at %s", b, old.VoidTotal, state.VoidTotal, at(now.received))
		}
	}
	if state.State != tombolav1.Book_STATE_PAID {
		b.unpaid = now.sent
	}
	if state.AwaitsVoids {
		b.awaitedUntil = now.round + 1
		if b.breaks(paidInFull, uint64(now.round) >= state.Draw+money.VoidRounds(b.ledger.rules)) {
			b.report(paidInFull, "%s was drawn in round %d, and still waits for its voids in round %d", b, state.Draw, now.round)
		}
	}
	if len(state.Voids) > 0 {
		b.voids = state.Voids
	}
	b.last, b.lastView = state, index
}

// missing returns an inspection that began after a time and lacked the book, though the
// ledger had to remember it until receipt_rounds after a round.
func (b *book) missing(after record.Time, round ticket.Round) *view {
	views := b.ledger.views
	if b.last != nil {
		views = views[b.lastView+1:]
	}
	i := slices.IndexFunc(views, func(v view) bool { return b.before(after, v.sent) })
	if i < 0 || views[i].round >= round+ticket.Round(b.ledger.rules.GetReceiptRounds()) {
		return nil
	}
	return &views[i]
}

func (b *book) checkTickets() {
	if len(b.tickets) == 0 {
		return
	}
	slices.SortFunc(b.tickets, func(x, y *issued) int { return cmp.Compare(x.Slice.Offset, y.Slice.Offset) })
	reach := b.tickets[0]
	for _, t := range b.tickets {
		if b.breaks(issuedOnce, t != reach && reach.Slice.Covers(t.Slice.Offset)) {
			b.report(issuedOnce, "%s: the %s overlaps the %s", b, b.describe(t), b.describe(reach))
		}
		if t.Slice.Offset+t.Slice.Size > reach.Slice.Offset+reach.Slice.Size {
			reach = t
		}
		backed := t.Slice.Within(t.Book.Prize)
		if l := b.last; l != nil {
			backed = backed && l.Account == b.run.Accounts[b.run.Channels[t.Channel].Account].Name &&
				ticket.Amount(l.Prize) == t.Book.Prize && ticket.Round(l.Draw) == t.Book.Draw && bytes.Equal(l.Run, t.Book.Gateway[:])
		}
		if b.breaks(ticketBacked, !backed) {
			b.report(ticketBacked, "%s: the %s has prize %d and draw %d, but the ledger has {%v}", b, b.describe(t), t.Book.Prize, t.Book.Draw, b.last)
		}
	}
	if v := b.missing(reach.At, reach.Book.Draw); b.breaks(ticketBacked, v != nil) {
		b.report(ticketBacked, "%s, of the %s, is not on the ledger at %s", b, b.describe(reach), at(v.received))
	}
}

func (b *book) checkRedemptions() {
	slices.SortFunc(b.redemptions, func(x, y *record.Redemption) int { return cmp.Compare(x.Received, y.Received) })
	var first *record.Redemption
	for _, e := range b.redemptions {
		switch {
		case e.Code == 0 && first == nil:
			first = e
			b.checkSurvives(e)
		case e.Code == 0 && b.breaks(paidOnce, !proto.Equal(receipt(e), receipt(first))):
			b.report(paidOnce, "%s paid %d in round %d for offset %d, and %d in round %d for offset %d", b,
				first.PaidAmount, first.PaidRound, first.PaidOffset, e.PaidAmount, e.PaidRound, e.PaidOffset)
		case refused(e):
			b.checkRefusal(e, first)
		}
		if e.Code == 0 && b.breaks(paidToWinner, e.PaidTo != b.run.Workers[e.Worker].Key || e.PaidOffset != e.Slice.Offset) {
			b.report(paidToWinner, "%s: %s redeemed offset %d at %s, and got a receipt for %.8s at offset %d", b,
				b.run.Workers[e.Worker].Name, e.Slice.Offset, at(e.Received), e.PaidTo, e.PaidOffset)
		}
	}
}

func receipt(e *record.Redemption) *tombolav1.Payment {
	return &tombolav1.Payment{Book: e.Book[:], Worker: e.PaidTo[:], Amount: uint64(e.PaidAmount), Round: uint64(e.PaidRound), Offset: uint64(e.PaidOffset)}
}

// refused reports whether the ledger gave a final no.
func refused(e *record.Redemption) bool {
	return slices.Contains([]connect.Code{
		connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodePermissionDenied, connect.CodeFailedPrecondition,
	}, connect.Code(e.Code))
}

func (b *book) checkSurvives(e *record.Redemption) {
	lost := b.before(e.Received, b.unpaid) || b.missing(e.Received, e.PaidRound) != nil ||
		b.last.GetState() == tombolav1.Book_STATE_PAID && !proto.Equal(b.last.Payment, receipt(e))
	if b.breaks(winSurvives, lost) {
		b.report(winSurvives, "%s: %s was told at %s that it had won %d in round %d, but later the ledger has {%v}", b,
			b.run.Workers[e.Worker].Name, at(e.Received), e.PaidAmount, e.PaidRound, b.last)
	}
}

// checkRefusal judges a final no to the winning ticket. A book that is still in escrow after it was not void.
func (b *book) checkRefusal(e, paid *record.Redemption) {
	if ban := b.bans[e.Worker]; ban != nil && !b.before(e.Received, ban.After) || b.last == nil {
		return
	}
	name := b.run.Workers[e.Worker].Name
	if paid != nil && paid.Slice == e.Slice && b.before(paid.Received, e.Sent) {
		b.breaks(winSurvives, true)
		b.report(winSurvives, "%s: %s was paid at %s, and refused at %s: %s", b, name, at(paid.Received), at(e.Received), e.Error)
		return
	}
	point, drawn := b.point()
	if drawn && e.Slice.Covers(point) && b.breaks(paidInFull, b.last.State == tombolav1.Book_STATE_ESCROWED && b.before(e.Received, b.unpaid)) {
		b.report(paidInFull, "%s is in escrow, but its winner %s was refused at %s: %s", b, name, at(e.Received), e.Error)
	}
}

func (b *book) point() (point ticket.Amount, drawn bool) {
	draw := b.seeds[ticket.Round(b.last.GetDraw())]
	if draw == nil || b.last.GetPrize() == 0 {
		return 0, false
	}
	return (&ticket.Book{ID: b.id, Prize: ticket.Amount(b.last.Prize)}).Point(draw.Seed), true
}

// offsetOf is where a ticket began as it was signed, which is earlier for the part of one beyond its price.
func (b *book) offsetOf(t *issued) ticket.Amount {
	for _, head := range b.tickets {
		if t.declined != nil && head.Worker == t.Worker && head.Serial^t.Serial == excessBit && head.Slice.Offset+head.Slice.Size == t.Slice.Offset {
			return head.Slice.Offset
		}
	}
	return t.Slice.Offset
}

func (b *book) checkWinner() {
	point, drawn := b.point()
	if !drawn {
		return
	}
	var winner *issued
	if i := slices.IndexFunc(b.tickets, func(t *issued) bool { return t.Slice.Covers(point) }); i >= 0 {
		winner = b.tickets[i]
	}
	if p := b.last.Payment; b.last.State == tombolav1.Book_STATE_PAID {
		wrong := ticket.Amount(p.GetOffset()) > point || p.GetRound() < b.last.Draw
		if winner != nil {
			var to proof.Key
			copy(to[:], p.GetWorker())
			wrong = wrong || to != b.run.Workers[winner.Worker].Key || ticket.Amount(p.GetOffset()) != b.offsetOf(winner)
		}
		if b.breaks(paidToWinner, wrong) {
			b.report(paidToWinner, "%s drew %d in round %d, and paid offset %d to %.4x in round %d", b, point, b.last.Draw, p.GetOffset(), p.GetWorker(), p.GetRound())
		} else if winner == nil && b.paysFor == nil && !b.sampled() {
			b.checkUnread()
		}
		if winner != nil || !b.sampled() {
			b.checkCharge(cmp.Or(winner, b.paysFor))
		}
		void := slices.ContainsFunc(b.voids, func(v *tombolav1.Slice) bool { return v.Offset <= uint64(point) && uint64(point) < v.Offset+v.Size })
		convicted, guilty := b.ledger.convicted[string(p.GetWorker())]
		if guilty = guilty && convicted < p.GetRound(); b.breaks(paidToWinner, void || guilty) {
			b.report(paidToWinner, "%s paid %.4x in round %d, though its point was void (%t) or the worker convicted (%t)", b, p.GetWorker(), p.GetRound(), void, guilty)
		}
		if b.breaks(paidInFull, p.GetAmount() != b.last.Prize) {
			b.report(paidInFull, "%s has a prize of %d, and paid %d", b, b.last.Prize, p.GetAmount())
		}
	}
	if winner != nil && winner.delivered {
		b.checkPaid(winner)
	}
}
