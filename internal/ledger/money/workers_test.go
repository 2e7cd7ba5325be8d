package money_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

func TestABondFollowsTheRateUpOnly(t *testing.T) {
	w := newWorld(t, shortRules())
	require.EqualValues(t, bond, w.worker("w0").Bond)
	w.must(as("op"), w.join("op", "w0", 200))
	salt := w.worker("w0").Salt
	w.must(as("op"), w.join("op", "w0", 1))
	require.EqualValues(t, 2*bond, w.worker("w0").Bond)
	require.EqualValues(t, 7*bond, w.operator("op").Balance)
	require.Equal(t, salt, w.worker("w0").Salt, "joining again does not move a worker")
	w.refused(money.Unmet, as("op"), w.join("op", "dear", 701))
	require.Len(t, w.inspect().Workers, 2)
}

func TestADrawOfGatewaysHoldsOnlyForABondOfItsSize(t *testing.T) {
	w := newWorld(t, shortRules())
	saltAt := func(rate uint32) uint64 {
		return w.must(as("op"), w.join("op", "probe", rate)).(*pb.Worker).Salt
	}
	cheap := saltAt(1)
	require.NotEqual(t, cheap, saltAt(50), "a draw at rate 1 ties up next to nothing")

	draws := map[uint64]bool{}
	for rate := uint32(51); rate <= 100; rate++ {
		draws[saltAt(rate)] = true
	}
	require.LessOrEqual(t, len(draws), 2, "each step of the rate is a free draw")

	drawn := saltAt(100)
	w.must(as("op"), &pb.RetireWorkerRequest{Worker: key("probe")})
	require.Equal(t, drawn, saltAt(100), "its bond never left")
}

func TestAWorkerKeyCannotBeTakenOver(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addOperator("rival")
	w.refused(money.Taken, as("rival"), w.join("rival", "w0", 0))
	w.refused(money.Denied, as("rival"), w.join("op", "w0", 9))
	w.refused(money.Denied, as("rival"), &pb.RetireWorkerRequest{Worker: key("w0")})
	unasked := w.join("rival", "new", 0)
	unasked.Request.Consent = nil
	w.refused(money.Denied, as("rival"), unasked)

	network, worker := proof.NewSigner().Key(), proof.NewSigner()
	consent := money.Consent(network, worker, "op")
	require.True(t, money.Consents(network, worker.Key(), "op", consent))
	require.False(t, money.Consents(network, worker.Key(), "rival", consent))
	require.False(t, money.Consents(worker.Key(), worker.Key(), "op", consent))
}

func TestRetiring(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addOperator("other", "leaves", "cheated", "returns")
	for _, name := range []string{"leaves", "cheated", "returns"} {
		w.must(as("other"), &pb.RetireWorkerRequest{Worker: key(name)})
	}
	require.Empty(t, w.poll("leaves", 0).Gateways)
	w.pay("acme", "leaves", 5)
	w.advance(w.rules.UnlockRounds - 2)
	require.EqualValues(t, bond, w.convict("cheated").Held)
	w.must(as("other"), w.join("other", "returns", 0))
	require.EqualValues(t, 7*bond+5, w.operator("other").Balance)
	w.advance(1)
	require.EqualValues(t, 8*bond+5, w.operator("other").Balance)
	require.EqualValues(t, bond, w.worker("returns").Bond)
	require.EqualValues(t, bond, w.forfeit().Burnt)
}

func TestAConvictionBansForGood(t *testing.T) {
	w := newWorld(t, shortRules())
	paid, unredeemed := w.buy("g0", w.order("acme", 100, 100)), w.buy("g0", w.order("acme", 50, 50))
	w.advance(1)
	w.must(nil, claim(paid, "w0", 0, 100))

	w.convict("w0")
	w.must(nil, claim(paid, "w0", 0, 100))
	w.refused(money.Unmet, nil, claim(unredeemed, "w0", 0, 50))
	conviction := w.forfeit()
	require.Equal(t, []uint64{100, bond - 100}, []uint64{conviction.Refunded, conviction.Burnt})
	require.True(t, proto.Equal(conviction, w.convict("w0")))
	w.refused(money.Unmet, admin, &pb.OverturnRequest{Id: conviction.Id})
	w.refused(money.Unmet, nil, claim(unredeemed, "w0", 0, 50))
	w.refused(money.Unmet, as("op"), w.join("op", "w0", 0))
	w.refused(money.Unmet, as("op"), &pb.RetireWorkerRequest{Worker: key("w0")})
	require.EqualValues(t, funds, w.account("acme").Deposit)
	require.Empty(t, w.poll("w0", 0).Gateways)
}

func TestRefundsAreSharedAndLeaveHalfTheBondBurnt(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addAccount("beta", funds, 0)
	w.addAccount("long-ago", funds, 0)
	w.pay("long-ago", "w0", bond)
	w.advance(w.rules.ReceiptRounds)
	w.pay("acme", "w0", 3*bond)
	w.pay("beta", "w0", bond)
	w.pay("beta", "w1", bond)
	w.convict("w0")
	require.EqualValues(t, bond/2, w.forfeit().Burnt)
	require.EqualValues(t, bond*3/8, w.account("acme").Refunded)
	require.EqualValues(t, bond/8, w.account("beta").Refunded)
	require.Zero(t, w.account("long-ago").Refunded)
}

func TestProbation(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addOperator("big", "a", "b", "c", "honest")
	passed := func(sequence uint64, jobs uint32) uint32 {
		w.must(gateway("g0"), &pb.ReportRequest{
			Run: key("g0"), Sequence: sequence, Passed: []*pb.ReportRequest_Passed{{Worker: key("honest"), Jobs: jobs}},
		})
		return w.worker("honest").Probation
	}
	require.EqualValues(t, 15, passed(2, 5))
	require.EqualValues(t, 15, passed(2, 5), "a repeated report")
	require.Zero(t, passed(3, 99))

	w.convict("a")
	w.advance(299)
	w.convict("b")
	require.EqualValues(t, 20, w.worker("honest").Probation, "once in ten minutes")
	w.advance(1)
	w.convict("c")
	require.EqualValues(t, 40, w.worker("honest").Probation)
	require.EqualValues(t, 20, w.worker("w0").Probation, "another operator's")
}

func TestASilentGatewayLosesItsWorkersUntilItReports(t *testing.T) {
	w := newWorld(t, shortRules())
	w.advance(15)
	require.Len(t, w.poll("w0", 0).Gateways, 1)
	version := w.sync(0).Version
	w.advance(1)
	require.Empty(t, w.poll("w0", 0).Gateways)
	require.True(t, w.sync(version).Gateways[0].Absent)
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0")})
	require.Len(t, w.poll("w0", 0).Gateways, 1)
}

func TestTheRunThatLivesIsAnnounced(t *testing.T) {
	w := newWorld(t, shortRules())
	announced := func() string { return w.sync(0).Gateways[0].LinkAddress }
	w.must(gateway("g0"), start("second"))
	w.must(gateway("g0"), start("g0"))
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0")})
	require.Equal(t, "second:1", announced(), "an old run that drains does not displace its successor")

	w.must(gateway("g0"), start("dead"))
	w.advance(4)
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("second")})
	require.Equal(t, "second:1", announced())

	w.refused(money.Taken, gateway("g1"), start("second"))
	w.refused(money.Invalid, gateway("g1"), &pb.StartRunRequest{Run: key("x"), LinkAddress: "x:1", Url: "javascript:x"})
	for i := range 100 {
		w.advance(1)
		w.must(gateway("g0"), start(fmt.Sprint("run", i)))
	}
	w.refused(money.Denied, gateway("g0"), &pb.ReportRequest{Run: key("second")})
}

func TestSyncSendsOnlyWhatChanged(t *testing.T) {
	w := newWorld(t, shortRules())
	all := w.sync(0)
	require.Equal(t, []int{1, 2, 1}, []int{len(all.Accounts), len(all.Workers), len(all.Gateways)})
	w.buy("g0", w.order("acme", 1, 1))
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0")})
	w.advance(1)
	require.Equal(t, all.Version, w.sync(all.Version).Version)
	w.must(as("op"), w.join("op", "w1", 50))
	changed := w.sync(all.Version)
	require.Equal(t, []int{0, 1, 0}, []int{len(changed.Accounts), len(changed.Workers), len(changed.Gateways)})
}

func TestAssignmentIsEvenAndStable(t *testing.T) {
	var names []string
	for i := range 10 {
		names = append(names, fmt.Sprint("gateway-", i))
	}
	load := map[string]int{}
	for salt := range uint64(8000) {
		before, after := money.Assigned(salt, names, 3), money.Assigned(salt, names[1:], 3)
		for _, name := range before {
			load[name]++
			require.Equal(t, name != names[0], slices.Contains(after, name))
		}
	}
	for _, name := range names {
		require.InEpsilon(t, 2400, load[name], 0.07)
	}
	require.ElementsMatch(t, names[:2], money.Assigned(1, names[:2], 3))
}

func TestEachOfManyGatewaysDrawsEnoughOfASmallFleet(t *testing.T) {
	var names []string
	for i := range 60 {
		names = append(names, string(rune('A'+i)))
	}
	drawn := map[string]int{}
	for salt := range uint64(330) {
		for _, name := range money.Assigned(salt, names, money.Reach(2, len(names), 330)) {
			drawn[name]++
		}
	}
	for _, name := range names {
		require.GreaterOrEqual(t, drawn[name], 12, name)
	}
	require.Equal(t, 2, money.Reach(2, 10, 800), "a large fleet needs no more")
	require.Equal(t, 1, money.Reach(1, 3, 2), "nor do a few gateways")
}
