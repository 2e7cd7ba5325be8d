package money_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// A cellWorld plays the cell by hand. Account "small" has a deposit of 100,000, of which half is set aside.
type cellWorld struct {
	*world
	entries, grantsSeen uint64
	backlog             bool
}

const smallDeposit = 100_000

func newCellWorld(t *testing.T) *cellWorld {
	w := &cellWorld{world: newWorld(t, money.DefaultRules())}
	w.addAccount("small", smallDeposit, 0)
	w.must(admin, &pb.Channel{Name: "c", Account: "small", StreamKeyHash: key("c"), Ladder: []*pb.Profile{{Name: "360p", Height: 360, Kbps: 800}}})
	w.reset()
	require.EqualValues(t, smallDeposit/2, w.setAside())
	return w
}

func (w *cellWorld) reset() {
	w.exchange(&pb.StandbyEntry{ResetLifeUnixMs: w.m.Stats().Life})
	w.exchange()
	w.exchange()
}

func (w *cellWorld) exchange(entries ...*pb.StandbyEntry) money.StandbyPlan {
	for _, entry := range entries {
		if entry.Number == 0 {
			w.entries++
			entry.Number = w.entries
		}
	}
	plan, err := w.m.PlanStandby(0, &pb.ExchangeStandbyRequest{LifeUnixMs: w.m.Stats().Life, Entries: entries, Backlog: w.backlog, GrantsSeen: w.grantsSeen}, nil)
	require.NoError(w, err)
	if plan.Exchange != nil {
		plan.Exchange.Entropy = key("entropy")
		plan.Answer = w.must(nil, plan.Exchange).(*pb.ExchangeStandbyResponse)
	}
	w.grantsSeen = plan.Answer.GetGrants().GetNumber()
	return plan
}

func (w *cellWorld) setAside() uint64 { return w.inspect().Standby["small"] }

// sale returns a book of the cell's whose one ticket is w0's, and the entry that tells of both.
func (w *cellWorld) cellSale(prize, draw uint64) (*ticket.Book, *pb.StandbyEntry) {
	id := w.order("small", prize, prize).Id
	book := &ticket.Book{ID: ticket.BookID(id), Gateway: proof.Key(key("g0")), Prize: ticket.Amount(prize), Draw: ticket.Round(draw)}
	return book, &pb.StandbyEntry{
		Run: key("g0"), Books: []*pb.Book{{Id: id, Account: "small", Prize: prize, Draw: draw}},
		Tickets: &pb.LodgeRequest{Stubs: []*pb.Stub{stub(book, "w0", 0, prize)}},
	}
}

func TestNobodyButTheCellSpendsStandbyMoney(t *testing.T) {
	w := newCellWorld(t)
	w.advance(10) // The cell is silent.
	w.refused(money.Unmet, as("small"), &pb.WithdrawFundsRequest{RequestId: "1", Account: "small", Deposit: smallDeposit/2 + 1})
	for range 10 {
		w.buy("g0", w.order("small", 10_000, 1e6))
	}
	require.EqualValues(t, smallDeposit/2, w.account("small").Deposit)

	_, entry := w.cellSale(smallDeposit/2, w.round()+1)
	w.exchange(entry)
	w.exchange(entry) // A repeat changes nothing.
	w.advance(1)
	require.EqualValues(t, smallDeposit/2, w.worker("w0").Won)
	require.Zero(t, w.account("small").Deposit+w.setAside())
}

func TestAWithdrawalHasTheCellReleaseStandbyMoney(t *testing.T) {
	w := newCellWorld(t)
	require.False(t, w.m.StandbyBlocks("small", smallDeposit/2))
	require.False(t, w.m.StandbyBlocks("small", smallDeposit+1), "no release would help")
	require.True(t, w.m.StandbyBlocks("small", smallDeposit))
	plan, err := w.m.PlanStandby(0, &pb.ExchangeStandbyRequest{}, map[string]uint64{"small": smallDeposit})
	require.NoError(t, err)
	require.Len(t, plan.Limits, 1)
	require.Zero(t, plan.Limits[0].Amount)

	release := &pb.StandbyEntry{Number: w.entries + 1, Released: []*pb.StandbyAmount{{Account: "small", Amount: smallDeposit / 2}}}
	w.must(nil, &moneyv1.StandbyExchange{Request: &pb.ExchangeStandbyRequest{Entries: []*pb.StandbyEntry{release}}})
	w.must(as("small"), &pb.WithdrawFundsRequest{RequestId: "1", Account: "small", Deposit: smallDeposit})
}

func TestAnAccountIsNotCalledDryWhileTheCellIsAboutToReleaseItsMoney(t *testing.T) {
	w := newCellWorld(t)
	w.buy("g0", w.order("small", smallDeposit/2, smallDeposit/2))
	sale := w.sale("g0", w.order("small", 1000, 1000))
	require.False(t, sale.NoFunds)
	require.Contains(t, sale.Refusal, "try again")
	require.NotEmpty(t, w.exchange().Limits)
}

func TestACalmNetworkCommitsOneExchangeARound(t *testing.T) {
	w := newCellWorld(t)
	w.advance(1)
	require.NotNil(t, w.exchange().Exchange)
	require.Nil(t, w.exchange().Exchange)
}

func TestABookThatIsHandedOverAfterItsDrawWaitsForTheRestOfTheBacklog(t *testing.T) {
	for _, void := range []bool{false, true} {
		w := newCellWorld(t)
		book, entry := w.cellSale(1000, w.round()+5)
		w.advance(2 * w.rules.BookRounds)
		w.refused(money.Early, nil, claim(book, "w0", 0, book.Prize))

		w.backlog = true
		w.exchange(entry)
		w.advance(3)
		require.Zero(t, w.worker("w0").Won)
		last := &pb.StandbyEntry{Run: key("g0")}
		if w.backlog = false; void {
			last.Voids = voids(book, 0, 1000).Voids
		}
		w.exchange(last)
		w.advance(1)
		require.Equal(t, map[bool]uint64{false: 1000, true: 0}[void], w.worker("w0").Won)
		require.Zero(t, w.account("small").Escrow)
	}
}

func TestABookWhoseSeedIsForgottenIsDrawnAgain(t *testing.T) {
	w := newCellWorld(t)
	_, entry := w.cellSale(1000, w.round()+5)
	w.advance(w.rules.ClaimRounds + w.rules.ReceiptRounds + 10)
	w.exchange(entry)
	w.advance(1)
	require.EqualValues(t, 1000, w.worker("w0").Won)
}

func TestARestartedGatewaysBooksWaitForTheVoidsThatItLeftWithTheCell(t *testing.T) {
	w := newCellWorld(t)
	book := w.buy("g0", w.order("small", 1000, 1000))
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0"), Sequence: 2, Unsettled: uint64(book.Draw)})
	w.must(gateway("g0"), &moneyv1.TicketRegistration{Request: &pb.LodgeRequest{Run: key("g0"), Stubs: []*pb.Stub{stub(book, "w0", 0, 1000)}}})
	w.advance(20)
	w.must(gateway("g0"), start("g0-again"))
	w.advance(5)
	w.exchange(&pb.StandbyEntry{Run: key("g0"), Voids: voids(book, 0, 1000).Voids})
	w.advance(5)
	require.Zero(t, w.worker("w0").Won)
	require.EqualValues(t, smallDeposit, w.account("small").Deposit)
}

func TestWorkersAreNotSteeredAwayFromACellThatIsCutOff(t *testing.T) {
	w := newCellWorld(t)
	outage := uint64(deadlines.MoneyOutage / (2 * time.Second))
	w.advance(outage)
	require.Len(t, w.poll("w0", 0).Gateways, 1)
	w.advance(20)
	require.Empty(t, w.poll("w0", 0).Gateways)
}

func TestADeadGatewayIsAbsentThoughTheCellIsSilentWhileOthersReport(t *testing.T) {
	w := newCellWorld(t)
	w.must(gateway("g1"), start("g1"))
	for range 20 {
		w.must(gateway("g1"), &pb.ReportRequest{Run: key("g1")})
		w.advance(1)
	}
	require.Equal(t, []string{"g1"}, w.m.PresentGateways())
}

func TestARestoreHidesNewSeedsAndGrantsNothingUntilTheCellHasReset(t *testing.T) {
	for _, cellAnswers := range []bool{true, false} {
		w := newCellWorld(t)
		w.advance(1)
		before := w.round()
		w.must(nil, &moneyv1.Restore{Replay: &moneyv1.Replay{Whole: true}})
		w.unixMs += 1e12
		w.advance(5)
		w.must(admin, &pb.FundAccountRequest{RequestId: "more", Account: "small", Deposit: smallDeposit})
		require.Len(t, w.poll("w0", before).Draws, 1)
		if !cellAnswers {
			w.unixMs += deadlines.MoneyOutage.Milliseconds()
			w.advance(1)
			require.Len(t, w.poll("w0", before).Draws, 1, "a clock that jumps ends no lease")
			outage := uint64(deadlines.MoneyOutage / (2 * time.Second))
			w.advance(outage - 6)
			require.Len(t, w.poll("w0", before).Draws, 1)
			w.advance(1)
			draws := w.poll("w0", w.round()).Draws
			require.Len(t, draws, 1)
			require.Equal(t, w.round(), draws[0].Round)
			require.EqualValues(t, smallDeposit/2, w.setAside())
			continue
		}
		_, entry := w.cellSale(1000, w.round()+1)
		require.Empty(t, w.exchange(entry).Answer.GetGrants().GetAmounts())
		require.EqualValues(t, smallDeposit/2-1000, w.setAside(), "what the cell sold before it heard is paid from what was set aside")
		w.reset()
		require.Len(t, w.poll("w0", before).Draws, 1, "a cell that the backup lacks may still be at work")
		synced, err := w.m.Sync(&pb.SyncRequest{DrawsFrom: before})
		require.NoError(t, err)
		require.Len(t, synced.Draws, 6)
		require.EqualValues(t, (2*smallDeposit-1000)/2, w.setAside())
	}
}

func TestANetworkAtVersion7SetsNothingAside(t *testing.T) {
	w := &world{TestingT: t, m: money.New(), version: 7}
	w.must(nil, money.DefaultRules())
	w.refused(money.Unmet, nil, &moneyv1.StandbyExchange{})
}

// The restore has lost a funding, and the grant that followed it.
func TestTheFundAdvancesWhatARestoredDepositLacksOfAStandbyBook(t *testing.T) {
	w := newCellWorld(t)
	w.must(admin, &pb.UpdateFundRequest{RequestId: "1", Add: 1000})
	tooLarge, lost := w.cellSale(smallDeposit+1001, w.round()+1)
	_, entry := w.cellSale(smallDeposit+1000, w.round()+1)
	w.exchange(lost, entry)
	w.advance(1)
	require.False(t, w.m.HasBook(tooLarge.ID[:]))
	require.EqualValues(t, smallDeposit+1000, w.worker("w0").Won)
	require.EqualValues(t, 1000, w.account("small").Advanced)
}
