package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// The simulation in internal/gateway/pipeline tests what viewers see of parts. These tests are for who may add one.

func (l *leader) aboutHeader(op string, gateway uint64) *pb.Command {
	return as(op, l.openOf("news", 1, 0, "header", gateway, 0))
}

func (l *leader) addPart(gateway uint64, index int, checked, stale bool) playview.Refusal {
	cmd := l.aboutHeader("lease", gateway)
	part := playview.Part{Index: index, Seal: proof.Sum(fmt.Append(nil, gateway, index)), Renditions: []playview.PartRendition{{Name: "240p"}}}
	cmd.Op = &pb.Command_AddPart{AddPart: &pb.AddPart{
		Segment: SegmentOf(cmd), Part: part.Proto(), Input: &pb.PartInput{Engines: []string{"engine"}}, Checked: checked, Stale: stale,
	}}
	return l.apply(cmd).Results[0].Refusal
}

func TestOnlyAPositionsHolderAddsItsNextPart(t *testing.T) {
	const checked, stale = true, true
	l := newLeader()
	l.apply(newStart("news", "nonce"))
	require.Equal(t, playview.ErrTooLate, l.addPart(1, 0, checked, !stale), "it has no lease")
	l.apply(l.aboutHeader("lease", 1))
	require.Equal(t, playview.ErrTakenOver, l.addPart(2, 0, checked, !stale))
	require.Equal(t, playview.ErrOtherParts, l.addPart(1, 1, checked, !stale))
	require.Equal(t, playview.ErrStale, l.addPart(1, 0, checked, stale))
	require.Empty(t, l.machine.View("news").Parts)
	require.Zero(t, l.addPart(1, 0, !checked, !stale))
	require.Zero(t, l.addPart(1, 0, !checked, stale), "a repeat")

	takeover := l.aboutHeader("lease", 2)
	takeover.Displaces = 1
	committed := l.apply(takeover).Results[0].Committed
	require.Len(t, committed.Parts, 1)
	require.Equal(t, "engine", committed.EngineOf("240p"))
	require.Equal(t, playview.ErrTakenOver, l.addPart(1, 1, checked, !stale))
	require.Equal(t, playview.ErrTakenOver, l.addPart(2, 1, !checked, !stale), "it may have failed a check at the first gateway")
	require.Equal(t, playview.ErrOtherParts, l.addPart(2, 0, checked, !stale))
	require.Zero(t, l.addPart(2, 1, checked, !stale))

	l.apply(l.aboutHeader("dispute", 1))
	require.Equal(t, playview.ErrDisputed, l.addPart(2, 2, checked, !stale))
	require.Len(t, l.machine.View("news").Parts, 2)
}

func TestAWithdrawalLastsAsLongAsItsEntry(t *testing.T) {
	l, wrong := newLeader(), playview.ResultID{1}
	withdraw := &pb.Command{Channel: "news", Op: &pb.Command_Withdraw{Withdraw: &pb.Withdraw{ResultIds: [][]byte{wrong[:]}}}}
	l.apply(newStart("news", "nonce"), decideOf(l.openOf("news", 1, 0, "source", 1, 0), listingBy("gateway"), 12_000))
	require.NotEmpty(t, l.apply(withdraw).Changed)
	require.Empty(t, l.apply(withdraw).Changed, "a repeat")
	for l.restart(t); l.machine.View("news").EntryAt(0) != nil; l.wait(1000) {
		require.True(t, l.machine.View("news").Withdrawn(0, wrong))
	}
	require.Empty(t, l.machine.View("news").Withdrawals)
	require.Empty(t, l.apply(withdraw).Changed, "a later one is only for recorders")
	require.Empty(t, l.machine.View("news").Withdrawals)
	withdraw.GetWithdraw().Position = 1
	require.Equal(t, playview.ErrTooLate, l.apply(withdraw).Results[0].Refusal)
}
