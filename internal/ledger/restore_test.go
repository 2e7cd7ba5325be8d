package ledger_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/prototext"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/cli"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/proof"
)

// restore moves the nodes' folders to their names with a suffix, and starts them from a backup.
func (n *network) restore(backup []byte, suffix string) {
	n.stopAll()
	for _, m := range n.members {
		require.NoError(n, os.Rename(n.path(m.Name), n.path(m.Name+suffix)))
		require.NoError(n, ledger.Restore(n.path(m.Name), m.Name, n.members, backup))
	}
	n.start(n.members...)
}

// replay runs `tombola ledger restore` on the folders that match a pattern, and returns its backup.
func (n *network) replay(pattern string) []byte {
	out := filepath.Join(n.TempDir(), "restored.backup")
	status, said := n.offline(slices.Concat(must(filepath.Glob(n.path(pattern))), []string{"--out", out})...)
	require.Zero(n, status, said)
	return must(os.ReadFile(out))
}

func (n *network) offline(args ...string) (status int, said string) {
	var out bytes.Buffer
	return cli.Main(n.ctx, slices.Concat([]string{"ledger", "restore", "--dir", n.dir}, args), &out, &out), out.String()
}

func (n *network) stopAll() {
	for _, m := range n.members {
		n.stops[m.Name]()
	}
}

// run is try for a command that must succeed.
func (n *network) run(args ...string) string {
	status, said := n.try(args...)
	require.Zero(n, status, said)
	return said
}

// try runs a command of `tombola ledger` as the admin.
func (n *network) try(args ...string) (status int, said string) {
	require.NoError(n, n.admin.Save(n.path("admin.key")))
	var out bytes.Buffer
	args = append(append([]string{"ledger"}, args...), "--network", n.path("network.json"), "--key", n.path("admin.key"))
	status = cli.Main(n.ctx, args, &out, &out)
	return status, out.String()
}

func (n *network) release() { n.run("release") }

func TestARestorePaysNothingTwiceAndForgetsNoRevocation(t *testing.T) {
	t.Parallel()
	n := layOutWith(t, func(rules *pb.Rules) { rules.BookRounds, rules.UnlockRounds = 9, 10 })
	n.start(n.members...)
	n.populate()
	ctx := n.ctx
	inspect := func() *pb.InspectResponse { return must(n.admin.Inspect(ctx, &pb.InspectRequest{Channels: true})) }
	// books is all that the changes below touch.
	books := func() string {
		all := inspect()
		return prototext.Format(&pb.InspectResponse{Accounts: all.Accounts, Operators: all.Operators, Channels: all.Channels, Revoked: all.Revoked, Funded: all.Funded})
	}
	withdraw := func(id string, amount uint64) (*pb.Account, error) {
		return n.owner.WithdrawFunds(ctx, &pb.WithdrawFundsRequest{RequestId: id, Account: "acme", Deposit: amount})
	}
	must(n.owner.CreateChannel(ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	must(withdraw("before", 1000))

	must(withdraw("after", 999_000))
	must(n.operator.WithdrawEarnings(ctx, &pb.WithdrawEarningsRequest{Operator: "op", Amount: 500}))
	must(n.admin.CreateAccount(ctx, &pb.CreateAccountRequest{Name: "late", Owner: bytesOf(n.owner.Key())}))
	must(n.admin.FundAccount(ctx, &pb.FundAccountRequest{Account: "late", Deposit: 7}))
	must(n.admin.UpdateAccount(ctx, &pb.UpdateAccountRequest{Account: "late", Suspended: new(true)}))
	must(n.owner.UpdateChannel(ctx, &pb.UpdateChannelRequest{Name: "news", StreamKeyHash: bytesOf(proof.Sum(nil))}))
	must(n.admin.Revoke(ctx, &pb.Holder{Role: "referee", Name: "referee"}))
	n.until(func() bool { return inspect().Operators[0].Withdrawn == 500 })
	want := books()
	// A node that starts applies its log again.
	n.stopAll()
	n.start(n.members...)
	must(withdraw("after", 999_000))
	n.stopAll()
	backup := n.replay("ledger-?")
	n.start(n.members...)

	lives := map[int64]bool{inspect().RestoredUnixMs: true}
	for _, suffix := range []string{".lost", ".lost-again"} {
		n.restore(backup, suffix)
		restored := inspect()
		require.True(t, restored.WithdrawalsHeld)
		require.NotContains(t, lives, restored.RestoredUnixMs)
		lives[restored.RestoredUnixMs] = true
		require.Equal(t, restored.RestoredUnixMs, must(n.gateway.Sync(ctx, &pb.SyncRequest{})).RestoredUnixMs)
		require.Equal(t, connect.CodeFailedPrecondition, code(withdraw("again", 999_000)))
		n.until(func() bool { return n.round() > restored.Round+10 })
		require.Equal(t, want, books())
		n.release()
		require.ErrorContains(t, second(withdraw("again", 999_000)), "has a deposit of 0")
		must(n.operator.WithdrawEarnings(ctx, &pb.WithdrawEarningsRequest{Operator: "op", Amount: 1}))
		n.until(func() bool { return inspect().Operators[0].Withdrawn == 501 })
	}
}

func second[T any](_ T, err error) error { return err }

// A node whose archive fails hands on the lead, and later mends its archive.
func TestANodeWhoseArchiveFailsGoesOnAndLosesNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	first := n.members[0]
	describe := func() *pb.GetNodeResponse {
		return must(n.admin.Node(first.Address).GetNode(n.ctx, &pb.GetNodeRequest{}))
	}
	require.True(t, describe().Archive.SharesDisk)
	n.stopAll()
	n.health.Clear()
	folder := n.path(first.Name + "/archive")
	n.launch(first)
	n.until(func() bool {
		_, started := n.health.Load(first.Name)
		return started
	})
	require.NoError(t, os.Rename(folder, folder+".unplugged"))
	n.start(n.members[1:]...)
	n.until(func() bool { return describe().Archive.Failure != "" })
	must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1}))
	n.until(func() bool { return describe().DiskHung && n.leader() != first }) // The other two archives confirm a change, maybe before this write counts as stalled.

	require.NoError(t, os.Rename(folder+".unplugged", folder))
	n.until(func() bool { return describe().Archive.Failure == "" && !describe().DiskHung && n.leader() == first })
	must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 10}))
	n.stopAll()
	n.restore(n.replay(first.Name), ".lost")
	require.EqualValues(t, 1_000_011, n.account().Deposit)
}

func TestAnOwnerCannotFillTheArchive(t *testing.T) {
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	set := func(by party, kbps uint32) error {
		return second(by.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", Settings: &pb.ChannelSettings{MaxKbps: &kbps}}))
	}

	// One caller alone may be too slow to use up the burst, on a busy machine.
	var callers errgroup.Group
	for i := range 60 {
		callers.Go(func() error {
			name := fmt.Sprint("channel-", i)
			_, err := n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: name, Account: "acme", StreamKeyHash: make([]byte, 32)})
			for kbps := uint32(2); err == nil; kbps++ {
				_, err = n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: name, Settings: &pb.ChannelSettings{MaxKbps: &kbps}})
			}
			return err
		})
	}
	require.ErrorContains(t, callers.Wait(), "may change settings 2 times a second")
	require.NoError(t, set(n.admin, 1), "staff are not held up")
}

// Open disputes lie beside the evidence, and are lost with it.
func TestARestoreKeepsTheEvidenceOfAHeldBond(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	c, evidence := n.convictOf(1, []byte("source"))
	require.NoError(t, n.referee.Deposit(n.ctx, evidence))
	n.stopAll()
	n.restore(n.replay("ledger-?"), ".lost")
	var got *pb.Evidence
	n.until(func() bool { // No node answers before the first draw.
		got, _ = n.admin.Evidence(n.ctx, n.public.Key, c)
		return got != nil
	})
	require.Equal(t, "source", string(got.GetSource()), "the evidence is lost")
}
