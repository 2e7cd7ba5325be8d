package audit

import (
	"testing"

	"google.golang.org/protobuf/proto"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// handInLate gives the first result a new ticket, which is all of a book that is not yet drawn. The first one's book goes back.
func (w *world) handInLate() (again *tombolav1.Book) {
	repay := add(w, &record.Repay{TaskKey: w.task.TaskKey, At: 3 * sec, Book: ticket.Book{ID: ticket.BookID{0xff}, Prize: prize, Draw: 1000}, Slice: w.task.Slice})
	again = &tombolav1.Book{Id: repay.Book.ID[:], Account: "acme", Run: repay.Book.Gateway[:], Prize: prize, Draw: 1000, State: tombolav1.Book_STATE_ESCROWED}
	w.ledger.Books = append(w.ledger.Books, again)
	return again
}

func (w *world) giveBack() {
	w.drop(w.win)
	w.book.State, w.book.Payment, w.book.VoidTotal = tombolav1.Book_STATE_RETURNED, nil, prize
}

// seenDrawn adds an earlier inspection, in a round after the draw, of the book in escrow with no void.
func (w *world) seenDrawn(round uint64) *tombolav1.Book {
	ledger := proto.CloneOf(w.ledger)
	book := ledger.Books[0]
	ledger.Round, book.State, book.Payment, book.VoidTotal = round, tombolav1.Book_STATE_ESCROWED, nil, 0
	ledger.Accounts = []*tombolav1.Account{{Name: "acme", Funded: deposit, Escrow: prize * uint64(len(ledger.Books)), Deposit: deposit - prize*uint64(len(ledger.Books))}}
	w.events = append([]record.Event{&record.Inspection{Sent: 2 * sec * record.Time(round), Received: 2*sec*record.Time(round) + ms, Ledger: ledger}}, w.events...)
	return book
}

func TestVoidsAndTicketsThatComeLate(t *testing.T) {
	judge(t, []line{
		{"a late result has both its first ticket and a new one", []rule{unearnedVoid}, func(w *world) mend {
			w.handInLate()
			return w.giveBack
		}},
		{"a late result has neither", []rule{earnedStands}, func(w *world) mend {
			again := w.handInLate()
			w.giveBack()
			again.VoidTotal, again.Voids = prize, []*tombolav1.Slice{{Size: prize}}
			return func() { again.VoidTotal, again.Voids = 0, nil }
		}},
		{"voids come after the draw, unless the book waits for them", []rule{paidInFull}, func(w *world) mend {
			w.ledger.Rules.ClaimRounds = 100
			w.unpaidWinner()
			w.giveBack()
			book := w.seenDrawn(6)
			return func() { book.AwaitsVoids = true }
		}},
		{"a book waits too long for its voids", []rule{paidInFull}, func(w *world) mend {
			w.ledger.Rules.ClaimRounds = 20
			w.unpaidWinner()
			w.giveBack()
			book := w.seenDrawn(15)
			book.AwaitsVoids = true
			return func() { w.events[0].(*record.Inspection).Ledger.Round = 14 }
		}},
		{"a book waits for a gateway that is in touch", []rule{paidInFull}, func(w *world) mend {
			w.ledger.Rules.ClaimRounds = 100
			w.unpaidWinner()
			w.giveBack()
			w.seenDrawn(19).AwaitsVoids = true
			w.cut(0, 10*sec, "gateway-1", "ledger-1")
			return func() { w.cut(10*sec, 14*sec, "gateway-1", "ledger-1") }
		}},
		{"a cut excuses a ticket that stands only if it outlasts the wait", []rule{unearnedVoid}, func(w *world) mend {
			w.ledger.Rules.ClaimRounds = 100
			w.unpaidWinner()
			w.cut(0, 12*sec, "gateway-1", "ledger-1")
			return func() { w.cut(12*sec, 70*sec, "gateway-1", "ledger-1") }
		}},
	})
}
