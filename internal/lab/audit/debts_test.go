package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
)

// owe makes the first result a late one whose ticket is void. The ledger has paid its worker so many whole books, and has these arrears.
func (w *world) owe(books, arrears uint64) {
	w.giveBack()
	w.cancel(w.task, 300*ms)
	w.ledger.Books = w.ledger.Books[:1]
	for i := range books {
		id := []byte{0xff, byte(i)}
		w.ledger.Books = append(w.ledger.Books, &tombolav1.Book{
			Id: id, Account: "acme", Run: w.book.Run, Prize: prize, Draw: 9, State: tombolav1.Book_STATE_PAID, ForArrears: true, Charge: tombolav1.Book_CHARGE_CHARGED,
			Payment: &tombolav1.Payment{Book: id, Worker: w.run.Workers[honest].Key[:], Amount: prize, Round: 9},
		})
	}
	w.ledger.Accounts = []*tombolav1.Account{{Name: "acme", Funded: deposit, Paid: books * prize, Withdrawn: deposit - books*prize, Arrears: arrears}}
	w.ledger.Operators, w.ledger.Fund = []*tombolav1.Operator{{Balance: books * prize}}, &tombolav1.Fund{Arrears: arrears}
	if w.ledger.Arrears = nil; arrears > 0 {
		order := &tombolav1.BuyBooksRequest_Order{Account: "acme", Least: arrears, EarnedBy: w.run.Workers[honest].Key[:]}
		w.ledger.Arrears = []*tombolav1.BuyBooksRequest{{Run: w.book.Run, Orders: []*tombolav1.BuyBooksRequest_Order{order}}}
	}
}

func TestArrears(t *testing.T) {
	judge(t, []line{
		{"a late result is neither paid nor owed", []rule{earnedStands, earnedPaid}, func(w *world) mend {
			w.owe(0, 0)
			return func() { w.owe(0, prize) }
		}},
		{"too little is owed", []rule{earnedStands, earnedPaid, arrearsEarned}, func(w *world) mend {
			w.owe(0, prize-1)
			return func() { w.owe(1, 0) }
		}},
		{"it is owed to another worker", []rule{earnedStands, earnedPaid, arrearsEarned}, func(w *world) mend {
			w.owe(0, prize)
			w.ledger.Arrears[0].Orders[0].EarnedBy = w.run.Workers[other].Key[:]
			return func() { w.owe(0, prize) }
		}},
		{"the account shows more than its orders", []rule{arrearsPaid}, func(w *world) mend {
			w.owe(0, prize+1)
			w.ledger.Arrears[0].Orders[0].Least = prize
			return func() { w.owe(0, prize) }
		}},
		{"it is paid, and owed too", []rule{arrearsEarned}, func(w *world) mend {
			w.owe(1, prize)
			return func() { w.owe(1, 0) }
		}},
		{"it is paid twice", []rule{unearnedVoid, chargedForCause, arrearsEarned}, func(w *world) mend {
			w.owe(2, 0)
			return func() { w.owe(1, 0) }
		}},
		{"its cover is paid to another worker", []rule{earnedStands, earnedPaid, unearnedVoid, chargedForCause}, func(w *world) mend {
			w.owe(1, 0)
			cover := w.ledger.Books[1]
			cover.ForArrears, cover.Payment.Worker = false, w.run.Workers[other].Key[:]
			return func() { cover.Payment.Worker = w.run.Workers[honest].Key[:] }
		}},
		{"it is owed, though its own ticket stands", []rule{earnedPaid, arrearsEarned}, func(w *world) mend {
			w.owe(0, prize)
			w.book.VoidTotal = 0
			return func() { w.book.VoidTotal = prize }
		}},
		{"its account has the money", []rule{arrearsPaid}, func(w *world) mend {
			w.owe(0, prize)
			w.ledger.Accounts[0].Withdrawn, w.ledger.Accounts[0].Reserve = deposit-prize, prize
			return func() { w.owe(0, prize) }
		}},
	})
}

func TestAPaymentIsMatchedWithAResultThatFitsItsChargeUnlessAnothersTicketIsVoid(t *testing.T) {
	listed, wasted := new(debt), &debt{doubted: true}
	refunded := func(d *debt) bool { return d == wasted }
	listed.tickets, wasted.tickets = []*issued{{Task: new(record.Task)}}, []*issued{{Task: new(record.Task)}}
	require.Same(t, wasted, settleOne([]*debt{listed, wasted}, debtKey{}, refunded))
	listed.void, wasted.settled = true, false
	require.Same(t, listed, settleOne([]*debt{listed, wasted}, debtKey{}, refunded))
}
