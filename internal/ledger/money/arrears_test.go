package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// lateOrder is for an earned result of worker w0, whose pledge has missed its draw. It asks as a gateway of either version does.
func (w *world) lateOrder(account string, price uint64) *pb.BuyBooksRequest_Order {
	order := w.order(account, price, price)
	order.LateWorker, order.EarnedBy, order.Charge = key("w0"), key("w0"), pb.Book_CHARGE_CHARGED
	return order
}

// handInLate asks for worker w0 to be paid 1,000 for a late result of a listed job.
func (w *world) handInLate(account string, rerun bool) {
	order := w.lateOrder(account, 1000)
	order.Rerun = rerun
	if book := w.buy("g0", order); book != nil {
		w.earn(book, 0)
	}
	w.advance(1)
}

// The tenant owns worker w0. It runs dry, hands results in late while purchases fail or are slow, and then tries to start again.
func TestATenantGainsNothingFromResultsWhosePledgesMissTheirDraws(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.addAccount("rogue", 1, 0)
	putIn, earned := uint64(1), uint64(0)
	for _, funding := range []*pb.FundAccountRequest{{Deposit: 999}, {Reserve: 4000}, {Deposit: 30_000}, {Deposit: 500, Reserve: 1500}} {
		funding.RequestId, funding.Account = w.id(), "rogue"
		w.must(admin, funding)
		putIn += funding.Deposit + funding.Reserve
		for i := range 30 {
			w.handInLate("rogue", i%2 == 0)
			earned += 1000
			require.LessOrEqual(t, w.worker("w0").Won, putIn)
		}
		w.awaitRefunds()
		require.Equal(t, putIn, w.worker("w0").Won)
		require.Equal(t, earned-putIn, w.account("rogue").Arrears)
		require.EqualValues(t, funds, w.inspect().Fund.Balance)
	}
}

// arrearsWorld has an account "dry" with a deposit of 40, which owes worker w0 240. It returns the order too.
func arrearsWorld(t *testing.T) (*world, *pb.BuyBooksRequest_Order) {
	t.Helper()
	w := newWorld(t, fundRules())
	w.addAccount("dry", 40, 0)
	require.False(t, w.sale("g0", w.order("dry", 240, 240)).InArrears, "a new job is just refused")
	order := w.lateOrder("dry", 240)
	for range 2 {
		require.True(t, w.sale("g0", order).InArrears)
		require.EqualValues(t, 240, w.account("dry").Arrears)
	}
	return w, order
}

func TestArrearsArePaidOnceFromTheNextMoneyWithNoGateway(t *testing.T) {
	for _, funding := range []*pb.FundAccountRequest{{Deposit: 1000}, {Reserve: 1000}} {
		w, order := arrearsWorld(t)
		w.advance(10 * (w.rules.ClaimRounds + w.rules.ReceiptRounds))
		require.NoError(t, w.m.Restore(w.m.Snapshot()))
		require.True(t, w.sale("g0", order).InArrears)

		funding.RequestId, funding.Account = w.id(), "dry"
		w.must(admin, funding)
		require.NoError(t, w.m.Restore(w.m.Snapshot()))
		require.True(t, w.sale("g0", order).InArrears, "a gateway whose answer was lost would order it again")
		w.advance(1)
		w.awaitRefunds()
		a := w.account("dry")
		require.EqualValues(t, 240, w.worker("w0").Won)
		require.Equal(t, []uint64{800, 0, 0}, []uint64{a.Deposit + a.Reserve, a.Arrears, a.Owed})
	}
}

func TestStaffCanApproveAnAdvanceForArrears(t *testing.T) {
	w := newWorld(t, fundRules())
	w.addAccount("dry", 40, 0)
	w.pay("dry", "w1", 40)
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "dry", Delete: true})
	require.True(t, w.sale("g0", w.lateOrder("dry", 240)).InArrears)
	approve := func(amount uint64) *pb.ReviewRefundsRequest {
		return &pb.ReviewRefundsRequest{RequestId: w.id(), Account: "dry", Approve: amount}
	}
	w.refused(money.Unmet, admin, approve(240))
	w.fill(funds)
	w.awaitRefunds()
	require.Zero(t, w.worker("w0").Won)
	w.refused(money.Unmet, admin, approve(241))

	w.must(admin, approve(240))
	w.advance(1)
	require.EqualValues(t, 240, w.worker("w0").Won)
	require.EqualValues(t, 240, w.inspect().Fund.Advanced)
	checkFund(t, w.inspect())
}

// The tenant has a ticket pledged, and then hands its result in before the void, so that the advance is left over.
func TestAnAdvanceThatIsLeftOverPaysNoArrears(t *testing.T) {
	w, book := dryWorld(t, 1000)
	require.True(t, w.sale("g0", w.lateOrder("rogue", 1000)).InArrears)
	w.earn(book, 0)
	cover := w.buy("g0", w.pledgeOrder("rogue", 1000, stub(book, "w0", 0, 1000)))
	w.must(gateway("g0"), voids(cover, 0, 1000))
	w.advance(2)
	require.EqualValues(t, 1000, w.worker("w0").Won)
	require.EqualValues(t, funds, w.inspect().Fund.Balance)
}

// The gateway would take the void for too late, and so not pay the late result that it was made for.
func TestARepeatedReportGetsItsFirstAnswer(t *testing.T) {
	w := newWorld(t, fundRules())
	drawn := w.buy("g0", w.order("acme", 1000, 1000))
	w.advance(1)
	report := voids(w.buy("g0", w.order("acme", 1000, 1000)), 0, 240)
	report.Sequence, report.Voids = 2, append(report.Voids, voids(drawn, 0, 240).Voids...)
	for range 2 {
		require.Equal(t, [][]byte{drawn.ID[:]}, w.must(gateway("g0"), report).(*pb.ReportResponse).TooLate)
		w.advance(2)
		require.NoError(t, w.m.Restore(w.m.Snapshot()))
	}
	report.Voids[0].Slices[0].Offset = 500
	require.Len(t, w.must(gateway("g0"), report).(*pb.ReportResponse).TooLate, 2, "other voids under the same sequence are no repeat")
}

func TestArrearsThatBothBalancesPaidGoBackToBoth(t *testing.T) {
	for _, cause := range []string{"refunded", "won by a convict"} {
		w := newWorld(t, fundRules())
		w.fill(funds)
		w.addAccount("dry", 40, 200)
		order := w.lateOrder("dry", 240)
		if order.Charge = pb.Book_CHARGE_OPEN; cause == "won by a convict" {
			w.convict("w0")
		}
		require.True(t, w.sale("g0", order).InArrears)
		require.NoError(t, w.m.Restore(w.m.Snapshot()))
		w.advance(2 * w.rules.HoldRounds)
		require.Equal(t, []uint64{40, 200}, []uint64{w.account("dry").Deposit, w.account("dry").Reserve}, cause)
	}
}

func TestMalformedDebtsAreIgnored(t *testing.T) {
	w := newWorld(t, fundRules())
	stranger, shortID, others := w.lateOrder("acme", 240), w.lateOrder("acme", 240), w.lateOrder("acme", 240)
	stranger.EarnedBy, shortID.Id = key("nobody"), []byte{1}
	others.Id = w.buy("g0", w.order("acme", 1000, 1000)).ID[:]
	debts := []*pb.EarnedDebt{{}, {Run: []byte{1}, Order: w.lateOrder("acme", 240)}}
	for _, order := range []*pb.BuyBooksRequest_Order{stranger, shortID, others, w.lateOrder("nobody", 240), w.lateOrder("acme", 0)} {
		debts = append(debts, &pb.EarnedDebt{Run: key("g0"), Order: order, Report: 1})
	}
	w.must(gateway("g0"), &moneyv1.TicketRegistration{Request: &pb.LodgeRequest{Run: key("g0"), Debts: debts}})
	w.advance(3)
	require.Zero(t, w.account("acme").Paid)
}

func TestAnAccountWithArrearsCannotBeDeleted(t *testing.T) {
	w, _ := arrearsWorld(t)
	w.pay("dry", "w1", 40)
	deletion := &pb.UpdateAccountRequest{RequestId: w.id(), Account: "dry", Delete: true}
	w.refused(money.Unmet, admin, deletion)
	w.must(admin, &pb.FundAccountRequest{RequestId: w.id(), Account: "dry", Deposit: 240})
	w.advance(1)
	w.must(admin, deletion)
}
