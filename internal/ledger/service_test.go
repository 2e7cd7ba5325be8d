package ledger_test

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestAWinSurvivesItsLeaderAndAFullRestart(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	winner := n.winner(700)
	payment := must(n.redeem(n.worker, winner))
	require.EqualValues(t, 700, payment.Amount)
	paidOnce := func() {
		require.True(t, proto.Equal(payment, must(n.redeem(n.gateway, winner))))
		require.EqualValues(t, 1_000_000-700, n.account().Deposit)
		require.EqualValues(t, 600_000+700, must(n.operator.GetOperator(n.ctx, &pb.GetOperatorRequest{Operator: "op"})).Operator.Balance)
	}
	leader := n.leader()
	n.stops[leader.Name]()
	paidOnce()
	round := n.round()
	n.until(func() bool { return n.round() > round })

	require.NoError(t, os.RemoveAll(n.path(leader.Name)))
	n.start(leader)
	for _, stop := range n.stops {
		stop()
	}
	n.start(n.members...)
	paidOnce()
}

// Two issuers that hold one incarnation key each give the whole of a book to a worker of their own.
func TestASharedBookPaysOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	other := n.party(proof.RoleNone)
	must(n.operator.JoinWorker(n.ctx, &pb.JoinWorkerRequest{
		Operator: "op", Worker: bytesOf(other.Key()), Consent: money.Consent(n.public.Key, other.Signer, "op"),
	}))
	first := n.winner(700)
	second := *first
	second.Worker = other.Key()
	n.incarnation.Sign(n.public.Key, &second)

	var (
		racing sync.WaitGroup
		paid   [2]atomic.Int32
	)
	for range 8 {
		for i, t := range []*ticket.Ticket{first, &second} {
			issuer := n.party(proof.RoleGateway)
			racing.Go(func() {
				if _, err := n.redeem(issuer, t); err == nil {
					paid[i].Add(1)
				}
			})
		}
	}
	racing.Wait()
	require.ElementsMatch(t, []int32{0, 8}, []int32{paid[0].Load(), paid[1].Load()})
	require.EqualValues(t, 700, n.account().Paid)
}

func TestEveryNodeGivesTheReceiptOfAWinThatWasPaid(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	winner := n.winner(700)
	payment := must(n.redeem(n.worker, winner))
	other := *winner
	other.Worker[0]++
	n.incarnation.Sign(n.public.Key, &other)
	for _, m := range n.members {
		n.until(func() bool {
			receipt, err := n.worker.Node(m.Address).Redeem(n.ctx, &pb.RedeemRequest{Ticket: canon.Marshal(winner)})
			return err == nil && proto.Equal(payment, receipt)
		})
		require.NotZero(t, code(n.gateway.Node(m.Address).Redeem(n.ctx, &pb.RedeemRequest{Ticket: canon.Marshal(&other)})))
	}
	require.EqualValues(t, 700, n.account().Paid)
}

func TestEveryNodeAnswersPollsButOnlyTheLeaderSyncs(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.until(func() bool {
		var polls, syncs int
		for _, m := range n.members {
			if reply, err := n.worker.Node(m.Address).Poll(n.ctx, &pb.PollRequest{DrawsFrom: 1}); err == nil && len(reply.Draws) > 0 && len(reply.Gateways) == 1 {
				polls++
			}
			if code(n.gateway.Node(m.Address).Sync(n.ctx, &pb.SyncRequest{})) != connect.CodeUnavailable {
				syncs++
			}
		}
		return polls == 3 && syncs == 1
	})
	for _, m := range n.members[1:] {
		n.stops[m.Name]()
	}
	n.until(func() bool {
		return code(n.worker.Node(n.members[0].Address).Poll(n.ctx, &pb.PollRequest{})) == connect.CodeUnavailable
	})
}

func TestOneMessageSentTwiceIsTwoChangesUnlessItHasAnID(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, fund := range []*pb.FundAccountRequest{{Account: "acme", Reserve: 1}, {Account: "acme", Reserve: 10, RequestId: "x"}} {
		must(n.admin.FundAccount(n.ctx, fund))
		must(n.admin.FundAccount(n.ctx, fund))
	}
	require.EqualValues(t, 12, n.account().Reserve)
}

func TestAdminsWhoEnterOneInvoiceAtOncePayItOnce(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	admins := []party{n.party(proof.RoleAdmin), n.party(proof.RoleAdmin), n.party(proof.RoleAdmin)}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		must(n.admin.CreateAccount(n.ctx, &pb.CreateAccountRequest{Name: name, Owner: bytesOf(n.operator.Key())}))
		var entering errgroup.Group
		for _, admin := range admins {
			entering.Go(func() error {
				_, err := admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: name, Deposit: 100, RequestId: "invoice-1"})
				return err
			})
		}
		require.NoError(t, entering.Wait())
		require.EqualValues(t, 100, must(n.admin.GetAccount(n.ctx, &pb.GetAccountRequest{Account: name})).Deposit)
	}
}

func TestARegisteredWinOutlivesEveryNode(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	incarnation := bytesOf(n.incarnation.Key())
	order := &pb.BuyBooksRequest_Order{Id: make([]byte, 16), Account: "acme", Least: 900, Most: 900}
	n.until(func() bool {
		order.Draw = n.round() + 20
		return must(n.gateway.BuyBooks(n.ctx, &pb.BuyBooksRequest{Run: incarnation, Orders: []*pb.BuyBooksRequest_Order{order}})).Sales[0].Refusal == ""
	})
	for offset := uint64(0); offset < 900; offset += 100 {
		must(n.gateway.Lodge(n.ctx, &pb.LodgeRequest{Run: incarnation, Stubs: []*pb.Stub{{Book: order.Id, Offset: offset, Size: 100, Worker: bytesOf(n.worker.Key())}}}))
	}
	for _, m := range n.members {
		n.stops[m.Name]()
	}
	n.start(n.members...)
	n.until(func() bool { return n.round() >= order.Draw })
	require.EqualValues(t, 900, n.account().Paid)
}

func TestReplacingANode(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	fresh := n.newMember("fresh")
	add := &pb.Member{Name: fresh.Name, Address: fresh.Address}
	require.Equal(t, connect.CodeFailedPrecondition, code(n.admin.AddMember(n.ctx, add)), "it is not running yet")
	ready := n.launch(fresh)
	n.until(func() bool { return code(n.admin.Node(fresh.Address).GetNode(n.ctx, &pb.GetNodeRequest{})) == 0 })
	require.Len(t, must(n.admin.AddMember(n.ctx, add)).Members, 4)
	n.await(ready)

	old := n.members[0].Name
	n.stops[old]()
	must(n.admin.RemoveMember(n.ctx, &pb.RemoveMemberRequest{Name: old}))
	members := must(n.admin.ListMembers(n.ctx, &pb.ListMembersRequest{})).Members
	require.Len(t, members, 3)
	require.False(t, slices.ContainsFunc(members, func(m *pb.Member) bool { return m.Name == old }))
	n.stops[n.members[1].Name]()
	require.EqualValues(t, 5, must(n.redeem(n.worker, n.winner(5))).Amount)
}

func TestANetworkCarriesOnFromABackup(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.redeem(n.worker, n.winner(700)))
	backup := must(n.admin.Backup(n.ctx, &pb.BackupRequest{})).Backup
	for _, m := range n.members {
		n.stops[m.Name]()
		require.NoError(t, os.RemoveAll(n.path(m.Name)))
		require.NoError(t, ledger.Restore(n.path(m.Name), m.Name, n.members, backup))
	}
	n.start(n.members...)
	require.EqualValues(t, 700, n.account().Paid)
}
