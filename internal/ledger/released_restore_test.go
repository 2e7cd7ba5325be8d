package ledger_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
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
	if got.WithdrawalsHeld {
		want.RestoredUnixMs, want.WithdrawalsHeld = got.RestoredUnixMs, true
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

// Those logs have no prizes, so the withdrawal of the win of 500 is short.
func TestReleasedChangeLogsAreRedone(t *testing.T) {
	t.Parallel()
	n := released(t, "21d8135")
	n.restoreReleased("early.backup")
	require.NoError(t, n.public.Save(n.path("network.json")))
	n.start(n.members...)
	for range 2 {
		said := n.run(0, "redo", n.path("first.jsonl"), n.path("aside/changes.jsonl"))
		require.Contains(t, said, "Problems: 2.")
		require.Contains(t, said, "Short by 500: operator op")
		require.Contains(t, said, `Refused (there is no channel "unused")`)
	}
	n.run(0, "release")
	must(n.gateway.Redeem(n.ctx, &pb.RedeemRequest{Ticket: must(os.ReadFile(n.path("unclaimed.ticket")))}))
	all := must(n.admin.Inspect(n.ctx, &pb.InspectRequest{Channels: true}))
	op, acme, late := all.Operators[0], all.Accounts[0], all.Accounts[1]
	require.Equal(t, []uint64{600_800, 0, 100}, []uint64{op.Withdrawn, op.Balance, op.Debt}, "the new win of 400 goes to the debt")
	require.Equal(t, []any{uint64(70), uint64(7), true, uint32(900)}, []any{acme.Withdrawn, late.Deposit, late.Suspended, late.Limits.MaxKbps})
	require.Equal(t, bytesOf(proof.Sum([]byte("third"))), all.Channels[0].StreamKeyHash)
	require.Equal(t, "stolen", all.Revoked[0].Name)
}
