package ledger_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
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
