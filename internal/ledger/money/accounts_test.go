package money_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

func TestTheFirstRulesStand(t *testing.T) {
	w := &world{TestingT: t, m: money.New()}
	w.refused(money.Unfounded, admin, &pb.CreateAccountRequest{Name: "acme", Owner: key("acme")})
	hasty := shortRules()
	hasty.UnlockRounds = hasty.BookRounds
	w.refused(money.Invalid, nil, hasty)
	w.must(nil, shortRules())
	w.must(nil, money.DefaultRules())
	require.Equal(t, shortRules().BookRounds, w.inspect().Rules.BookRounds)
}

func TestARetriedRequestCountsOnce(t *testing.T) {
	w := newWorld(t, shortRules())
	fund := &pb.FundAccountRequest{RequestId: "once", Account: "acme", Deposit: 5}
	w.must(admin, fund)
	for range 3000 {
		w.must(as("acme"), &pb.SetRateCapRequest{RequestId: w.id(), Account: "acme", RateCap: 7})
	}
	w.must(admin, fund)
	require.EqualValues(t, funds+5, w.account("acme").Deposit, "another caller cannot push the id out")

	fund.Deposit = 6
	w.refused(money.Taken, admin, fund)
	fund.RequestId = ""
	w.refused(money.Invalid, admin, fund)
	require.Less(t, len(w.m.Snapshot()), 40_000, "only the newest ids are kept")
}

func TestMoneyCannotOverflow(t *testing.T) {
	w := newWorld(t, shortRules())
	for _, amounts := range [][2]uint64{{math.MaxUint64, 1}, {1 << 63, 1 << 63}, {1 << 62, 0}} {
		w.refused(money.Full, admin, &pb.FundAccountRequest{RequestId: w.id(), Account: "acme", Deposit: amounts[0], Reserve: amounts[1]})
		w.refused(money.Unmet, as("acme"), &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: amounts[0], Reserve: amounts[1]})
	}
	w.refused(money.Full, admin, &pb.FundOperatorRequest{RequestId: w.id(), Operator: "op", Amount: math.MaxUint64})
	require.Equal(t, uint64(math.MaxUint64), money.Bond(&pb.Rules{BondJobs: math.MaxUint32}, math.MaxUint32))
	require.Nil(t, w.buy("g0", w.order("acme", math.MaxUint64, math.MaxUint64)))
}

func TestAWithdrawalWaitsAndLeavesEscrowAlone(t *testing.T) {
	w := newWorld(t, shortRules())
	w.buy("g0", w.order("acme", 1000, 1000))
	w.refused(money.Unmet, as("acme"), &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: funds})
	w.refused(money.Denied, admin, &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: 1})
	w.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: funds - 1000})
	w.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: w.id(), Operator: "op", Amount: 9})
	require.Nil(t, w.buy("g0", w.order("acme", 1, 1)))

	w.advance(w.rules.UnlockRounds - 1)
	require.Zero(t, w.account("acme").Withdrawn+w.operator("op").Withdrawn)
	w.advance(1)
	require.EqualValues(t, funds-1000, w.account("acme").Withdrawn)
	require.EqualValues(t, 9, w.operator("op").Withdrawn)
}

func TestWaitingWithdrawalsAreBounded(t *testing.T) {
	w := newWorld(t, shortRules())
	withdrawal := func() *pb.WithdrawFundsRequest {
		return &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: 1}
	}
	for range 64 {
		w.must(as("acme"), withdrawal())
	}
	w.refused(money.Full, as("acme"), withdrawal())
	w.advance(w.rules.UnlockRounds)
	w.must(as("acme"), withdrawal())
}

func TestNames(t *testing.T) {
	w := newWorld(t, shortRules())
	for _, name := range []string{"", "Acme", "a.b", "a/b", "a b", "a\n", "é", strings.Repeat("a", 65)} {
		w.refused(money.Invalid, admin, &pb.CreateAccountRequest{Name: name, Owner: key("x")})
		w.refused(money.Invalid, admin, &pb.CreateOperatorRequest{Name: name, Key: key("x")})
		w.refused(money.Invalid, as("acme"), &pb.Channel{Name: name, Account: "acme", StreamKeyHash: key("x")})
	}
	w.must(admin, &pb.CreateAccountRequest{Name: "a-z_09" + strings.Repeat("a", 58), Owner: key("x")})
	w.must(admin, &pb.CreateAccountRequest{Name: "acme", Owner: key("acme")})
	w.refused(money.Taken, admin, &pb.CreateAccountRequest{Name: "acme", Owner: key("x")})
	w.refused(money.Taken, admin, &pb.CreateOperatorRequest{Name: "op", Key: key("x")})
	w.refused(money.Invalid, admin, &pb.CreateAccountRequest{Name: "short", Owner: []byte{1}})
}

func TestChannels(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addAccount("rival", 1, 0)
	create := &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("first")}
	w.refused(money.Denied, as("rival"), create)
	require.Equal(t, proof.DefaultLadder(), money.Ladder(w.must(as("acme"), create).(*pb.Channel).Ladder))
	w.must(as("acme"), create)
	w.refused(money.Taken, as("rival"), &pb.Channel{Name: "news", Account: "rival", StreamKeyHash: key("first")})

	update := func(hash []byte, ladder ...*pb.Profile) *pb.UpdateChannelRequest {
		return &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", StreamKeyHash: hash, Ladder: ladder}
	}
	rung := func(name string, height, kbps uint32) *pb.Profile {
		return &pb.Profile{Name: name, Height: height, Kbps: kbps}
	}
	for _, ladder := range [][]*pb.Profile{
		{rung("index", 360, 1)}, {rung("A", 360, 1)}, {rung("a", 361, 1)}, {rung("a", 1<<16+360, 1)}, {rung("a", 360, 0)},
		{rung("a", 360, 1), rung("a", 240, 1)}, {rung("a", 240, 1), rung("b", 360, 1)}, make([]*pb.Profile, 9),
	} {
		w.refused(money.Invalid, as("acme"), update(key("unused"), ladder...))
	}
	w.refused(money.Denied, as("rival"), update(key("theirs")))
	require.Equal(t, key("first"), w.inspect().Channels[0].StreamKeyHash)

	stale := update(key("second"))
	w.must(as("acme"), stale)
	w.must(admin, update(key("third")))
	w.must(as("acme"), stale)
	changed := w.must(as("acme"), update(nil, rung("low", 240, 300))).(*pb.Channel)
	require.Equal(t, key("third"), changed.StreamKeyHash, "a late retry does not bring an old key back")
	require.Len(t, changed.Ladder, 1)
}

func TestFormatsFromANewerBuildAreNotGuessedAt(t *testing.T) {
	w := newWorld(t, shortRules())
	newer, err := proto.Marshal(&moneyv1.Snapshot{Version: 99})
	require.NoError(t, err)
	require.ErrorContains(t, w.m.Restore(newer), "version is 99")
	require.EqualValues(t, funds, w.account("acme").Deposit)
	require.Equal(t, &version.TooOldError{Active: 99}, w.m.Apply(newer))
}
