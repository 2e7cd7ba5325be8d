package ledger_test

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/proof"
)

// Commit 21d8135 took early.backup, and logged first.jsonl after it: among other changes, the withdrawal of a win of 500.
// Then it restored that backup, redid them and released withdrawals, all of which is in the folder's log.
// Last came a new stream key, a conviction with evidence, and the deletion of a channel that had never broadcast,
// which is in the playlist group's snapshot. That build cannot open the folder.

func (n *network) restoreReleased(backup string) {
	require.NoError(n, os.Rename(n.path("ledger-0"), n.path("aside")))
	require.NoError(n, ledger.Restore(n.path("ledger-0"), "ledger-0", n.members, must(os.ReadFile(n.path(backup)))))
}

// requireInspection compares all but what the passing of rounds and a restore change.
func (n *network) requireInspection() *pb.InspectResponse {
	var want pb.InspectResponse
	require.NoError(n, proto.Unmarshal(must(os.ReadFile(n.path("inspection.pb"))), &want))
	got := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Books: true, Channels: true}))
	want.Round, want.RoundUnixMs, want.Gateways[0].Absent = got.Round, got.RoundUnixMs, got.Gateways[0].Absent
	want.Fund = &pb.Fund{Limits: got.Fund.Limits}
	n.allowStandby(&want, got)
	if got.WithdrawalsHeld {
		want.RestoredUnixMs, want.WithdrawalsHeld, want.Paused = got.RestoredUnixMs, true, true
	}
	require.Equal(n, prototext.Format(&want), prototext.Format(got))
	return got
}

func TestAReleasedFolderThatWasRestoredOpensWhole(t *testing.T) {
	t.Parallel()
	n := released(t, "21d8135")
	for range 2 { // The second start reads whatever the first one wrote.
		n.start(n.members...)
		e := must(n.admin.Evidence(n.ctx, n.public.Key, n.requireInspection().Convictions[0]))
		require.Equal(t, []string{"source", "wrong", "right"}, []string{string(e.Source), string(e.WorkerOutput), string(e.RefereeOutput)})
		n.stops["ledger-0"]()
	}
}

func TestAReleasedBackupWithAnUnusedChannelRestoresWhole(t *testing.T) {
	t.Parallel()
	n := released(t, "21d8135")
	n.restoreReleased("backup")
	n.start(n.members...)
	require.True(t, n.requireInspection().WithdrawalsHeld)
}

// importLogs restores a released backup and change logs, and starts the node. If it is asked to, it confirms the one end.
func (n *network) importLogs(files ...string) (out restore.Outcome) {
	args := []string{"--json", "--out", n.path("imported.backup")}
	for _, file := range files {
		args = append(args, n.path(file))
	}
	status, said := n.offline(args...)
	if status != 0 {
		var stopped restore.Stopped
		require.NoError(n, json.NewDecoder(strings.NewReader(said)).Decode(&stopped), said)
		require.NoFileExists(n, n.path("imported.backup"))
		status, said = n.offline(append(args, "--to", stopped.Ends[0].Hash)...)
	}
	require.Zero(n, status, said)
	require.NoError(n, json.Unmarshal([]byte(said), &out))
	require.NoError(n, os.RemoveAll(n.path("ledger-0")))
	require.NoError(n, ledger.Restore(n.path("ledger-0"), "ledger-0", n.members, must(os.ReadFile(n.path("imported.backup")))))
	n.start(n.members...)
	return out
}

// Commit 0855db6f ran a broadcast, and took early.backup while books and a withdrawal were open. It logged first.jsonl, restored that backup
// and redid the log, took redone.backup, and logged second.jsonl. Last, it released early.backup with no redo, gave the name
// of account "sport" to another customer, and logged third.jsonl. The files *.json are its inspections at the end of each.
func TestTheBackupsAndChangeLogsOfTheLastReleaseRestore(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		files []string
		want  string
		// The third history leaves the first two out.
		namesakes int
	}{
		"one history":               {[]string{"early.backup", "first.jsonl"}, "first.json", 0},
		"through a restore":         {[]string{"second.jsonl", "early.backup", "first.jsonl"}, "second.json", 0},
		"from a backup with a redo": {[]string{"redone.backup", "second.jsonl"}, "second.json", 0},
		"after a release too early": {[]string{"early.backup", "first.jsonl", "second.jsonl", "third.jsonl"}, "third.json", 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := released(t, "0855db6f-restores")
			out := n.importLogs(c.files...)
			require.Len(t, out.Namesakes, c.namesakes)
			require.Equal(t, c.namesakes == 0, out.Whole, out.Warnings)
			want := &pb.InspectResponse{}
			require.NoError(t, protojson.Unmarshal(must(os.ReadFile(n.path(c.want))), want))
			got := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Channels: true}))
			require.Equal(t, "thief", got.Revoked[0].Name, "a revocation holds, on whichever history it was made")
			if c.namesakes > 0 {
				// Its books were open when it stopped.
				require.Equal(t, want.Accounts[0].Withdrawn, got.Accounts[0].Withdrawn+got.Accounts[0].Unlocking)
				require.Equal(t, prototext.Format(want.Accounts[1]), prototext.Format(got.Accounts[1]), "the second customer has only its own money")
				return
			}
			essence := func(all *pb.InspectResponse) string {
				return prototext.Format(&pb.InspectResponse{Accounts: all.Accounts, Operators: all.Operators, Channels: all.Channels, Funded: all.Funded})
			}
			require.Equal(t, essence(want), essence(got))
		})
	}
}

// Those logs have no prizes, so the withdrawal of the win of 500 is short.
func TestReleasedChangeLogsAreRedone(t *testing.T) {
	t.Parallel()
	n := released(t, "21d8135")
	out := n.importLogs("early.backup", "first.jsonl", "ledger-0/changes.jsonl")
	require.Len(t, out.Warnings, 2)
	require.Contains(t, out.Warnings[0], `refused (there is no channel "unused")`)
	require.Contains(t, out.Warnings[1], "operator op is short by 500")
	require.False(t, out.Whole)
	n.release()
	must(n.gateway.Redeem(n.ctx, &pb.RedeemRequest{Ticket: must(os.ReadFile(n.path("unclaimed.ticket")))}))
	all := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Channels: true}))
	op, acme, late := all.Operators[0], all.Accounts[0], all.Accounts[1]
	require.Equal(t, []uint64{600_800, 0, 100}, []uint64{op.Withdrawn, op.Balance, op.Debt}, "the new win of 400 goes to the debt")
	require.Equal(t, []any{uint64(70), uint64(7), true, uint32(900)}, []any{acme.Withdrawn, late.Deposit, late.Suspended, late.Limits.MaxKbps})
	require.Equal(t, bytesOf(proof.Sum([]byte("third"))), all.Channels[0].StreamKeyHash)
	require.Equal(t, "stolen", all.Revoked[0].Name)
}

// The hole is the funding of "sport". After it come that account's withdrawal of 40, a revocation, and prizes.
func TestAReleasedChangeLogIsNotRedonePastAHole(t *testing.T) {
	t.Parallel()
	n := released(t, "0855db6f-restores")
	lines := slices.DeleteFunc(strings.SplitAfter(string(must(os.ReadFile(n.path("first.jsonl")))), "\n"), func(line string) bool {
		return strings.Contains(line, `"invoice-2"`)
	})
	require.NoError(t, os.WriteFile(n.path("holed.jsonl"), []byte(strings.Join(lines, "")), 0o600))
	out := n.importLogs("early.backup", "holed.jsonl")
	require.False(t, out.Whole)
	require.Equal(t, []uint64{2, 59}, []uint64{out.Replayed, out.LeftOut})
	require.Len(t, out.Warnings, 3, "the hole, and the two payouts after it")
	require.Len(t, out.EnterAgain, 2, "a channel and a stream key")

	got := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{}))
	news, sport := got.Accounts[0], got.Accounts[1]
	require.Equal(t, []uint64{0, 300}, []uint64{news.Paid, news.Unlocking}, "as it was just before the hole")
	require.Equal(t, []uint64{0, 0, 40}, []uint64{sport.Withdrawn, sport.Debt, sport.Frozen}, "its withdrawal waits for its funding")
	require.Equal(t, "thief", got.Revoked[0].Name)
}
