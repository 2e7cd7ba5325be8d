package ledger_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

// grownFromOne keeps the first node's folder from when it was alone as "old". The network file still names only that node.
func grownFromOne(t *testing.T) (_ *network, all []string) {
	n := layOut(t)
	first, all := n.members[0], n.public.Ledgers
	for _, m := range n.members {
		require.NoError(t, os.RemoveAll(n.path(m.Name)))
	}
	n.public.Ledgers = all[:1]
	require.NoError(t, n.public.Save(n.path("network.json")))
	require.NoError(t, ledger.Create(n.path(first.Name), first.Name, n.members[:1], n.public, money.DefaultRules()))
	n.start(first)
	n.stops[first.Name]()
	require.NoError(t, os.CopyFS(n.path("old"), os.DirFS(n.path(first.Name))))
	n.start(first)
	n.admin = n.party(proof.RoleAdmin)
	for _, m := range n.members[1:] {
		ready := n.launch(m)
		n.until(func() bool {
			_, err := n.admin.AddMember(n.ctx, &pb.Member{Name: m.Name, Address: m.Address})
			return err == nil
		})
		n.await(ready)
	}
	must(n.admin.CreateAccount(n.ctx, &pb.CreateAccountRequest{Name: "acme", Owner: bytesOf(n.admin.Key())}))
	return n, all
}

// Such a node sees just what a ledger of one sees, which must serve.
func TestANodeWithADiskAndANetworkFileFromWhenItWasAloneConfirmsNothing(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the old disk confirmed a change") {
		return
	}
	n, _ := grownFromOne(t)
	first := n.members[0]
	n.stopAll()
	require.NoError(t, os.RemoveAll(n.path(first.Name)))
	require.NoError(t, os.Rename(n.path("old"), n.path(first.Name)))
	n.start(first)
	_, err := n.admin.CreateAccount(n.ctx, &pb.CreateAccountRequest{Name: "acme", Owner: bytesOf(n.incarnation.Key())})
	require.Error(t, err, "the old disk confirmed a change")
}

func TestANodeWithADiskFromWhenItWasAloneCopiesTheOthers(t *testing.T) {
	t.Parallel()
	n, all := grownFromOne(t)
	first := n.members[0]
	n.public.Ledgers = all
	require.NoError(t, n.public.Save(n.path("network.json")))
	n.stops[first.Name]()
	require.NoError(t, os.RemoveAll(n.path(first.Name)))
	require.NoError(t, os.Rename(n.path("old"), n.path(first.Name)))
	n.start(first)
	n.until(func() bool { return n.leader() == first })
	_, err := n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1})
	require.NoError(t, err)
}
