package webhook_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/webhook"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/payouts"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A moneyGroup is the real machine and its leader's queue.
type moneyGroup struct {
	t       *testing.T
	machine *money.Machine
	queue   *payouts.Queue
	rules   *v1.Rules
	owner   *moneyv1.Caller
}

func newMoneyGroup(t *testing.T) *moneyGroup {
	g := &moneyGroup{t: t, machine: money.New(), rules: money.DefaultRules(), owner: &moneyv1.Caller{Key: new(proof.NewSigner().Key())[:], Admin: true}}
	g.queue = payouts.New(g.machine)
	g.must(&moneyv1.Command{Change: &moneyv1.Command_Found{Found: g.rules}})
	return g
}

func (g *moneyGroup) commit(_ context.Context, cmd *moneyv1.Command) error {
	cmd.Caller, cmd.Version, cmd.UnixMs = g.owner, version.Newest, time.Now().UnixMilli()
	return g.machine.Apply(money.Encode(cmd)).(money.Result).Err
}

func (g *moneyGroup) must(cmd *moneyv1.Command) { require.NoError(g.t, g.commit(g.t.Context(), cmd)) }

// withdraw makes an account, and one withdrawal for each id.
func (g *moneyGroup) withdraw(account string, ids ...string) {
	g.must(&moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &v1.CreateAccountRequest{Name: account, Owner: g.owner.Key}}})
	g.must(&moneyv1.Command{Change: &moneyv1.Command_FundAccount{FundAccount: &v1.FundAccountRequest{RequestId: "1", Account: account, Deposit: 100}}})
	for _, id := range ids {
		g.must(&moneyv1.Command{Change: &moneyv1.Command_WithdrawFunds{WithdrawFunds: &v1.WithdrawFundsRequest{RequestId: id, Account: account, Deposit: 1}}})
	}
}

func (g *moneyGroup) unlock() {
	for range g.rules.UnlockRounds {
		g.must(&moneyv1.Command{Change: &moneyv1.Command_Draw{Draw: &v1.Draw{Round: g.machine.Stats().Round + 1, Seed: g.owner.Key}}})
	}
}

type payoutLink struct {
	*moneyGroup
	gateway string
}

func (l payoutLink) CollectPayouts(ctx context.Context, r *v1.CollectPayoutsRequest) (*v1.CollectPayoutsResponse, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return l.queue.Collect(ctx, l.gateway, r, l.commit)
}

func (g *moneyGroup) gateway(name, url string) (kill func()) {
	ctx, cancel := context.WithCancel(g.t.Context())
	var running sync.WaitGroup
	running.Go(func() { webhook.NewEvents(endpoint(g.t, url), name).PostPayouts(ctx, payoutLink{g, name}) })
	g.t.Cleanup(running.Wait)
	return cancel
}

func TestEachOfMoreWithdrawalsThanStatementsKeepGetsOneEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const accounts, each = 800, 64
		g, s := newMoneyGroup(t), serve(t, inTurn())
		var ids []string
		for i := range each {
			ids = append(ids, fmt.Sprint(i))
		}
		for i := range accounts {
			g.withdraw(fmt.Sprint("account-", i), ids...)
		}
		g.unlock()
		g.gateway("one", s.url)
		g.gateway("two", s.url)
		got := taken(s.within(time.Minute))
		require.Equal(t, accounts*each, len(got))
		slices.Sort(got)
		require.Equal(t, accounts*each, len(slices.Compact(got)))
	})
}

func TestARefusedWithdrawalHoldsUpNoOtherAndIsNeverGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const of = "withdrawal.unlocked/account/acme/"
		reviewed := time.Now().Add(2 * time.Hour)
		g, s := newMoneyGroup(t), serve(t, func(e webhook.Event) int {
			if e.Withdrawal == "under-review" && time.Now().Before(reviewed) {
				return http.StatusConflict
			}
			return http.StatusOK
		})
		g.withdraw("acme", "under-review", "plumless", "buckeroo") // The last two have one CRC-32.
		g.unlock()
		g.gateway("one", s.url)
		require.ElementsMatch(t, []string{of + "plumless", of + "buckeroo"}, taken(s.within(10*time.Second)))
		require.EqualValues(t, 1, webhook.Failing())
		require.Equal(t, []string{of + "under-review"}, taken(s.within(time.Until(reviewed)+8*time.Second)))
		require.Empty(t, s.within(time.Minute))
		require.Zero(t, webhook.Failing())
	})
}

func TestAWithdrawalsEventOutlastsAGatewayThatDiesOrCannotReachTheWebhook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, silent, s := newMoneyGroup(t), serve(t, func(webhook.Event) int { return 0 }), serve(t, inTurn())
		g.withdraw("acme", "march")
		g.unlock()
		kill := g.gateway("dies", silent.url)
		require.Len(t, silent.within(6*time.Second), 1)
		kill()
		g.gateway("cut off", "http://nowhere")
		time.Sleep(10 * time.Second)
		g.gateway("well", s.url)
		require.Len(t, taken(s.within(time.Minute)), 1)
	})
}
