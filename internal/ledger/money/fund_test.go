package money_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// fundRules remember a book for a while after its refund.
func fundRules() *pb.Rules {
	rules := shortRules()
	rules.ReceiptRounds = 25
	return rules
}

func (w *world) fill(amount uint64) {
	w.must(admin, &pb.UpdateFundRequest{RequestId: w.id(), Add: amount})
}

func (w *world) limit(limits *pb.FundLimits) {
	w.must(admin, &pb.UpdateFundRequest{RequestId: w.id(), Limits: limits})
}

// mark registers charges or flags, and returns how many reached the log.
func (w *world) mark(charge pb.Book_Charge, stubs ...*pb.Stub) int {
	l := w.registration()
	if charge == pb.Book_CHARGE_CHARGED {
		l.Request.Charges = stubs
	} else {
		l.Request.Flagged = stubs
	}
	w.m.DropLosers(l.Request)
	w.must(gateway("g0"), l)
	return len(l.Request.Charges) + len(l.Request.Flagged)
}

// win has worker w0 win a book of one ticket, which it returns.
func (w *world) win(account string, prize uint64) *pb.Stub {
	only := stub(w.buy("g0", w.order(account, prize, prize)), "w0", 0, prize)
	w.registerTickets(only)
	w.advance(1)
	return only
}

func (w *world) awaitRefunds() { w.advance(money.ChargeRounds(w.rules)) }

// requireRefunds takes what account acme has been repaid, is owed, and of that is not approved.
func (w *world) requireRefunds(repaid, owed, unapproved uint64) {
	a := w.account("acme")
	require.Equal(w, []uint64{repaid, owed, unapproved}, []uint64{a.Repaid, a.Owed, a.Unapproved})
	checkFund(w, w.inspect())
}

// checkFund holds the fund's totals against each other, and against the accounts'.
func checkFund(t require.TestingT, all *pb.InspectResponse) {
	f, sums := all.Fund, &pb.Fund{}
	for _, a := range all.Accounts {
		sums.Repaid, sums.Owed, sums.Denied = sums.Repaid+a.Repaid, sums.Owed+a.Owed, sums.Denied+a.Denied
		sums.Unapproved, sums.Advanced = sums.Unapproved+a.Unapproved, sums.Advanced+a.Advanced
		sums.PledgesSold, sums.PledgesWon = sums.PledgesSold+a.PledgesSold, sums.PledgesWon+a.PledgesWon
		require.LessOrEqual(t, max(a.Unapproved, a.OwedToReserve), a.Owed)
		require.LessOrEqual(t, a.UnapprovedToReserve, min(a.Unapproved, a.OwedToReserve))
		require.LessOrEqual(t, a.Refunded+a.Repaid+a.Owed+a.Denied, a.Paid, "an account gets back more than it paid")
		require.True(t, a.Advanced == 0 || a.Deposit == 0, "an advance is left beside a deposit")
		sums.Arrears += a.Arrears
	}
	require.Equal(t, sums.Arrears, f.Arrears)
	require.Equal(t, []uint64{sums.Repaid, sums.Owed, sums.Denied, sums.Unapproved, sums.Advanced}, []uint64{f.Repaid, f.Owed, f.Denied, f.Unapproved, f.Advanced})
	require.Equal(t, []uint64{sums.PledgesSold, sums.PledgesWon}, []uint64{f.PledgesSold, f.PledgesWon})
	require.LessOrEqual(t, f.Balance, all.Funded, "the fund went below zero")
	require.Equal(t, f.Funded+f.Forfeits+f.PledgesWon, f.Balance+f.Repaid+f.Advanced+f.PledgesSold+f.Withdrawn)
}

// useFund is a step of a story.
func (s *story) useFund(t *rapid.T) {
	id, account, a, b := requestIDs.Draw(t, "id"), accountNames.Draw(t, "account"), amounts.Draw(t, "a"), amounts.Draw(t, "b")
	switch book := s.someBook(t); rapid.IntRange(0, 7).Draw(t, "use") {
	case 0:
		s.do(admin, &pb.UpdateFundRequest{RequestId: id, Add: a})
	case 1:
		s.do(admin, &pb.UpdateFundRequest{RequestId: id, Withdraw: a})
	case 2:
		s.do(admin, &pb.UpdateFundRequest{RequestId: s.id(), Limits: &pb.FundLimits{Allowance: &a, MaxRate: new(uint32(b))}})
	case 3:
		s.do(admin, &pb.ReviewRefundsRequest{RequestId: s.id(), Account: account, Approve: a / 8, Deny: b / 8, Trusted: new(a%4 == 0)})
	case 4:
		s.mark(pb.Book_CHARGE_CHARGED, stub(book, "w0", 0, uint64(book.Prize+1)/2))
	case 5:
		s.mark(pb.Book_CHARGE_FLAGGED, stub(book, "w0", 0, uint64(book.Prize)))
	case 6:
		size := a%uint64(book.Prize) + 1
		if cover := s.buy("g0", s.pledgeOrder(account, size, stub(book, "w0", 0, size))); cover != nil {
			s.books = append(s.books, cover)
		}
	default:
		if late := s.buy("g0", s.lateOrder(account, a%5000+1)); late != nil {
			s.books = append(s.books, late)
		}
	}
}

func TestAnAccountBearsOnlyThePrizesWhoseTicketsAreCharged(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	var uncharged uint64
	for range 40 {
		book := w.buy("g0", w.order("acme", 1000, 1000))
		listed, lost := stub(book, "w0", 0, 500), stub(book, "w1", 500, 500)
		w.registerTickets(listed, lost)
		logged := w.mark(pb.Book_CHARGE_CHARGED, listed)
		w.advance(1)
		if w.point(book) >= 500 {
			uncharged += 1000
			require.Zero(t, logged, "a loser's charge reached the log")
		}
	}
	w.advance(3 * w.rules.ReceiptRounds)
	require.Equal(t, uncharged, w.worker("w1").Won)
	require.Equal(t, 40_000-uncharged, w.worker("w0").Won)
	require.Equal(t, funds-w.worker("w0").Won, w.account("acme").Deposit)
	w.requireRefunds(uncharged, 0, 0)
	require.Empty(t, w.inspect().Books)
}

func TestAChargeCountsUntilTheRefund(t *testing.T) {
	for wait, repaid := range map[uint64]uint64{0: 0, money.ChargeRounds(fundRules()) - 1: 0, money.ChargeRounds(fundRules()): 1000} {
		w := newWorld(t, fundRules())
		w.fill(funds)
		won := w.win("acme", 1000)
		w.advance(wait)
		w.mark(pb.Book_CHARGE_CHARGED, won, won)
		w.mark(pb.Book_CHARGE_FLAGGED, won)
		w.advance(3 * w.rules.ReceiptRounds)
		w.requireRefunds(repaid, 0, 0)
	}
}

func TestAChargeCountsForAPrizeThatIsHeld(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	conviction := w.convict("w0")
	charged := w.win("acme", 1000)
	w.win("acme", 300)
	w.advance(w.rules.HoldRounds - 5)
	w.mark(pb.Book_CHARGE_CHARGED, charged)
	w.must(admin, &pb.OverturnRequest{Id: conviction.Id})
	w.awaitRefunds()
	w.requireRefunds(300, 0, 0)
}

func TestNoReadShowsAChargeBeforeItsDraw(t *testing.T) {
	w := newWorld(t, fundRules())
	only := stub(w.buy("g0", w.order("acme", 1000, 1000)), "w0", 0, 1000)
	w.registerTickets(only)
	before := w.inspect()
	w.mark(pb.Book_CHARGE_CHARGED, only)
	require.True(t, proto.Equal(before, w.inspect()))
	w.advance(1)
	require.Equal(t, pb.Book_CHARGE_CHARGED, w.inspect().Books[0].Charge)
}

func TestOnlyABooksOwnRunCanChargeIt(t *testing.T) {
	w := newWorld(t, fundRules())
	w.addGateway("g1")
	l := w.registration()
	l.Request.Run, l.Request.Charges = key("g1"), []*pb.Stub{w.win("acme", 1000)}
	w.refused(money.Invalid, gateway("g1"), l)
}

func TestAnEmptyFundOwesAndRepaysOnceItIsFilled(t *testing.T) {
	w := newWorld(t, fundRules())
	w.win("acme", 1000)
	w.awaitRefunds()
	w.requireRefunds(0, 1000, 0)
	w.refused(money.Unmet, as("acme"), &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: funds - 999})

	filling := &pb.UpdateFundRequest{RequestId: "invoice", Add: 400}
	w.must(admin, filling)
	w.must(admin, filling)
	w.requireRefunds(400, 600, 0)
	w.fill(1000)
	w.requireRefunds(1000, 0, 0)
	require.EqualValues(t, funds, w.account("acme").Deposit)
	w.refused(money.Unmet, admin, &pb.UpdateFundRequest{RequestId: w.id(), Withdraw: 401})
	w.must(admin, &pb.UpdateFundRequest{RequestId: w.id(), Withdraw: 400})
}

func TestARefundGoesToTheBalanceThatPaid(t *testing.T) {
	w := newWorld(t, fundRules())
	w.addAccount("poor", 300, 5000)
	w.win("poor", 300)
	order := w.order("poor", 1000, 1000)
	order.Rerun = true
	w.registerTickets(stub(w.buy("g0", order), "w0", 0, 1000))
	w.advance(1)
	w.awaitRefunds()
	w.fill(funds)
	a := w.account("poor")
	require.Equal(t, []uint64{300, 5000}, []uint64{a.Deposit, a.Reserve})
}

func TestAFlaggedPrizeWaitsForStaff(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.mark(pb.Book_CHARGE_FLAGGED, w.win("acme", 1000))
	w.advance(3 * w.rules.ReceiptRounds)
	w.requireRefunds(0, 1000, 1000)

	w.refused(money.Unmet, admin, &pb.ReviewRefundsRequest{RequestId: w.id(), Account: "acme", Approve: 600, Deny: 401})
	review := &pb.ReviewRefundsRequest{RequestId: w.id(), Account: "acme", Approve: 300, Deny: 100}
	w.must(admin, review)
	w.must(admin, review)
	w.requireRefunds(300, 600, 600)

	w.must(admin, &pb.ReviewRefundsRequest{RequestId: w.id(), Account: "acme", Trusted: new(true)})
	w.mark(pb.Book_CHARGE_FLAGGED, w.win("acme", 1000))
	w.awaitRefunds()
	w.requireRefunds(1300, 600, 600)
}

func TestAnExpensiveWorkersPrizeIsRepaidAtTheFundsRateThoughItHasSinceAskedLess(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.must(as("op"), w.join("op", "w0", 800))
	w.win("acme", 1000)
	w.must(as("op"), w.join("op", "w0", 1))
	w.awaitRefunds()
	w.requireRefunds(250, 750, 750)
}

func TestRefundsBeyondAShareOfTheChargesWaitForStaff(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.limit(&pb.FundLimits{Allowance: new(uint64(500))})
	w.mark(pb.Book_CHARGE_CHARGED, w.win("acme", 10_000))
	for range 3 {
		w.win("acme", 1000)
		w.awaitRefunds()
	}
	w.requireRefunds(1500, 1500, 1500)
}

func TestAPrizeThatAwaitsItsChargeRaisesNoLimit(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t, fundRules())
		w.fill(funds)
		w.limit(&pb.FundLimits{Allowance: new(uint64(500))})
		w.win("acme", 1000)
		w.win("acme", 10_000)
		if restarts {
			var snapshot bytes.Buffer
			require.NoError(t, w.m.Freeze()(&snapshot))
			require.NoError(t, w.m.Restore(snapshot.Bytes()))
		}
		w.awaitRefunds()
		w.requireRefunds(500, 10_500, 10_500)
	}
}

func TestTheFundGetsTheShareOfABondForAPrizeThatItRefunds(t *testing.T) {
	for name, test := range map[string]struct{ holdRounds, beforeConviction uint64 }{
		"refunded before the conviction": {40, money.ChargeRounds(fundRules())},
		"refunded during the hold":       {40, 0},
		"not due until after the hold":   {2, 0},
	} {
		rules := fundRules()
		rules.HoldRounds = test.holdRounds
		w := newWorld(t, rules)
		w.fill(funds)
		w.mark(pb.Book_CHARGE_CHARGED, w.win("acme", bond/4))
		w.win("acme", 3*bond/4)
		w.advance(test.beforeConviction)
		w.convict("w0")
		require.EqualValues(t, bond/2, w.forfeit().Refunded, name)
		require.EqualValues(t, bond/8, w.account("acme").Refunded, name)
		require.EqualValues(t, 3*bond/8, w.inspect().Fund.Forfeits, name)
		w.advance(3 * rules.ReceiptRounds)
		w.requireRefunds(3*bond/4, 0, 0)
	}
}

func TestAnAccountGetsTheShareOfABondForAPrizeWhoseRefundIsNotApproved(t *testing.T) {
	for _, deniedAt := range []string{"before the conviction", "during the hold", "never"} {
		for _, beforeConviction := range []uint64{0, money.ChargeRounds(fundRules())} {
			w := newWorld(t, fundRules())
			w.fill(funds)
			w.addAccount("repaid", funds, 0)
			w.win("repaid", 300)
			w.mark(pb.Book_CHARGE_FLAGGED, w.win("acme", 1000))
			deny := func(at string) {
				if waiting := w.account("acme").Unapproved; at == deniedAt && waiting > 0 {
					w.must(admin, &pb.ReviewRefundsRequest{RequestId: w.id(), Account: "acme", Deny: waiting})
				}
				require.NoError(t, w.m.Restore(w.m.Snapshot()))
			}
			w.advance(beforeConviction)
			deny("before the conviction")
			w.convict("w0")
			w.awaitRefunds()
			deny("during the hold")
			w.advance(w.rules.HoldRounds)
			w.requireRefunds(1000, 0, 0)
			require.Equal(t, []uint64{funds, funds, funds}, []uint64{w.account("acme").Deposit, w.account("repaid").Deposit, w.inspect().Fund.Balance}, deniedAt)
		}
	}
}

func TestAReviewThatAnotherAdminRepeatsMovesNothing(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.mark(pb.Book_CHARGE_FLAGGED, w.win("acme", 1000))
	w.awaitRefunds()
	colleague := &moneyv1.Caller{Key: key("colleague"), Admin: true}
	for _, caller := range []*moneyv1.Caller{admin, colleague} {
		w.must(caller, &pb.ReviewRefundsRequest{RequestId: "case-7", Account: "acme", Approve: 300, Deny: 100})
		w.requireRefunds(300, 600, 600)
	}
	w.refused(money.Taken, &moneyv1.Caller{Key: key("third"), Admin: true}, &pb.ReviewRefundsRequest{RequestId: "case-7", Account: "acme", Approve: 1})
}

func TestARefundThatWaitsForStaffDrawsNoOtherToTheReserve(t *testing.T) {
	for _, review := range []*pb.ReviewRefundsRequest{{Approve: 80}, {Deny: 80}} {
		w := newWorld(t, fundRules())
		w.fill(funds)
		w.addAccount("poor", 500, 80)
		w.win("poor", 500)
		order := w.order("poor", 80, 80)
		order.Rerun = true
		check := stub(w.buy("g0", order), "w0", 0, 80)
		w.registerTickets(check)
		w.mark(pb.Book_CHARGE_FLAGGED, check)
		w.must(admin, &pb.UpdateFundRequest{RequestId: w.id(), Withdraw: funds})
		w.advance(1)
		w.awaitRefunds()
		w.fill(funds)
		require.Equal(t, []uint64{500, 0}, []uint64{w.account("poor").Deposit, w.account("poor").Reserve})

		review.RequestId, review.Account = w.id(), "poor"
		w.must(admin, review)
		require.Equal(t, []uint64{500, review.Approve}, []uint64{w.account("poor").Deposit, w.account("poor").Reserve})
	}
}

// With the default rules, the draw and the refund are each ten minutes away.
func TestADeadGatewaysWaitForVoidsDoesNotPutOffItsRefunds(t *testing.T) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0"), Sequence: 2, Unsettled: 1})
	w.win("acme", 1000)
	w.advance(w.rules.BookRounds - 1)
	require.Zero(t, w.worker("w0").Won)
	w.advance(1)
	require.EqualValues(t, 1000, w.worker("w0").Won)
	w.requireRefunds(1000, 0, 0)
}
