package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// A machine that has just been restored looks at every account, and one that has planned before only at those that have changed.
func TestAPlanOfStandbyMoneyMissesNoAccountThatHasChanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &cellWorld{world: newWorld(t, shortRules())}
		s := &story{world: w.world, payments: map[ticket.BookID]*pb.Payment{}}
		s.addAccount("beta", 2000, 1000)
		for _, name := range []string{"acme", "beta"} {
			s.must(admin, &pb.SetRateCapRequest{RequestId: "low", Account: name, RateCap: 1})
			s.must(admin, &pb.Channel{Name: name, Account: name, StreamKeyHash: key(name)})
		}
		s.books = append(s.books, s.buy("g0", s.order("acme", 100, 100)))
		w.reset()
		plan := func(m *money.Machine, withdrawals map[string]uint64) proto.Message {
			plan, err := m.PlanStandby(0, &pb.ExchangeStandbyRequest{LifeUnixMs: m.Stats().Life, GrantsSeen: w.grantsSeen}, withdrawals)
			require.NoError(t, err)
			return &pb.ExchangeStandbyResponse{Limits: plan.Limits, Grants: &pb.StandbyGrants{Amounts: plan.Exchange.GetGrants()}}
		}
		compare := func(withdrawals map[string]uint64) {
			restored := money.New()
			require.NoError(t, restored.Restore(s.m.Snapshot()))
			want, got := plan(restored, withdrawals), plan(s.m, withdrawals)
			require.True(t, proto.Equal(want, got), "want %v, got %v", want, got)
		}
		some := func(t *rapid.T) (string, uint64) {
			return accountNames.Draw(t, "account"), rapid.Uint64Range(1, 3000).Draw(t, "amount")
		}
		t.Repeat(map[string]func(*rapid.T){
			"": func(*rapid.T) { compare(nil) },
			"buy": func(t *rapid.T) {
				account, amount := some(t)
				s.do(gateway("g0"), &pb.BuyBooksRequest{Run: key("g0"), Orders: []*pb.BuyBooksRequest_Order{s.order(account, amount, amount)}})
			},
			"lodge":    s.registerOne,
			"redeem":   s.redeemOne,
			"judge":    s.judge,
			"other":    func(t *rapid.T) { s.do(s.anyOtherChange(t)) },
			"advance":  func(t *rapid.T) { s.advance(rapid.Uint64Range(1, 8).Draw(t, "rounds")) },
			"exchange": func(*rapid.T) { w.exchange() },
			"await": func(t *rapid.T) {
				account, amount := some(t)
				compare(map[string]uint64{account: amount})
			},
			"cap": func(t *rapid.T) {
				account, amount := some(t)
				s.do(admin, &pb.SetRateCapRequest{RequestId: s.id(), Account: account, RateCap: uint32(amount % 20)})
			},
			"deposit": func(t *rapid.T) {
				account, amount := some(t)
				s.do(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: account, Deposit: amount})
			},
			"withdraw": func(t *rapid.T) {
				account, amount := some(t)
				s.do(as(account), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: account, Deposit: amount})
			},
			"delete": func(t *rapid.T) {
				s.do(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: accountNames.Draw(t, "channel"), Delete: true})
			},
			"release": func(t *rapid.T) {
				account, amount := some(t)
				w.exchange(&pb.StandbyEntry{Released: []*pb.StandbyAmount{{Account: account, Amount: amount}}})
			},
		})
	})
}
