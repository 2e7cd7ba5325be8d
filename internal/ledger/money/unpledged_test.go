package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// The tenant owns worker w0. It runs dry, hands results in late until the fund refuses, and then tries to start again.
func TestATenantGainsAtMostOneAdvanceWithNoPledgeHoweverOftenItRunsDry(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.addAccount("rogue", 1, 0)
	putIn := uint64(1)
	for _, funding := range []*pb.FundAccountRequest{{Deposit: 999}, {Reserve: 4000}, {Deposit: 30_000}, {Deposit: 1000, Reserve: 1000}} {
		funding.RequestId, funding.Account = w.id(), "rogue"
		w.must(admin, funding)
		putIn += funding.Deposit + funding.Reserve
		for _, rerun := range []bool{false, true} {
			for w.handInLate("rogue", rerun) {
				require.LessOrEqual(t, w.worker("w0").Won, putIn+20_000)
			}
		}
		w.awaitRefunds()
		require.Equal(t, putIn+20_000, w.worker("w0").Won)
		require.EqualValues(t, funds-20_000, w.inspect().Fund.Balance)
	}
}

// handInLate has worker w0 paid 1,000 for a late result of a listed job, and reports whether the ledger sold a book for that.
func (w *world) handInLate(account string, rerun bool) bool {
	order := w.lateOrder(account, "w0", 1000)
	order.Rerun = rerun
	book := w.buy("g0", order)
	if book != nil {
		late := stub(book, "w0", 0, 1000)
		w.lodge(late)
		w.mark(pb.Book_CHARGE_CHARGED, late)
		w.advance(1)
	}
	return book != nil
}
