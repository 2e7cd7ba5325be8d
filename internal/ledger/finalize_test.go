package ledger_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// An upgrade restarts every ledger node, so they know of a recorder that is down only from the others.
func TestAnUpgradeIsNotFinalWhileARecorderIsDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	recorder := n.party(proof.RoleRecorder)
	call := &pb.FollowRequest{Recorder: &pb.Recorder{StoreId: "store"}, Silent: []*pb.Recorder{{Name: "down", SilentMs: 60_000}}}
	for _, node := range recorder.Nodes() {
		n.until(func() bool {
			_, err := recorder.RecordersAt(node).Follow(n.ctx, call)
			return err == nil
		})
	}
	next := &pb.RaiseVersionRequest{Version: version.Newest + 1}
	_, err := n.admin.RaiseVersion(n.ctx, next)
	require.ErrorContains(t, err, `recorder "down" is not connected`)

	must(n.admin.Revoke(n.ctx, &pb.Holder{Role: "recorder", Name: "down"}))
	_, err = n.admin.RaiseVersion(n.ctx, next)
	require.ErrorContains(t, err, "knows only version")
	require.NotContains(t, err.Error(), `"down"`)
}

// meetReferee has it call every node, and then go down.
func (n *network) meetReferee() {
	for _, m := range n.members {
		_, _ = n.referee.Node(m.Address).GetNode(n.ctx, &pb.GetNodeRequest{}) // It need only connect.
		n.awaitNoteOfReferee(m.Name)
	}
	n.referee.Close()
}

func (n *network) awaitNoteOfReferee(node string) {
	n.until(func() bool { return second(os.Stat(n.path(node+"/nodes/referee/referee"))) == nil })
}

func TestANodeOnANewDiskLearnsOfARefereeThatIsDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.meetReferee()
	for _, m := range n.members {
		n.stopAll()
		require.NoError(t, os.RemoveAll(n.path(m.Name+"/nodes")))
		n.start(n.members...)
		n.awaitNoteOfReferee(m.Name)
	}
	require.ErrorContains(t, second(n.admin.RaiseVersion(n.ctx, &pb.RaiseVersionRequest{Version: version.Newest + 1})), `referee "referee" is not connected`)
}

// The folders of f416694f have no notes.
func TestAnUpgradeWaitsForARefereeThatOnlyTheLastReleaseHeard(t *testing.T) {
	t.Parallel()
	const symptom = "the referee is unknown"
	if knownbug.Fails(t, symptom) {
		return
	}
	n := newNetwork(t)
	n.meetReferee()
	n.stopAll()
	for _, m := range n.members {
		require.NoError(t, os.RemoveAll(n.path(m.Name+"/nodes")))
	}
	n.start(n.members...)
	require.ErrorContains(t, second(n.admin.RaiseVersion(n.ctx, &pb.RaiseVersionRequest{Version: version.Newest + 1})), "referee", symptom)
}

func TestAnUpgradeIsNotFinalWhileARefereeIsDown(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.meetReferee()
	n.stopAll()
	n.start(n.members...)
	next := &pb.RaiseVersionRequest{Version: version.Newest + 1}
	require.ErrorContains(t, second(n.admin.RaiseVersion(n.ctx, next)), `referee "referee" is not connected`)
	must(n.admin.Revoke(n.ctx, &pb.Holder{Role: "referee", Name: "referee"}))
	require.NotContains(t, second(n.admin.RaiseVersion(n.ctx, next)).Error(), "referee")
}
