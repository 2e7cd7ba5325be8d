package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// startWithSureWins starts a network whose books hold one segment each, so that every segment that is worked on wins a prize.
func startWithSureWins(t *testing.T) (*network, *heldEngine) {
	rules := quickRules()
	rules.BookJobs = 1
	settings := map[cluster.Role]cluster.Settings{cluster.Worker: {"slots": 256}}
	return withHeldEngine(startNetwork(t, cluster.Spec{Gateways: 3, Referees: -1, Rules: rules, Settings: settings}))
}

// prizesOf waits until the books that an account has now are settled for good, and returns those that were paid, by their charge.
func (n *network) prizesOf(account string) map[tombolav1.Book_Charge][]*tombolav1.Book {
	n.t.Helper()
	bought := map[string]bool{}
	for _, b := range n.inspect().Books {
		bought[string(b.Id)] = b.Account == account
	}
	var books []*tombolav1.Book
	eventually(n.t, "its prizes to be charged or refunded", func() bool {
		books = slices.DeleteFunc(n.inspect().Books, func(b *tombolav1.Book) bool { return !bought[string(b.Id)] || b.State == tombolav1.Book_STATE_RETURNED })
		return !slices.ContainsFunc(books, func(b *tombolav1.Book) bool {
			return b.Payment == nil || b.Charge != tombolav1.Book_CHARGE_CHARGED && b.Charge != tombolav1.Book_CHARGE_REFUNDED
		})
	})
	prizes := map[tombolav1.Book_Charge][]*tombolav1.Book{}
	for _, b := range books {
		prizes[b.Charge] = append(prizes[b.Charge], b)
	}
	return prizes
}

func (n *network) accountNamed(name string) *tombolav1.Account {
	n.t.Helper()
	account, err := n.Admin.GetAccount(bounded(n.t), &tombolav1.GetAccountRequest{Account: name})
	require.NoError(n.t, err)
	return account
}

// loseToAnOutage has a segment made while the ledger is paused, which lasts until the segment is a gap.
func (n *network) loseToAnOutage(engine *heldEngine, b *broadcaster) {
	held, answer := engine.hold(b.channel), make(chan *segment)
	go func() { answer <- b.push(b.next()) }()
	<-held.reached
	for _, l := range n.Ledgers {
		l.Pause()
	}
	held.open()
	<-answer
	for _, l := range n.Ledgers {
		l.Resume()
	}
}

func TestAGapInAnOutageIsOwedByAnEmptyFundAndRepaidOnceItIsFilled(t *testing.T) {
	t.Parallel()
	n, engine := startWithSureWins(t)
	n.loseToAnOutage(engine, n.broadcaster("unlucky", n.Gateways[0]))
	require.Empty(t, n.prizesOf("unlucky")[tombolav1.Book_CHARGE_CHARGED])
	account := n.accountNamed("unlucky")
	require.Positive(t, account.Paid, "its workers are paid")
	require.Equal(t, []uint64{account.Paid, 0, 0}, []uint64{account.Owed, account.Unapproved, account.Repaid})

	require.NoError(t, n.FillFund(bounded(t), plenty))
	account = n.accountNamed("unlucky")
	require.EqualValues(t, plenty, account.Deposit+account.Escrow)
	require.Zero(t, account.Owed)
	n.inspect()
}
