package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

func TestRevokedGatewayStaysGoneAndItsTicketsStand(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addGateway("g1")
	book, before := w.buy("g0", w.order("acme", 100, 100)), w.sync(0).Version
	w.refused(money.Invalid, admin, &pb.Holder{Role: "worker", Name: "g0"})
	w.must(admin, &pb.Holder{Role: "referee", Name: "g1"})
	for range 2 {
		w.must(admin, &pb.Holder{Role: "gateway", Name: "g0"})
	}

	restored := money.New()
	require.NoError(t, restored.Restore(w.m.Snapshot()))
	require.Equal(t, w.m.Snapshot(), restored.Snapshot())
	w.m = restored
	require.True(t, w.m.Revoked(proof.RoleGateway, "g0"))
	require.False(t, w.m.Revoked(proof.RoleGateway, "g1"))
	w.refused(money.Denied, gateway("g0"), start("g0 again"))
	w.refused(money.Denied, gateway("g0"), voids(book, 0, 100))
	news := w.sync(before)
	require.Len(t, news.Revoked, 2)
	require.True(t, news.Gateways[0].Absent)
	for _, gateways := range [][]*pb.Gateway{w.poll("w0", 0).Gateways, w.inspect().Gateways} {
		require.Len(t, gateways, 1)
		require.Equal(t, "g1", gateways[0].Name)
	}

	w.advance(1)
	w.must(nil, claim(book, "w0", 0, book.Prize))
	require.EqualValues(t, 100, w.worker("w0").Won)
}

func TestACommandThatWasLetInBeforeItsCallersRevocationIsRefusedAfterIt(t *testing.T) {
	w := newWorld(t, shortRules())
	thief := &moneyv1.Caller{Key: key("thief"), Admin: true, Holder: &pb.Holder{Role: "admin", Name: "stolen"}}
	fund := func() *pb.FundAccountRequest {
		return &pb.FundAccountRequest{RequestId: w.id(), Account: "acme", Deposit: 1}
	}
	w.must(admin, &pb.Holder{Role: "referee", Name: "stolen"})
	w.must(thief, fund())
	w.must(admin, thief.Holder)
	w.refused(money.Denied, thief, fund())
}

func TestEveryAdminThatHasMadeAChangeIsRemembered(t *testing.T) {
	w := newWorld(t, shortRules())
	contractor := &moneyv1.Caller{Key: key("contractor"), Admin: true, Holder: &pb.Holder{Role: "admin", Name: "contractor"}}
	for range 2 {
		w.must(contractor, &pb.FundAccountRequest{RequestId: w.id(), Account: "acme", Deposit: 1})
	}
	snapshot := w.m.Snapshot()
	w.m = money.New()
	require.NoError(t, w.m.Restore(snapshot))
	require.Len(t, w.inspect().Callers, 1)
	require.Equal(t, "contractor", w.inspect().Callers[0].Name)
}
