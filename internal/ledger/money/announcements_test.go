package money_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/version"
)

func (w *world) unannounced() []*pb.Payout { return slices.Collect(w.m.UnannouncedPayouts) }

func (w *world) roundsInADay() uint64 {
	return uint64(money.AnnouncedFor.Milliseconds()) / uint64(w.rules.RoundMs)
}

func (w *world) payOut(id string) {
	w.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: id, Account: "acme", Deposit: 1})
	w.advance(w.rules.UnlockRounds)
}

func TestAPayoutThatTheWebhookRefusesIsKeptForAsLongAsItIsTried(t *testing.T) {
	w := newWorld(t, shortRules())
	w.payOut("refused")
	for range 3 {
		w.advance(w.roundsInADay() / 2)
		w.must(gateway("g0"), &moneyv1.AnnouncePayouts{})
		w.reopen()
	}
	w.advance(1)
	require.Len(t, w.unannounced(), 1)

	fromAnotherLife := proto.CloneOf(w.unannounced()[0])
	fromAnotherLife.WithdrawalId = "another with its serial"
	w.must(gateway("g0"), &moneyv1.AnnouncePayouts{Taken: []*pb.Payout{fromAnotherLife}})
	require.Len(t, w.unannounced(), 1)
	w.must(gateway("g0"), &moneyv1.AnnouncePayouts{Taken: slices.Repeat(w.unannounced(), 2)})
	require.Empty(t, w.unannounced())
}

func TestOnlyAPayoutOfVersion8IsLeftToThePlaylistGroupsAndForADay(t *testing.T) {
	w := &world{TestingT: t, m: money.New(), rules: shortRules(), random: rand.NewChaCha8([32]byte{}), version: version.V8}
	w.must(nil, w.rules)
	w.addAccount("acme", 10, 0)
	w.payOut("before")
	w.version = version.V9
	w.payOut("after")
	listed := func(after uint64) []*pb.Payout {
		reply, err := w.m.Payouts(&pb.ListPayoutsRequest{AfterSerial: after})
		require.NoError(t, err)
		return reply.Payouts
	}
	require.Equal(t, []int{1, 0, 1}, []int{len(listed(0)), len(listed(1)), len(w.unannounced())})
	require.Equal(t, []string{"before", "after"}, []string{listed(0)[0].WithdrawalId, w.unannounced()[0].WithdrawalId})
	w.unixMs += money.AnnouncedFor.Milliseconds()
	w.advance(1)
	require.Empty(t, listed(0))
}
