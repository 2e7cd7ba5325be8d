package ledger_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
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

func (n *network) notedPeers(m raft.Member) []string {
	text, _ := os.ReadFile(string(n.config(m).PeersFile(n.public.Key, m.Name)))
	return slices.DeleteFunc(strings.Fields(string(text)), func(line string) bool { return strings.HasPrefix(line, "version=") })
}

// rollBack stops every node, and gives the first its folder from when it was alone.
func (n *network) rollBack(keepsArchive bool) (first raft.Member) {
	first = n.members[0]
	n.until(func() bool { return len(n.notedPeers(first)) == 2 })
	n.stopAll()
	if keepsArchive { // It is on a second disk.
		require.NoError(n, os.RemoveAll(n.path("old/archive")))
		require.NoError(n, os.Rename(n.path(first.Name+"/archive"), n.path("old/archive")))
	}
	require.NoError(n, os.RemoveAll(n.path(first.Name)))
	require.NoError(n, os.Rename(n.path("old"), n.path(first.Name)))
	return first
}

func (n *network) ownerOfAcme() []byte {
	return must(n.admin.GetAccount(n.ctx, &pb.GetAccountRequest{Account: "acme"})).Owner
}

func TestANodeWithADiskAndANetworkFileFromWhenItWasAloneConfirmsNothing(t *testing.T) {
	t.Parallel()
	n, _ := grownFromOne(t)
	first := n.rollBack(true)
	ready := n.launch(first)
	ctx, cancel := context.WithTimeout(n.ctx, 3*time.Second) // A node that is alone serves after half a second.
	defer cancel()
	_, err := n.admin.CreateAccount(ctx, &pb.CreateAccountRequest{Name: "acme", Owner: bytesOf(n.incarnation.Key())})
	require.Error(t, err, "the old disk confirmed a change")

	n.start(n.members[1:]...)
	n.await(ready)
	require.Equal(t, bytesOf(n.admin.Key()), n.ownerOfAcme())
}

// With its archive as old, the node sees just what a ledger of one sees, which must serve.
func TestAWholeMachineFromWhenItWasAloneServesOnlyUntilItMeetsTheOthersAndUndoesNothingOfTheirs(t *testing.T) {
	t.Parallel()
	n, _ := grownFromOne(t)
	n.start(n.rollBack(false))
	must(n.admin.CreateAccount(n.ctx, &pb.CreateAccountRequest{Name: "acme", Owner: bytesOf(n.incarnation.Key())}))

	n.start(n.members[1:]...)
	n.until(func() bool { return bytes.Equal(n.ownerOfAcme(), bytesOf(n.admin.Key())) })
	require.Len(t, must(filepath.Glob(n.path(n.members[0].Name+"/log.outgrown-*"))), 1, "what it confirmed alone is kept aside")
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

func TestANodeThatIsStoppedJustAsItIsLeftAloneStartsAgain(t *testing.T) {
	t.Parallel()
	n, _ := grownFromOne(t)
	first := n.members[0]
	n.until(func() bool { return len(n.notedPeers(first)) == 2 })
	for _, m := range n.members[1:] {
		n.until(func() bool { return second(n.admin.RemoveMember(n.ctx, &pb.RemoveMemberRequest{Name: m.Name})) == nil })
	}
	n.stopAll()
	require.Empty(t, n.notedPeers(first), "it would wait for nodes that were removed")
	n.start(first)
}

func TestANodeThatIsKilledJustAsItIsLeftAloneStartsAgain(t *testing.T) {
	t.Parallel()
	n, _ := grownFromOne(t)
	first := n.members[0]
	file := string(n.config(first).PeersFile(n.public.Key, first.Name))
	var beforeRemovals []byte
	n.until(func() bool {
		beforeRemovals, _ = os.ReadFile(file)
		return bytes.Count(beforeRemovals, []byte(":")) == 2
	})
	for _, m := range n.members[1:] {
		n.until(func() bool { return second(n.admin.RemoveMember(n.ctx, &pb.RemoveMemberRequest{Name: m.Name})) == nil })
	}
	n.stopAll()
	require.NoError(t, os.WriteFile(file, beforeRemovals, 0o600)) // A killed node would not have written it.
	n.start(first)
}
