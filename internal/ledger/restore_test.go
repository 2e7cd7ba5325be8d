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
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
)

// restore moves the nodes' folders to their names with a suffix, and starts them from a backup.
func (n *network) restore(backup []byte, suffix string) {
	for _, m := range n.members {
		n.stops[m.Name]()
	}
	for _, m := range n.members {
		require.NoError(n, os.Rename(n.path(m.Name), n.path(m.Name+suffix)))
		require.NoError(n, ledger.Restore(n.path(m.Name), m.Name, n.members, backup))
	}
	n.start(n.members...)
}

// run runs a command of `tombola ledger` as the admin.
func (n *network) run(status int, args ...string) string {
	got, said := n.try(args...)
	require.Equal(n, status, got, said)
	return said
}

func (n *network) try(args ...string) (status int, said string) {
	require.NoError(n, n.admin.Save(n.path("admin.key")))
	var out bytes.Buffer
	args = append(append([]string{"ledger"}, args...), "--network", n.path("network.json"), "--key", n.path("admin.key"))
	status = cli.Main(n.ctx, "", args, &out, &out)
	return status, out.String()
}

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
	backup := must(n.admin.Backup(ctx, &pb.BackupRequest{})).Backup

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
	for _, m := range n.members {
		n.stops[m.Name]()
	}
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
		require.Equal(t, restored.Accounts[0].Unlocking, n.account().Unlocking, "what was waiting does not unlock")

		log := must(os.ReadFile(n.path("ledger-0.lost/changes.jsonl")))
		lines := bytes.SplitAfter(log, []byte("\n"))
		require.Len(t, lines, 18, "each change once: %s", log)
		require.NoError(t, os.WriteFile(n.path("torn"), append(lines[15][:20:20], append([]byte("\n"), lines[16]...)...), 0o600))
		require.Contains(t, n.run(1, "redo", n.path("torn")), "the files lack changes")
		require.Contains(t, n.run(0, "redo", n.path("torn"), "--skip-missing"), "Problems: 1.", "the gap")
		for range 2 {
			require.Contains(t, n.run(0, "redo", n.path("ledger-0.lost/changes.jsonl"), n.path("ledger-1.lost/changes.jsonl")), "Problems: 0.")
			require.Equal(t, want, books())
		}
		n.run(0, "release")
		require.ErrorContains(t, second(withdraw("again", 999_000)), "has a deposit of 0")
		must(n.operator.WithdrawEarnings(ctx, &pb.WithdrawEarningsRequest{Operator: "op", Amount: 1}))
		n.until(func() bool { return inspect().Operators[0].Withdrawn == 501 })
	}
}

// The guide's two commands may be run in a row, and nothing can be redone after the second.
func TestAReleaseWaitsForARedoThatHasRunToItsEnd(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	backup := must(n.admin.Backup(n.ctx, &pb.BackupRequest{})).Backup
	must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1}))
	refused := func(when string) {
		require.Contains(t, n.run(1, "release"), "--skip-redo", when)
		require.True(t, must(n.admin.Inspect(n.ctx, &pb.InspectRequest{})).WithdrawalsHeld, when)
	}
	redo := []string{"redo", n.path("ledger-0.lost/changes.jsonl"), n.path("ledger-1.lost/changes.jsonl"), n.path("ledger-2.lost/changes.jsonl")}
	n.restore(backup, ".lost")
	refused("before any redo")
	n.run(0, redo...)
	n.run(1, "redo", n.path("no-such-file"))
	refused("after one that failed")
	n.run(0, redo...)

	n.restore(must(n.admin.Backup(n.ctx, &pb.BackupRequest{})).Backup, ".lost-again")
	refused("after one that came before the backup")
	n.run(0, redo...)
	n.run(0, "release")
	n.run(0, "release")
	require.EqualValues(t, 1_000_001, n.account().Deposit)

	n.restore(backup, ".lost-with-its-logs")
	n.run(0, "release", "--skip-redo")
	require.False(t, must(n.admin.Inspect(n.ctx, &pb.InspectRequest{})).WithdrawalsHeld)
}

func TestStaffCanGoBackOnAReleaseThatCameTooSoon(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	backup := must(n.admin.Backup(n.ctx, &pb.BackupRequest{})).Backup
	must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1}))
	n.restore(backup, ".lost-0")
	n.run(0, "release", "--skip-redo")
	must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 10}))
	redo := func(flags ...string) string {
		return n.run(0, slices.Concat([]string{"redo"}, flags, must(filepath.Glob(n.path("*.lost-*/changes.jsonl"))))...)
	}
	n.restore(backup, ".lost-1")
	require.Contains(t, redo(), "--reopen")
	require.EqualValues(t, 1_000_010, n.account().Deposit)
	require.Contains(t, redo("--reopen"), "Changes redone: 1. Problems: 0.")
	n.run(0, "release")

	n.restore(backup, ".lost-2")
	require.NotContains(t, redo(), "--reopen")
	require.EqualValues(t, 1_000_011, n.account().Deposit, "the newest release counts")
}

func second[T any](_ T, err error) error { return err }

func TestARedoThatRevokesItsOwnKeyIsFinishedWithAnother(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	backup := must(n.admin.Backup(n.ctx, &pb.BackupRequest{})).Backup
	id := identity.Issue(n.secret.Signer, proof.RoleAdmin, "second")
	successor := party{id, client.New(n.public, id)}
	defer successor.Close()
	must(successor.Revoke(n.ctx, &pb.Holder{Role: "admin", Name: "admin"}))
	for range money.MaxRedone {
		must(successor.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1}))
	}
	n.restore(backup, ".lost")
	redo := []string{"redo", n.path("ledger-0.lost/changes.jsonl"), n.path("ledger-1.lost/changes.jsonl"), n.path("ledger-2.lost/changes.jsonl")}
	require.Contains(t, n.run(1, redo...), "is revoked; issue a key under a new name")
	n.admin = successor
	n.run(1, "release")
	require.Contains(t, n.run(0, redo...), "Problems: 0.")
	require.EqualValues(t, 1_000_000+money.MaxRedone, n.account().Deposit)
}

func TestANodeWhoseChangeLogIsFullStopsAndLosesNoLine(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	n := newNetwork(t)
	n.stops[n.members[0].Name]()
	must(n.admin.FundAccount(n.ctx, &pb.FundAccountRequest{Account: "acme", Deposit: 1}))
	full := n.config(n.members[0])
	full.ChangeLog = "/dev/full"
	require.ErrorContains(t, ledger.Run(n.ctx, full), "could not write the change log")

	n.start(n.members[0])
	lines := func(m raft.Member) int {
		return bytes.Count(must(os.ReadFile(n.path(m.Name+"/changes.jsonl"))), []byte("\n"))
	}
	n.until(func() bool { return lines(n.members[0]) == 6 && lines(n.members[1]) == 6 })
}

func TestAnOwnerCannotFillTheChangeLog(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	set := func(by party, kbps uint32) error {
		return second(by.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", Settings: &pb.ChannelSettings{MaxKbps: &kbps}}))
	}
	log := func() []byte { return must(os.ReadFile(n.path(n.leader().Name + "/changes.jsonl"))) }
	require.NoError(t, set(n.owner, 1))
	require.NoError(t, set(n.owner, 1))
	require.Equal(t, 1, bytes.Count(log(), []byte("settings.max_kbps")), "a request that changes nothing has no line")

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
