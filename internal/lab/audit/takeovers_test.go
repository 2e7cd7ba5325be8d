package audit

import (
	"testing"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestOnlyOneGatewayChargesForATakeover(t *testing.T) {
	judge(t, []line{{"both had the listed bytes, and both charge", []rule{chargedForCause}, func(w *world) mend {
		w.book.Charge, w.first.Received = tombolav1.Book_CHARGE_CHARGED, 2*sec
		w.fault("pause", "gateway-1", 450*ms, sec)

		task, _ := w.work(other, 900*ms, w.right)
		task.Gateway, task.Book.Draw, task.Slice.Size = 1, 5, prize
		win := add(w, &record.Redemption{
			Sent: 10 * sec, Received: 10*sec + ms, Worker: other, Book: task.Book.ID, Slice: task.Slice,
			PaidTo: w.run.Workers[other].Key, PaidAmount: prize, PaidRound: 5,
		})
		book := w.ledger.Books[1]
		book.Draw, book.State, book.Payment, book.Charge = 5, tombolav1.Book_STATE_PAID, receipt(win), tombolav1.Book_CHARGE_CHARGED

		account := &tombolav1.Account{Name: "acme", Funded: deposit, Paid: 2 * prize, Deposit: deposit - 2*prize}
		w.ledger.Accounts, w.ledger.Operators = []*tombolav1.Account{account}, []*tombolav1.Operator{{Balance: 2 * prize}}
		return func() { w.book.Charge, account.Owed = tombolav1.Book_CHARGE_REFUNDED, prize }
	}}})
}
