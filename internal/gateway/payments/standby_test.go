package payments

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// smallBookRules have many books, so that many draws are judged.
func smallBookRules() *v1.Rules {
	rules := money.DefaultRules()
	rules.BookJobs = 40
	return rules
}

func (w *cellWorld) loseMoneyGroup(dead bool) { w.locked(func() { w.away, w.dead = true, dead }) }

// regainMoneyGroup has the gateways reach it well before the cell does.
func (w *cellWorld) regainMoneyGroup() {
	w.locked(func() { w.away, w.dead, w.cellAwayUntil = false, false, time.Now().Add(20*time.Second) })
}

// checkPay holds the ledger against the tickets that workers got, and returns how many of its books the cell sold.
func (w *cellWorld) checkPay() (fromStandby int) {
	all := w.inspect()
	require.Zero(w, w.cell.QueuedBytes())
	books, seeds := map[ticket.BookID]*v1.Book{}, map[uint64]ticket.Seed{}
	for _, draw := range all.Draws {
		seeds[draw.Round] = ticket.Seed(draw.Seed)
	}
	for _, b := range all.Books {
		if books[ticket.BookID(b.Id)] = b; b.HandedOver > 0 {
			fromStandby++
		}
	}
	var tallied, issued uint64
	for _, t := range w.tickets {
		b := books[t.Book.ID]
		require.NotNil(w, b, "a ticket's book never reached the ledger")
		require.Equal(w, []any{t.account, uint64(t.Book.Prize), uint64(t.Book.Draw)}, []any{b.Account, b.Prize, b.Draw})
		issued += uint64(t.Ticket.Size)
		heard := !t.gateway.killed && (b.HandedOver > 0 || !w.overdue)
		require.False(w, heard && b.State == v1.Book_STATE_ESCROWED, "a book's voids came too late: %v", b)
		if !t.Ticket.Covers(t.Book.Point(seeds[b.Draw])) {
			continue
		}
		if t.listed {
			require.Equal(w, t.Ticket.Worker[:], b.GetPayment().GetWorker(), "an earned win was not paid: %v", b)
			require.True(w, b.Charge == v1.Book_CHARGE_CHARGED || !heard, "the fund bore a listed job: %v", b)
		} else if t.void && heard {
			require.Equal(w, v1.Book_STATE_RETURNED, b.State, "a void ticket won")
		}
	}
	operator, err := w.machine.Operator(cellAdmin, "op")
	require.NoError(w, err)
	for _, day := range operator.Days {
		tallied += day.GetTally().GetValue()
	}
	require.LessOrEqual(w, tallied, issued)
	// One that ends takes along its last tallies, and those of the report that the outage held up.
	require.LessOrEqual(w, issued-tallied, uint64(2*(tallyEvery+1)*600), "the operator's statement lacks tickets")
	for _, a := range all.Accounts {
		require.Equal(w, a.Funded+a.Repaid, a.Deposit+a.Escrow+a.Paid, a.Name)
		require.LessOrEqual(w, all.Standby[a.Name], a.Deposit)
	}
	return fromStandby
}

// inCellWorld gives a story ten minutes for its draws, and as long for its refunds.
func inCellWorld(t *testing.T, seed uint64, rules *v1.Rules, deposits map[string]uint64, story func(context.Context, *cellWorld)) (w *cellWorld) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w = newCellWorld(ctx, t, seed, rules, deposits)
		story(ctx, w)
		time.Sleep(21 * time.Minute)
		cancel()
		w.loops.Wait()
	})
	w.T = t
	return w
}

func TestBroadcastsStartAndMoveWithoutTheMoneyGroupAndEveryTicketIsPaidOnce(t *testing.T) {
	const ride = 300 * time.Second
	for seed := range uint64(6) {
		dead, outage, onAir := seed%2 == 0, ride, 400*time.Second
		if seed >= 4 {
			outage, onAir = 20*time.Minute, ride // Nothing is on air by its end, and the standby books have been drawn unseen.
		}
		t.Run(fmt.Sprintf("dead=%t,%s", dead, outage), func(t *testing.T) {
			t.Parallel()
			w := inCellWorld(t, seed, smallBookRules(), map[string]uint64{"stays": 1e7, "moves": 1e7, "starts": 1e7}, func(ctx context.Context, w *cellWorld) {
				first, second := w.startGateway(ctx, "g0", "g0"), w.startGateway(ctx, "g1", "g1")
				time.Sleep(5 * time.Second)
				first.broadcast("stays", onAir)
				second.broadcast("moves", onAir)
				time.Sleep(30*time.Second + time.Duration(w.intN(20_000))*time.Millisecond)
				w.loseMoneyGroup(dead)
				time.Sleep(100 * time.Second)
				second.kill()
				second.killed = true
				first.broadcast("moves", onAir-150*time.Second)
				first.broadcast("starts", onAir-150*time.Second)
				time.Sleep(outage - 100*time.Second)
				w.regainMoneyGroup()
				w.startGateway(ctx, "g1", "g1 again")
			})
			require.Empty(t, w.refusals)
			require.Less(t, w.longest, 200*time.Millisecond, "a listing waited for its tickets")
			w.overdue = outage > ride && !dead
			require.Greater(t, w.checkPay(), 30)
		})
	}
}

func TestAShortAccountIsRefusedWithoutTheMoneyGroupAndSpendsItsLastCoinAfterwards(t *testing.T) {
	const deposit = 80_000
	w := inCellWorld(t, 1, smallBookRules(), map[string]uint64{"short": deposit, "rich": 1e7}, func(ctx context.Context, w *cellWorld) {
		g := w.startGateway(ctx, "g0", "g0")
		time.Sleep(5 * time.Second)
		require.EqualValues(w, deposit/2, w.inspect().Standby["short"])
		w.loseMoneyGroup(false)
		g.broadcast("short", 300*time.Second)
		g.broadcast("rich", 300*time.Second)
		time.Sleep(305 * time.Second)

		var issued ticket.Amount
		w.locked(func() {
			for _, held := range w.tickets {
				if held.account == "short" {
					issued += held.Ticket.Size
				}
			}
			require.NotEmpty(w, w.refusals["short"])
			for _, err := range w.refusals["short"] {
				require.ErrorIs(w, err, errNoStandby)
			}
		})
		require.LessOrEqual(w, issued, ticket.Amount(deposit/2))
		require.Greater(w, issued, ticket.Amount(deposit/3))
		w.regainMoneyGroup()
		g.broadcast("short", 20*time.Minute)
	})
	w.checkPay()
	require.Empty(t, w.refusals["rich"])
	require.ErrorIs(t, w.refusals["short"][len(w.refusals["short"])-1], ingest.ErrNoFunds)
	left, err := w.machine.Account(cellAdmin, "short")
	require.NoError(t, err)
	require.Less(t, left.Deposit, uint64(4*need.All))
}

func TestAGatewayThatStopsWithoutTheMoneyGroupLeavesItsUnspentBooksWithTheCell(t *testing.T) {
	w := inCellWorld(t, 1, money.DefaultRules(), map[string]uint64{"acme": 1e7}, func(ctx context.Context, w *cellWorld) {
		g := w.startGateway(ctx, "g0", "g0")
		g.broadcast("acme", 200*time.Second)
		time.Sleep(30 * time.Second)
		w.loseMoneyGroup(true)
		time.Sleep(175 * time.Second)
		require.ErrorIs(w, g.Close(ctx, nothingUnsettled), context.DeadlineExceeded)
		g.kill()
		w.regainMoneyGroup()
		w.startGateway(ctx, "g0", "g0 again")
	})
	require.Positive(t, w.checkPay())
	require.Zero(t, w.inspect().Accounts[0].Escrow)
}

func TestBooksThatTheRulesKeepShortAreNeverUsedOnceTheyMayBeDrawn(t *testing.T) {
	rules := smallBookRules()
	rules.BookRounds = 30
	w := inCellWorld(t, 1, rules, map[string]uint64{"acme": 1e7}, func(ctx context.Context, w *cellWorld) {
		w.startGateway(ctx, "g0", "g0").broadcast("acme", 200*time.Second)
		time.Sleep(30 * time.Second)
		w.loseMoneyGroup(false)
		time.Sleep(40 * time.Second)
		w.regainMoneyGroup()
	})
	require.Empty(t, w.refusals)
	require.Positive(t, w.checkPay())
}

func TestBooksThatAreBoughtJustAfterAnOutageSuitWorkersThatAssumeItsRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShop(1e12)
		s.Advance(1, nil)
		time.Sleep(300 * time.Second)
		s.Ride()
		s.Advance(1, nil)
		s.Expect("a", need)
		s.sell()
		require.Greater(t, s.Issue("a", false, 1, proof.Key{}, proof.Hash{}).Book.Draw, 151+ticket.WorkerMargin)
	})
}

// An answeringCell takes every call, and sells nothing.
type answeringCell struct{}

func (answeringCell) UseStandby(context.Context, *v1.UseStandbyRequest) (*v1.UseStandbyResponse, error) {
	return &v1.UseStandbyResponse{Entry: 1}, nil
}

func TestAKeptDebtWaitsForNoReportOnceTheCellHasItsVoid(t *testing.T) {
	s := newShop(1e12)
	s.UseCell(answeringCell{}, 1)
	s.Advance(1, nil)
	s.Expect("a", need)
	s.sell()
	first := s.Issue("a", false, 100, proof.Key{1}, proof.Hash{})
	s.Ride()
	s.Void(first, 0, v1.Tally_CAUSE_LATE)
	s.Keep(work.Debt{First: first.Ticket, Account: "a", Price: 100}, v1.Book_CHARGE_CHARGED)
	require.NotZero(t, s.keptDebts()[0].VoidingReport)
	s.run(s.callCell)
	pending, stands := s.Voided(&first.Ticket)
	require.False(t, pending || stands)
	require.Zero(t, s.keptDebts()[0].VoidingReport)
}

func TestTicketsGoToTheCellWhileACallThatTheOutageHeldUpStillWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShop(1e12)
		s.UseCell(answeringCell{}, 1)
		s.Advance(1, nil)
		s.Expect("a", need)
		s.sell()
		s.meanwhile = func() { pace.Sleep(t.Context(), time.Hour) }
		go s.Run(t.Context())
		s.Issue("a", false, 100, proof.Key{}, proof.Hash{1})
		time.Sleep(time.Second)
		s.Ride()
		time.Sleep(time.Second)
		s.Advance(1, nil)
		s.Issue("a", false, 100, proof.Key{}, proof.Hash{2})
		ctx, cancel := context.WithTimeout(t.Context(), batchEvery)
		defer cancel()
		require.NoError(t, s.AwaitRegistered(ctx, []proof.Hash{{1}, {2}}))
	})
}

// strand has the gateway buy standby books in a short outage, which the cell then cannot hand over for that long.
func (w *cellWorld) strand(g *cellGateway, account string, lasts time.Duration) {
	time.Sleep(5 * time.Second)
	w.loseMoneyGroup(false)
	time.Sleep(2 * time.Second)
	g.broadcast(account, lasts)
	time.Sleep(6 * time.Second)
	w.locked(func() { w.away, w.cellAwayUntil = false, time.Now().Add(lasts) })
}

func TestACellThatCannotHandOverPutsOffNoRoundAndCostsTheFundNothing(t *testing.T) {
	const lasts = 30 * time.Minute
	w := inCellWorld(t, 1, smallBookRules(), map[string]uint64{"acme": 1e7}, func(ctx context.Context, w *cellWorld) {
		g := w.startGateway(ctx, "g0", "g0")
		w.strand(g, "acme", lasts)
		time.Sleep(lasts - time.Minute)
		report := g.lastReport.Load()
		require.Less(w, report.Unsettled, w.machine.Stats().Round)
		assert.Greater(w, report.Undecided, w.machine.Stats().Round)
		time.Sleep(time.Minute)
	})
	require.Empty(t, w.refusals)
	require.Positive(t, w.checkPay())
}

func TestListingsGoOnIfTheCellFailsBeforeItHasHandedOver(t *testing.T) {
	w := inCellWorld(t, 1, money.DefaultRules(), map[string]uint64{"acme": 1e7}, func(ctx context.Context, w *cellWorld) {
		w.strand(w.startGateway(ctx, "g0", "g0"), "acme", 5*time.Minute)
		time.Sleep(handoverGrace + 3*time.Second)
		w.cellLost.Store(true)
		time.Sleep(4 * time.Minute)
		w.cellLost.Store(false)
		time.Sleep(time.Minute)
	})
	require.Empty(t, w.refusals)
	require.Less(t, w.longest, 200*time.Millisecond, "a listing waited for its tickets")
	require.Positive(t, w.checkPay())
}

func TestTheFundBearsNoTicketOfAnOrdinaryBookThatACellNeverHandsOver(t *testing.T) {
	deposits := map[string]uint64{}
	for i := range 12 {
		deposits[fmt.Sprint("account-", i)] = 1e7
	}
	w := inCellWorld(t, 1, smallBookRules(), deposits, func(ctx context.Context, w *cellWorld) {
		g := w.startGateway(ctx, "g0", "g0")
		for account := range deposits {
			g.broadcast(account, time.Minute)
		}
		time.Sleep(10 * time.Second)
		w.loseMoneyGroup(false)
		time.Sleep(30 * time.Second)
		w.locked(func() { w.away, w.cellAwayUntil = false, time.Now().Add(25*time.Minute) })
		time.Sleep(25 * time.Minute)
	})
	require.Positive(t, w.checkPay())
}
