package payments

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/version"
)

// owing returns a debtor whose file has the debt, and which has yet to report the first ticket's void.
func owing(t *testing.T, spare uint64, active uint32) *debtor {
	d := newDebtorAt(t, spare, active)
	d.Void(d.first, 0, v1.Tally_CAUSE_LATE)
	d.earn()
	return d
}

// restartAndWin starts another run, and returns all that the worker has won once the account could pay.
func (d *debtor) restartAndWin() int {
	d.startRun(d.rules)
	d.fund("later", 1e6)
	d.draw(100)
	return int(d.inspect().Workers[0].Won)
}

// tryToPay does as the scheduler does in each tick, and reports whether the debt is over.
func (d *debtor) tryToPay() bool {
	pending, stands := d.Voided(&d.debt.First)
	if stands || !pending && (d.Repay(d.debt) != nil || d.PutInArrears(d.debt, v1.Book_CHARGE_CHARGED)) {
		d.SetAside(nil)
		return true
	}
	d.Keep(d.debt, v1.Book_CHARGE_CHARGED)
	return false
}

func (d *debtor) buyNow() {
	d.Advance(ticket.Round(d.machine.Stats().Round), []*v1.Account{{Name: "acme"}})
	d.do(d.buy)
}

func TestAnOldFilePaysNoDebtWhoseVoidCameTooLate(t *testing.T) {
	d := owing(t, 1e6, version.Newest)
	d.draw(100)
	d.report()
	d.report()
	require.Equal(t, price, d.restartAndWin(), "the result is paid twice")
}

// A run takes random steps while calls and answers are lost, and while the ledger draws and forgets books.
// It dies, and the gateway then starts from every file that it ever wrote, in any order and after any time.
func TestADebtIsPaidOnceFromAnyFileAtAnyTime(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			d, over := owing(t, seed%2*1e6, version.Newest), false
			var files []string
			copyFile := func() {
				if file, _ := os.ReadFile(d.path); !slices.Contains(files, string(file)) {
					files = append(files, string(file))
				}
			}
			wait := func() {
				d.draw([]uint64{0, 1, 1, 1, 40, 100, d.rules.ClaimRounds + 100, d.rules.ClaimRounds + d.rules.ReceiptRounds + 100}[random.IntN(8)])
			}
			steps := []func(){
				d.report, d.buyNow, wait, func() { d.do(d.registerTickets) }, func() { d.do(d.writeDebts) }, func() { over = over || d.tryToPay() },
			}
			copyFile()
			for range random.IntN(60) {
				d.cutOff, d.deaf = random.IntN(6) == 0, random.IntN(4) == 0
				steps[random.IntN(len(steps))]()
				copyFile()
			}
			won := d.restartAndWin()
			require.Contains(t, []int{price, price + 1}, won)
			for _, i := range random.Perm(len(files)) {
				wait()
				require.NoError(t, os.WriteFile(d.path, []byte(files[i]), 0o600))
				require.Equal(t, won, d.restartAndWin())
			}
		})
	}
}

func TestADebtIsPaidHoweverLongItsGatewayIsAway(t *testing.T) {
	for _, covered := range []bool{false, true} {
		// By the second its cover has gone back unclaimed, and by the third that is forgotten.
		for _, away := range []uint64{1900, 2100, 10_000} {
			d := owing(t, 1e6, version.Newest)
			if d.report(); covered {
				d.buyNow()
			}
			d.draw(away)
			require.Equal(t, price+1, d.restartAndWin(), "away for %d rounds", away)
		}
	}
}

func TestADebtIsPaidThoughItsVoidReachesTheLogAfterIt(t *testing.T) {
	d := owing(t, 1e6, version.Newest)
	last, _ := d.nextReport(blank)
	d.startRun(d.rules)
	require.NoError(t, d.machine.Restore(d.machine.Snapshot()))
	d.must(&moneyv1.Command{Change: &moneyv1.Command_Report{Report: last}})
	require.Equal(t, price+1, d.restartAndWin())
}

func TestArrearsWhoseAnswerIsLostArePaidOnceAfterALongCut(t *testing.T) {
	d := owing(t, 0, version.Newest)
	d.report()
	d.tryToPay()
	d.deaf = true
	d.buyNow()
	d.fund("later", 1e6)
	d.draw(d.rules.ReceiptRounds + 100)
	d.deaf = false
	d.buyNow()
	require.True(t, d.tryToPay())
	d.do(d.registerTickets)
	require.Equal(t, price+1, d.restartAndWin())
}

func TestADebtThatTheLedgerPaysIsTalliedOnce(t *testing.T) {
	for name, c := range map[string]struct {
		spare uint64
		until func(*debtor)
	}{
		"it has no cover":   {1e6, func(*debtor) {}},
		"it has a cover":    {1e6, (*debtor).buyNow},
		"it became arrears": {0, func(d *debtor) { d.tryToPay(); d.buyNow() }},
	} {
		d := owing(t, c.spare, version.Newest)
		d.report()
		c.until(d)
		for range tallyEvery {
			d.report()
		}
		file, _ := os.ReadFile(d.path)
		d.startRun(d.rules)
		require.NoError(t, os.WriteFile(d.path, file, 0o600))
		d.restartAndWin()
		tally := d.snapshot().Operators[0].Days[0].Tally
		require.Equal(t, []uint64{2, 2*price + 1}, []uint64{tally.Tickets, tally.Value}, name)
	}
}

func (d *debtor) snapshot() *moneyv1.Snapshot {
	var snapshot moneyv1.Snapshot
	require.NoError(d, proto.Unmarshal(d.machine.Snapshot(), &snapshot))
	return &snapshot
}

func TestTheLedgerForgetsWhatALivingRunHasSettled(t *testing.T) {
	d := owing(t, 1e6, version.Newest)
	d.draw(d.rules.ReceiptRounds + 100)
	d.report()
	run := d.snapshot().Runs[0].Runs[0]
	require.Len(t, slices.Concat(run.UntakenVoids, run.PaidWhole), 2)
	d.report()
	run = d.snapshot().Runs[0].Runs[0]
	require.Empty(t, slices.Concat(run.UntakenVoids, run.PaidWhole))
}

func TestADamagedFilePaysNothingTwice(t *testing.T) {
	file, err := os.ReadFile(owing(t, 1e6, version.Newest).path)
	require.NoError(t, err)
	for at := range file {
		d := owing(t, 1e6, version.Newest)
		d.report()
		require.Equal(t, price+1, d.restartAndWin())
		damaged := slices.Clone(file)
		damaged[at] ^= 1
		require.NoError(t, os.WriteFile(d.path, damaged, 0o600))
		require.Equal(t, price+1, d.restartAndWin(), "byte %d", at)
	}
}

func TestAFileFromBeforeTheUpgradeWasFinalPaysNothingTwice(t *testing.T) {
	for _, reportsAfter := range []int{0, 1} {
		d := owing(t, 1e6, 6)
		d.draw(100)
		d.report()
		d.version = version.Newest
		for range reportsAfter {
			d.report()
		}
		require.Equal(t, price, d.restartAndWin())
	}
}

func TestADebtFromBeforeTheUpgradeWasFinalOutlastsItsGateway(t *testing.T) {
	d := owing(t, 1e6, version.Oldest)
	d.report()
	d.version = version.Newest
	require.Equal(t, price+1, d.restartAndWin())
}

func TestTheCoverOfAPossibleCopyGoesBackIfItsGatewayDies(t *testing.T) {
	d := newDebtor(t, 1e6)
	d.Void(d.first, 0, v1.Tally_CAUSE_LATE)
	d.report()
	d.SetAside([]work.Debt{d.debt})
	d.buyNow()
	d.do(d.writeDebts)
	require.Zero(t, d.restartAndWin())
	require.EqualValues(t, price+1, d.inspect().Accounts[0].Escrow)
	d.draw(d.rules.ClaimRounds)
	account := d.inspect().Accounts[0]
	require.Equal(t, account.Funded, account.Deposit)
}
