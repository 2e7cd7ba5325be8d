package payments

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A lateResult does with its debt what the scheduler would.
type lateResult struct {
	*debtor
	void, handedIn, settled bool
	withdrawals             int
}

func (r *lateResult) tick() {
	pending, stands := r.Voided(&r.debt.First)
	switch {
	case r.settled:
	case !r.handedIn:
		if r.SetAside([]work.Debt{r.debt}); r.MayVoid(r.debt, r.first.Book.Draw) {
			r.void = true
			r.Void(r.first, 0, v1.Tally_CAUSE_UNANSWERED)
		}
	case !r.void || stands:
		r.settled = true
	case !pending && r.repay():
		r.settled = true
	default:
		r.earn()
		r.settled = !pending && r.PutInArrears(r.debt, v1.Book_CHARGE_CHARGED)
	}
	if r.settled {
		r.SetAside(nil)
	}
}

func (r *lateResult) repay() (paid bool) {
	pay := r.Repay(r.debt)
	if pay != nil {
		r.Charge([]*work.Pay{pay}, v1.Book_CHARGE_CHARGED)
	}
	return pay != nil
}

func (r *lateResult) beginReport() *v1.ReportRequest {
	if r.void || r.settled {
		return &v1.ReportRequest{Unsettled: math.MaxUint64}
	}
	return &v1.ReportRequest{Unsettled: uint64(r.first.Book.Draw)}
}

func (r *lateResult) step(kind int) {
	if left := r.inspect().Accounts[0].Deposit; left > 0 {
		withdrawal := &v1.WithdrawFundsRequest{RequestId: fmt.Sprint(r.withdrawals), Account: "acme", Deposit: left}
		r.withdrawals++
		r.must(&moneyv1.Command{Change: &moneyv1.Command_WithdrawFunds{WithdrawFunds: withdrawal}})
	}
	switch r.tick(); kind {
	case 0:
		r.do(r.buy)
	case 1:
		r.do(r.registerTickets)
	case 2:
		_ = r.Report(r.Context(), r.beginReport) // Its call may be lost.
	default:
		time.Sleep(askAgainAfter)
		if r.draw(1); !r.cutOff {
			r.Advance(ticket.Round(r.machine.Stats().Round), nil)
		}
	}
}

// The tenant owns the worker, has put in one price, withdraws all that comes back, and hands its result in when it likes.
// Purchases fail, lose their answers, or take many rounds.
// Its ticket is a whole book, so no draw is luck, and the fund must end with all that it had.
func TestATenantGainsNothingAndItsWorkerIsPaidOnceThoughPurchasesAreSlowOrFail(t *testing.T) {
	const inFund = 1_000_000
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			r, random := &lateResult{debtor: newDebtor(t, 0)}, rand.New(rand.NewPCG(seed, 1))
			r.debt.Price, r.file.path = price, ""
			r.must(&moneyv1.Command{Change: &moneyv1.Command_UpdateFund{UpdateFund: &v1.UpdateFundRequest{RequestId: "fund", Add: inFund}}})
			r.whileBuying = func() {
				for range random.IntN(2) * random.IntN(60) {
					r.handedIn = r.handedIn || random.IntN(200) == 0
					r.step(1 + random.IntN(3))
				}
			}
			for range 300 {
				if random.IntN(20) == 0 {
					r.cutOff, r.deaf = random.IntN(4) == 0, random.IntN(4) == 0
				}
				r.handedIn = r.handedIn || random.IntN(200) == 0
				r.step(random.IntN(4))
			}
			r.cutOff, r.deaf, r.whileBuying, r.handedIn = false, false, nil, true
			for i := range 800 {
				r.step(i % 4)
			}
			r.draw(r.rules.ClaimRounds)
			all := r.inspect()
			require.EqualValues(t, price, all.Workers[0].Won+all.Fund.Arrears, "seed %d", seed)
			// A first ticket that stands is not charged here, so the fund repays its prize.
			require.EqualValues(t, inFund, all.Fund.Balance+all.Fund.Repaid, "seed %d", seed)
			r.fund("later", price)
			r.draw(1)
			require.EqualValues(t, price, r.inspect().Workers[0].Won, "seed %d", seed)
		})
	}
}
