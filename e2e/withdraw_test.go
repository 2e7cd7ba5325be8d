package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestWithdrawalsWaitAndSpareEscrowThroughCrashes(t *testing.T) {
	t.Parallel()
	const earnings = 1000
	rules := quickRules()
	rules.RoundMs, rules.BookRounds, rules.UnlockRounds = 250, 16, 24
	n := startNetwork(t, cluster.Spec{Rules: rules})
	b := n.broadcaster("leaver", n.Gateways...)
	stop := b.stream()
	b.awaitListed(5)

	var (
		ledger   *tombolav1.InspectResponse
		account  *tombolav1.Account
		operator *tombolav1.Operator
		retired  *tombolav1.Worker
	)
	look := func() {
		var err error
		ledger, err = n.Admin.Inspect(bounded(t), &tombolav1.InspectRequest{Books: true})
		require.NoError(t, err)
		account = only(t, ledger.Accounts, func(a *tombolav1.Account) bool { return a.Name == "leaver" })
		operator = only(t, ledger.Operators, func(o *tombolav1.Operator) bool { return o.Name == "operator-1" })
		retired = only(t, ledger.Workers, func(w *tombolav1.Worker) bool { return w.Operator == "operator-1" })
		var open, paid uint64
		for _, book := range ledger.Books {
			switch {
			case book.Account != account.Name:
			case book.State == tombolav1.Book_STATE_ESCROWED:
				open += book.Prize
			case book.State == tombolav1.Book_STATE_PAID:
				require.Equal(t, book.Prize, book.Payment.Amount)
				paid += book.Prize
			}
		}
		require.Equal(t, []uint64{open, paid}, []uint64{account.Escrow, account.Paid})
		require.EqualValues(t, plenty, account.Deposit+account.Escrow+account.Unlocking+account.Paid+account.Withdrawn)
	}
	look()
	bond, unlocks := retired.Bond, ledger.Round+rules.UnlockRounds
	require.Positive(t, bond)

	// Gateways buy books meanwhile, so the deposit that was read may be gone.
	var amount uint64
	var withdrawal []string
	tries := 0
	eventually(t, "the whole deposit to be withdrawn", func() bool {
		look()
		amount, tries = account.Deposit, tries+1
		withdrawal = []string{"account", "withdraw", "leaver", "--deposit", fmt.Sprint(amount), "--id", fmt.Sprint("leaving ", tries), "--timeout", "1m"}
		answer := n.tombola(withdrawal...)
		if answer.code != 0 {
			require.Contains(t, answer.stderr, "in escrow cannot be withdrawn")
			require.NotContains(t, answer.stderr, fmt.Sprintf("a deposit of %d ", amount), "it was all there")
		}
		return answer.code == 0
	})
	require.Positive(t, account.Escrow)
	withdrawAll := func() {
		n.tombola(withdrawal...).ok()
		n.tombola("operator", "withdraw", "operator-1", "--amount", fmt.Sprint(earnings), "--id", "payout", "--timeout", "1m").ok()
		n.tombola("worker", "retire", n.Workers[0].Key.String(), "--operator", "operator-1", "--timeout", "1m").ok()
	}
	withdrawAll()
	crash := func(emptied *cluster.Node) {
		together(n.Ledgers, func(node *cluster.Node) bool { node.Kill(); return true })
		require.NoError(t, os.RemoveAll(emptied.DataDir()))
		require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
		look()
		require.Equal(t, []uint64{amount, earnings}, []uint64{account.Unlocking + account.Withdrawn, operator.Unlocking + operator.Withdrawn})
		withdrawAll()
	}
	crash(n.Ledgers[0])
	stop()

	eventually(t, "the money to unlock", func() bool {
		if look(); ledger.Round < unlocks {
			require.Equal(t, []uint64{0, 0, bond}, []uint64{account.Withdrawn, operator.Withdrawn, retired.Bond}, "in round %d, before %d", ledger.Round, unlocks)
		}
		return account.Unlocking+operator.Unlocking+retired.Bond == 0
	})
	crash(n.Ledgers[1])
	look()
	require.Equal(t, []uint64{amount, 0, earnings, 0}, []uint64{account.Withdrawn, account.Unlocking, operator.Withdrawn, operator.Unlocking})
	require.Equal(t, operator.Funded+retired.Won-earnings, operator.Balance)
}

// only returns the one item that matches.
func only[T any](t *testing.T, items []T, matches func(T) bool) T {
	t.Helper()
	var found []T
	for _, item := range items {
		if matches(item) {
			found = append(found, item)
		}
	}
	require.Len(t, found, 1)
	return found[0]
}
