package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// Every shown part of these tests has the hash samePart.
var samePart, otherPart = new(proof.Hash)[:], (&proof.Hash{1})[:]

func (l *leader) refuteWhole(t *testing.T, number byte, hashes ...[]byte) {
	whole := playview.Withdrawal{ResultID: playview.ResultID{number}}
	withdraw := &pb.Withdraw{ResultIds: [][]byte{whole.ResultID[:]}, RightPartHashes: hashes}
	require.Zero(t, l.apply(&pb.Command{Channel: "news", Op: &pb.Command_Withdraw{Withdraw: withdraw}}).Results[0].Refusal)
	require.False(t, l.machine.OwesRightParts("news", whole, hashes), "the referee would wait for ever")
}

// The gateway that has both outputs names the one part that differs, and other gateways the whole. They come in any order.
func TestAVerdictOnAWholeLeavesItsRightParts(t *testing.T) {
	for refereesTurn := range 3 {
		l := showingTwoParts(t)
		l.listLastPart(t)
		for turn, wrong := range []byte{23, 20, 20} {
			if turn == refereesTurn {
				require.True(t, l.machine.OwesRightParts("news", playview.Withdrawal{ResultID: playview.ResultID{20}}, [][]byte{samePart}))
				before := l.machine.View("news").Revision
				l.refuteWhole(t, 20, samePart, samePart, otherPart)
				require.Greater(t, l.machine.View("news").Revision, before)
				l.restart(t)
			}
			l.findWrong(t, wrong)
		}
		view := l.machine.View("news").Withdrawing([]playview.Withdrawal{{ResultID: playview.ResultID{20}}})
		require.ElementsMatch(t, []byte{23, 20}, numbersOf(view.Withdrawals), "its right first parts are withdrawn too")
	}
}

func TestNoPartIsSparedAfterAWrongOneOrOfAnotherWhole(t *testing.T) {
	l := showingTwoParts(t)
	l.listLastPart(t)
	l.findWrong(t, 10)
	l.refuteWhole(t, 20, samePart, otherPart, samePart)
	l.refuteWhole(t, 99, samePart, samePart)
	require.ElementsMatch(t, []byte{10, 11, 12, 13, 20, 22, 23, 99}, numbersOf(l.machine.View("news").Withdrawals))
}

func TestRightPartsAreIgnoredWhileAnOlderNodeMayApplyTheLog(t *testing.T) {
	l := showingTwoParts(t)
	l.listLastPart(t)
	l.machine.version = version6
	whole, hashes := playview.Withdrawal{ResultID: playview.ResultID{20}}, [][]byte{samePart}
	l.machine.channels["news"].withdraw(&pb.Withdraw{ResultIds: [][]byte{whole.ResultID[:]}, RightPartHashes: hashes}, version6, new(Outcome))
	require.ElementsMatch(t, []byte{20, 21, 22, 23}, numbersOf(l.machine.View("news").Withdrawals))
	require.False(t, l.machine.OwesRightParts("news", whole, hashes))
}
