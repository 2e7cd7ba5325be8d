package audit

import (
	"testing"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
)

// refund has the fund take over the prize, and owe it.
func (w *world) refund() *tombolav1.Account {
	w.book.Charge = tombolav1.Book_CHARGE_REFUNDED
	account := &tombolav1.Account{Name: "acme", Funded: deposit, Paid: prize, Deposit: deposit - prize, Owed: prize}
	for _, b := range w.ledger.Books[1:] {
		account.Escrow, account.Deposit = account.Escrow+b.Prize, account.Deposit-b.Prize
	}
	w.ledger.Accounts, w.ledger.Operators = []*tombolav1.Account{account}, []*tombolav1.Operator{{Balance: prize}}
	return account
}

// gap makes the first segment one, though its worker was paid.
func (w *world) gap() {
	w.segment.Outcome, *w.entry, w.first.Received = record.Gap, record.Entry{Gap: true}, 6*sec
	w.book.Charge = tombolav1.Book_CHARGE_CHARGED
}

func TestWhoBearsAPrize(t *testing.T) {
	judge(t, []line{
		{"a gap is charged", []rule{chargedForCause}, func(w *world) mend {
			w.gap()
			return func() { w.refund() }
		}},
		{"a gap is charged, unless its sender was late", []rule{chargedForCause}, func(w *world) mend {
			w.gap()
			return func() { w.segment.Due = -sec }
		}},
		{"a frozen gateway charges what another listed", []rule{chargedForCause}, func(w *world) mend {
			w.book.Charge, w.reply.At, w.first.Received = tombolav1.Book_CHARGE_CHARGED, 800*ms, 2*sec
			w.fault("pause", "gateway-1", 100*ms, 9*sec)
			task, _ := w.work(other, 900*ms, w.right)
			task.Gateway = 1
			return func() { w.refund() }
		}},
		{"a dead gateway has charged a worker that made nothing of a listed job", []rule{chargedForCause}, func(w *world) mend {
			w.book.Charge = tombolav1.Book_CHARGE_CHARGED
			w.drop(w.reply)
			w.hedge()
			w.fault("kill", "gateway-1", 2*sec, 3*sec)
			return func() { w.refund() }
		}},
		{"a listing is refunded, unless its gateway died", []rule{listingCharged}, func(w *world) mend {
			w.refund()
			return func() { w.fault("kill", "gateway-1", 550*ms, 3*sec) }
		}},
		{"a late result of a listed job is refunded, unless it may be the third", []rule{listingCharged}, func(w *world) mend {
			w.cancel(w.task, 415*ms)
			second, _ := w.hedge()
			w.cancel(second, 425*ms)
			third, _ := w.hedge()
			w.hedge()
			w.refund()
			return func() { w.cancel(third, 425*ms) }
		}},
		{"a death long after the listing loses no charge, unless the ledger was down meanwhile", []rule{listingCharged}, func(w *world) mend {
			w.refund()
			w.fault("kill", "gateway-1", 3*sec, 4*sec)
			return func() { w.fault("kill", "ledger-1", 550*ms, 2*sec) }
		}},
		{"a fault of the ledger alone loses no charge", []rule{listingCharged}, func(w *world) mend {
			w.refund()
			w.fault("kill", "ledger-1", 550*ms, 2*sec)
			return func() { w.fault("kill", "gateway-1", 3*sec, 4*sec) }
		}},
		{"a short pause loses no charge", []rule{listingCharged}, func(w *world) mend {
			w.refund()
			pause := w.fault("pause", "gateway-1", 550*ms, 2*sec)
			return func() { pause.Ended = 9 * sec }
		}},
		{"a gateway charges what its successor listed, but may list while it stops", []rule{chargedForCause}, func(w *world) mend {
			w.book.Charge, w.first.Received = tombolav1.Book_CHARGE_CHARGED, 3*sec
			w.reply.Output[0]++ // It has a result, but not the listed one.
			stop := w.fault("stop", "gateway-1", 100*ms, sec)
			w.work(other, 2*sec, w.right)
			return func() { stop.Ended = 5 * sec }
		}},
		{"a killed gateway charges what its successor listed while it started", []rule{chargedForCause}, func(w *world) mend {
			w.book.Charge, w.first.Received = tombolav1.Book_CHARGE_CHARGED, 3*sec
			w.reply.Output[0]++ // It has a result, but not the listed one.
			kill := w.fault("kill", "gateway-1", 100*ms, 2900*ms)
			w.work(other, 2*sec, w.right)
			return func() { kill.Do = "stop" }
		}},
		{"a refund is overdue", []rule{refundedOnce}, func(w *world) mend {
			w.book.Charge, w.ledger.Round = tombolav1.Book_CHARGE_OPEN, 35
			return func() { w.ledger.Round = 34 }
		}},
		{"a prize is owed twice", []rule{refundedOnce}, func(w *world) mend {
			w.gap()
			account := w.refund()
			account.Owed *= 2
			return func() { account.Owed /= 2 }
		}},
		{"a fund with money repays nothing", []rule{refundedOnce}, func(w *world) mend {
			w.gap()
			account := w.refund()
			w.run.Fund, w.ledger.Funded, w.ledger.Fund = prize, deposit+prize, &tombolav1.Fund{Balance: prize}
			return func() { account.Owed, account.Repaid, account.Deposit, w.ledger.Fund.Balance = 0, prize, deposit, 0 }
		}},
		{"a refund comes from nowhere", []rule{moneyConserved}, func(w *world) mend {
			w.gap()
			account := w.refund()
			account.Owed, account.Repaid, account.Deposit = 0, prize, deposit
			return func() { w.run.Fund, w.ledger.Funded = prize, deposit+prize }
		}},
	})
}
