package ledger_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// withStandby returns a network whose cell has half of the account's deposit.
func withStandby(t *testing.T) *network {
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	n.until(func() bool { return n.standby() == n.account().Deposit/2 })
	return n
}

func (n *network) standby() uint64 {
	return must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Books: true})).Standby["acme"]
}

func TestAnOwnerCanWithdrawItsStandbyMoney(t *testing.T) {
	t.Parallel()
	n := withStandby(t)
	account := must(n.owner.WithdrawFunds(n.ctx, &pb.WithdrawFundsRequest{Account: "acme", Deposit: n.account().Deposit}))
	require.Zero(t, account.Deposit)
	require.Zero(t, n.standby())
}

func TestABookThatTheCellSellsIsSignedAndItsRegisteredWinnerIsPaid(t *testing.T) {
	t.Parallel()
	n := withStandby(t)
	const prize = 1000
	call := &pb.UseStandbyRequest{Run: bytesOf(n.incarnation.Key()), LifeUnixMs: must(n.gateway.Sync(n.ctx, &pb.SyncRequest{})).LifeUnixMs}
	var sale *pb.BuyBooksResponse_Sale
	n.until(func() bool { // The grant may still be on its way to the cell.
		id := proof.Sum([]byte("book"))
		call.Sequence++
		call.Orders = []*pb.BuyBooksRequest_Order{{Id: id[:16], Account: "acme", Least: prize, Most: prize, Draw: n.round() + 1}}
		call.Tickets = &pb.LodgeRequest{Stubs: []*pb.Stub{{Book: id[:16], Size: prize, Worker: bytesOf(n.worker.Key())}}}
		sale = must(n.gateway.Standby.UseStandby(n.ctx, call)).Sales[0]
		return !sale.NoFunds
	})
	var book ticket.Book
	n.signed(sale.Book, &book)
	require.Equal(t, n.incarnation.Key(), book.Gateway)
	require.Equal(t, sale.Book, must(n.gateway.Standby.UseStandby(n.ctx, call)).Sales[0].Book, "a repeat gets the same book")
	n.until(func() bool { return n.account().Paid == prize })
	require.NotZero(t, must(n.gateway.Report(n.ctx, &pb.ReportRequest{Run: call.Run, Sequence: 2})).StandbyHandedOver)
}

func TestOnlyGatewaysUseStandbyMoneyAndOnlyLedgerNodesHandItOver(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, p := range []party{n.admin, n.owner, n.worker, n.referee, n.party(proof.RoleIngest), n.party(proof.RoleRecorder)} {
		require.Equal(t, connect.CodePermissionDenied, code(p.Standby.UseStandby(n.ctx, &pb.UseStandbyRequest{})))
		require.Equal(t, connect.CodePermissionDenied, code(p.StandbyFunds.ExchangeStandby(n.ctx, &pb.ExchangeStandbyRequest{})))
	}
	require.Equal(t, connect.CodeInvalidArgument, code(n.gateway.Standby.UseStandby(n.ctx, &pb.UseStandbyRequest{})))
	require.Equal(t, connect.CodePermissionDenied, code(n.gateway.StandbyFunds.ExchangeStandby(n.ctx, &pb.ExchangeStandbyRequest{})))
}
