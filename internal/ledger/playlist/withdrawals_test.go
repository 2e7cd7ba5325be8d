package playlist

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// The first segment of these tests has three parts. Each rendition's ResultID is its number here, and those of its parts follow that.
// All have the same hash, as copies would.
// The last part of "remade" is a gap.
var numberedWholes = []playview.Rendition{{Name: "high", ResultID: playview.ResultID{10}}, {Name: "low", ResultID: playview.ResultID{20}}, {Name: "remade", ResultID: playview.ResultID{30}}}

func numberedPart(index int, wholes []playview.Rendition) *pb.Part {
	part := playview.Part{Index: index, Last: index == 2, Seal: proof.Hash{byte(index)}}
	for _, r := range wholes {
		part.Renditions = append(part.Renditions, playview.PartRendition{Name: r.Name, ResultID: playview.ResultID{r.ResultID[0] + 1 + byte(index)}})
	}
	return part.Proto()
}

func showingTwoParts(t *testing.T) *leader {
	l := newLeader()
	l.apply(newStart("news", "nonce"), l.aboutHeader("lease", 1))
	for index := range 2 {
		cmd := l.aboutHeader("lease", 1)
		cmd.Op = &pb.Command_AddPart{AddPart: &pb.AddPart{
			Segment: SegmentOf(cmd), Part: numberedPart(index, numberedWholes), Input: &pb.PartInput{Engines: make([]string, 3)},
		}}
		require.Zero(t, l.apply(cmd).Results[0].Refusal)
	}
	return l
}

func (l *leader) listLastPart(t *testing.T) {
	cmd := decideOf(l.openOf("news", 1, 0, "source", 1, 0), playview.Listing{Renditions: numberedWholes}, 30_000)
	cmd.GetDecide().PartsSeen, cmd.GetDecide().Parts = 2, []*pb.Part{numberedPart(2, numberedWholes[:2])}
	require.Zero(t, l.apply(cmd).Results[0].Refusal)
}

func (l *leader) findWrong(t *testing.T, number byte) {
	id := playview.ResultID{number}
	require.Zero(t, l.apply(&pb.Command{Channel: "news", Op: &pb.Command_Withdraw{Withdraw: &pb.Withdraw{ResultIds: [][]byte{id[:]}}}}).Results[0].Refusal)
}

func numbersOf(withdrawals []playview.Withdrawal) []byte {
	return pbconv.Slice(withdrawals, func(w playview.Withdrawal) byte { return w.ResultID[0] })
}

func TestAWrongOutputSpoilsOnlyWhatWasMadeWithIt(t *testing.T) {
	for wrong, want := range map[byte][]byte{12: {12, 13, 10}, 20: {21, 22, 23, 20}, 31: {31, 32}, 30: {30}, 99: {99}} {
		l := showingTwoParts(t)
		l.listLastPart(t)
		l.findWrong(t, wrong)
		l.findWrong(t, wrong)
		require.ElementsMatch(t, want, numbersOf(l.machine.View("news").Withdrawals), "%d is found after the listing", wrong)

		l = showingTwoParts(t)
		l.findWrong(t, wrong)
		l.restart(t)
		l.listLastPart(t)
		require.ElementsMatch(t, want, numbersOf(l.machine.View("news").Withdrawals), "%d is found before the listing", wrong)
	}
	l := showingTwoParts(t)
	l.findWrong(t, 11)
	require.Equal(t, []byte{11, 12}, numbersOf(l.machine.View("news").Withdrawals), "with no listing")
}

func TestAWrongPartSpoilsItsWholeAfterThePartsAreForgotten(t *testing.T) {
	l := showingTwoParts(t)
	l.listLastPart(t)
	for position := range proof.Position(playview.PartsKeptFor + 1) {
		l.apply(decideOf(l.openOf("news", 1, position+1, fmt.Sprint("source", position), 1, 0), listingBy("gateway"), 30_000))
	}
	l.restart(t)
	require.Empty(t, l.machine.View("news").Parts)
	l.findWrong(t, 12)
	l.findWrong(t, 31)
	require.ElementsMatch(t, []byte{12, 10, 31}, numbersOf(l.machine.View("news").Withdrawals))
	require.False(t, l.machine.OwesWithdrawal("news", playview.Withdrawal{Position: 5, ResultID: playview.ResultID{12}}, 0), "that position has only other bytes")
}

func TestRecordersAreFedAWrongOutputHoweverLateItIsFound(t *testing.T) {
	l, wrong := showingTwoParts(t), playview.Withdrawal{ResultID: playview.ResultID{12}}
	l.listLastPart(t)
	l.wait((48 * time.Hour).Milliseconds())
	require.Empty(t, l.machine.AppendActive(nil))
	require.True(t, l.machine.OwesWithdrawal("news", wrong, 0))

	l.findWrong(t, 12)
	l.restart(t)
	l.wait((48 * time.Hour).Milliseconds())
	require.False(t, l.machine.OwesWithdrawal("news", wrong, 0))
	require.Equal(t, []string{"news"}, l.machine.AppendActive(nil))
	fed, err := playview.DecodeChange(l.machine.Feed("news", 1).Change)
	require.NoError(t, err)
	require.Equal(t, []playview.Withdrawal{wrong}, fed.Withdrawals)
	require.Empty(t, l.machine.View("news").Withdrawals)

	l.confirmWithdrawal(t, playview.WrongOutput{Withdrawal: wrong, Broadcast: 1})
	require.Empty(t, l.machine.AppendActive(nil))
	require.False(t, l.machine.Feed("news", 1).HasWithdrawals)
}

func TestAChannelWithoutPartsTakesAVerdictOnWhatItMayHaveListed(t *testing.T) {
	l, wrong := newLeader(), playview.Withdrawal{ResultID: playview.ResultID{10}}
	l.apply(newStart("news", "nonce"))
	l.apply(decideOf(l.openOf("news", 1, 0, "source", 1, 0), playview.Listing{Renditions: numberedWholes}, 30_000))
	require.True(t, l.machine.OwesWithdrawal("news", wrong, 0))
	require.False(t, l.machine.OwesWithdrawal("news", playview.Withdrawal{ResultID: playview.ResultID{99}}, 0))

	l.wait(time.Hour.Milliseconds())
	require.False(t, l.machine.channels["news"].takesWithdrawals(0, version6), "a released log replays as it did")
	require.True(t, l.machine.OwesWithdrawal("news", wrong, 0))
	l.findWrong(t, 10)
	require.True(t, l.machine.Feed("news", 1).HasWithdrawals)
}

func TestAWrongOutputWaitsForRecordersThatAreAwayForHours(t *testing.T) {
	l := showingTwoParts(t)
	l.listLastPart(t)
	l.findWrong(t, 12)
	l.wait((2 * time.Hour).Milliseconds())
	require.True(t, l.machine.Feed("news", 1).HasWithdrawals, "it is forgotten, though no recorder has heard of it")
}

func (l *leader) confirmWithdrawal(t *testing.T, done playview.WrongOutput) {
	require.Zero(t, l.apply(&pb.Command{Channel: "news", Op: &pb.Command_ConfirmWithdrawal{ConfirmWithdrawal: done.Proto()}}).Results[0].Refusal)
}

func (l *leader) withdrawFromBeforeARestore(t *testing.T, wrong playview.WrongOutput) {
	withdraw := &pb.Withdraw{Position: uint64(wrong.Position), ResultIds: [][]byte{wrong.ResultID[:]}, EarlierBroadcast: wrong.Broadcast}
	require.Zero(t, l.apply(&pb.Command{Channel: "news", Op: &pb.Command_Withdraw{Withdraw: withdraw}}).Results[0].Refusal)
}

func TestAWrongOutputIsFedThoughTheBackupLacksItsBroadcast(t *testing.T) {
	wrong := playview.WrongOutput{Withdrawal: playview.Withdrawal{Position: 500, ResultID: playview.ResultID{12}}, Broadcast: 7}
	for _, l := range []*leader{newLeader(), showingTwoParts(t)} {
		require.True(t, l.machine.OwesWithdrawal("news", wrong.Withdrawal, wrong.Broadcast))
		l.withdrawFromBeforeARestore(t, wrong)
		l.restart(t)
		require.False(t, l.machine.OwesWithdrawal("news", wrong.Withdrawal, wrong.Broadcast))
		require.Equal(t, []string{"news"}, l.machine.AppendActive(nil))
		var fed pb.Change
		require.NoError(t, proto.Unmarshal(l.machine.Feed("news", 0).Change, &fed))
		require.Equal(t, []playview.WrongOutput{wrong}, pbconv.Slice(fed.Withdrawals, playview.WrongOutputOf))

		l.confirmWithdrawal(t, playview.WrongOutput{Withdrawal: wrong.Withdrawal, Broadcast: 8})
		require.True(t, l.machine.Feed("news", 0).HasWithdrawals)
		l.confirmWithdrawal(t, wrong)
		require.False(t, l.machine.Feed("news", 0).HasWithdrawals)
	}
}

func TestWrongOutputsThatNoRecorderConfirmsAreBoundedAndGoWithTheirChannel(t *testing.T) {
	l := newLeader()
	for position := range proof.Position(maxWithdrawals + 1) {
		l.withdrawFromBeforeARestore(t, playview.WrongOutput{Withdrawal: playview.Withdrawal{Position: position, ResultID: playview.ResultID{12}}, Broadcast: 1})
	}
	require.Len(t, l.machine.channels["news"].wrongOutputs, maxWithdrawals)
	l.apply(&pb.Command{Channel: "news", Op: &pb.Command_Forget{Forget: &pb.Forget{Ends: 1}}})
	require.Empty(t, l.machine.AppendActive(nil))
}
