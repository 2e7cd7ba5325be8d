package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func TestARecorderThatReachesOneNodeLearnsOfTheOthersAndIsFoundThroughAny(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	recorder := n.party(proof.RoleRecorder)
	follow := func() bool {
		reply, _ := recorder.RecordersAt(recorder.Nodes()[2]).Follow(n.ctx, &pb.FollowRequest{Recorder: &pb.Recorder{StoreId: "store"}})
		return len(reply.GetMembers()) == 3
	}
	n.until(follow)
	listed := must(n.party(proof.RoleGateway).Recorders().ListRecorders(n.ctx, &pb.ListRecordersRequest{}))
	require.Len(t, listed.Recorders, 1)
}
