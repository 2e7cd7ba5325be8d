package ledger_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/raft"
)

func TestNoChangeIsConfirmedThatMostArchivesLack(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	fund := func(id string) error {
		return second(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{RequestId: id, Account: "acme", Deposit: 1}))
	}
	failureOf := func(m raft.Member) string {
		return must(n.admin.Node(m.Address).GetNode(n.ctx, &pb.GetNodeRequest{})).Archive.Failure
	}
	unplug := func(m raft.Member) (plugIn func()) {
		folder := n.path(m.Name + "/archive")
		require.NoError(t, os.Rename(folder, folder+".unplugged"))
		n.until(func() bool { return failureOf(m) != "" })
		return func() { require.NoError(t, os.Rename(folder+".unplugged", folder)) }
	}
	n.until(func() bool { return n.leader() == n.members[0] })
	plugInThird := unplug(n.members[2])
	require.NoError(t, fund("with two archives"))
	plugInSecond := unplug(n.members[1])
	n.until(func() bool { // The leader's own archive has it.
		_, err := n.admin.Node(n.leader().Address).FundAccount(n.ctx, &pb.FundAccountRequest{RequestId: "with one", Account: "acme", Deposit: 1})
		require.Error(t, err)
		return strings.Contains(err.Error(), "too few ledger nodes")
	})
	plugInSecond()
	require.NoError(t, fund("with one"))

	// The leader's machine is lost at once, with its archive.
	require.NoError(t, os.CopyFS(n.path("survivor"), os.DirFS(n.path(n.members[1].Name+"/archive"))))
	plugInThird()
	n.until(func() bool { return failureOf(n.members[2]) == "" }) // A node that stops reports a failed archive.
	n.restore(n.replay("survivor"), ".lost")
	require.EqualValues(t, 1_000_002, n.account().Deposit)
}
