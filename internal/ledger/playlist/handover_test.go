package playlist

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

const moved = "channel-0"

func (l *leader) refusalOf(cmd *pb.Command) playview.Refusal { return l.apply(cmd).Results[0].Refusal }

func newRelease(epoch uint32) *pb.Command {
	return &pb.Command{Channel: moved, Op: &pb.Command_Release{Release: &pb.Release{Epoch: epoch}}}
}

// handOver waits until the channel can be released, and returns the command for its next group.
func (l *leader) handOver(t *testing.T, epoch uint32) *pb.Command {
	l.wait(300_000)
	require.Zero(t, l.refusalOf(newRelease(epoch)))
	l.restart(t)
	return &pb.Command{Channel: moved, Op: &pb.Command_Adopt{Adopt: &pb.Adopt{Epoch: epoch, Handover: l.machine.Handover(moved)}}}
}

// broadcast lists one segment of a new broadcast, with a price in the first hour.
func (l *leader) broadcast(t *testing.T, nonce string) playview.Broadcast {
	started := l.apply(newStart(moved, nonce)).Results[0]
	require.Zero(t, started.Refusal)
	b := started.Broadcast
	decide := decideOf(l.openOf(moved, b.Number, b.Next, nonce, 1, 400), listingBy("gateway-1"), l.machine.Now()+30_000)
	decide.GetDecide().Price = 7
	require.Zero(t, l.commit(&pb.Batch{Hour: 1, Commands: []*pb.Command{decide}}).Results[0].Refusal)
	return b
}

func TestAChannelGoesOnInItsNextGroupWithItsNumbersAndItsUsage(t *testing.T) {
	groups := []*leader{newLeader(), newLeader()}
	for move := range uint32(4) {
		from, to := groups[move%2], groups[1-move%2]
		require.Equal(t, playview.Broadcast{Number: uint64(move + 1), Next: proof.Position(move)}, from.broadcast(t, string(rune('a'+move))))
		require.EqualValues(t, move, from.machine.View(moved).Discontinuities+uint64(min(move, 1)))
		require.Zero(t, to.refusalOf(from.handOver(t, move+1)))
		to.restart(t)
		_, usage := to.machine.Describe(moved)
		require.Equal(t, []Usage{{Hour: 1, Ms: 2000 * uint64(move+1), Price: 7 * uint64(move+1)}}, usage.ByHour())
		require.True(t, to.machine.View(moved).Ended)
		require.Empty(t, from.machine.Summaries())
	}
}

func TestAChannelIsReleasedOnlyOnceNothingOfItIsListed(t *testing.T) {
	l := steady(1)
	require.NotZero(t, l.refusalOf(newRelease(1)))
	l.apply(newEnd(moved, 1, 30))
	require.NotZero(t, l.refusalOf(newRelease(1)), "viewers still fetch its last segments")
	l.handOver(t, 1)
}

func TestOnlyOneGroupTakesAMovingChannelsSegments(t *testing.T) {
	from, to := steady(1), newLeader()
	adopt := from.handOver(t, 1)
	resumed := func(l *leader) playview.Refusal { return l.refusalOf(l.openOf(moved, 1, 30, "later", 1, 400)) }
	require.Equal(t, playview.ErrMoved, resumed(from))
	require.Equal(t, playview.ErrMoved, from.refusalOf(newStart(moved, "later")))
	require.NotZero(t, resumed(to))
	to.apply(adopt)
	require.Zero(t, resumed(to), "a publisher that was only silent goes on")

	to.list(moved, 30_000)
	require.NotZero(t, to.refusalOf(adopt), "a late copy")
	require.EqualValues(t, 31, to.machine.channels[moved].next())
}

func TestAMoveThatIsCalledOffLeavesTheChannelWhereItWas(t *testing.T) {
	l := steady(1)
	l.handOver(t, 1)
	require.Zero(t, l.refusalOf(l.handOver(t, 2)))
	for epoch := range uint32(3) {
		require.NotZero(t, l.refusalOf(newRelease(epoch)), "a late copy")
	}
	require.Equal(t, playview.Broadcast{Number: 2, Next: 30}, l.broadcast(t, "again"))
}

func TestAnAdoptedChannelKeepsTheNewerOrderAndRefusesAReplay(t *testing.T) {
	from, to := newLeader(), newLeader()
	overheard := func(nonce string) *pb.Command {
		start := newStart(moved, nonce)
		start.GetStart().Session = 5
		return start
	}
	from.apply(overheard("first"), newControl(moved, ChannelControl{Recording: RecordingOrder{ChangedUnixMs: 1, On: true, First: true}}))
	from.list(moved, 30_000)
	to.apply(newControl(moved, ChannelControl{Ends: 1, Suspended: true}))
	to.apply(from.handOver(t, 1))
	require.Equal(t, playview.ErrSuspended, to.refusalOf(newStart(moved, "second")))
	to.apply(newControl(moved, ChannelControl{Ends: 1}))
	require.Equal(t, playview.ErrReplayed, to.refusalOf(overheard("copy")))
	recorded := Stretches(to.machine.channels[moved].control.recordingLog)
	require.Len(t, recorded, 1)
	require.EqualValues(t, 1, recorded[0].From)
}

func TestAWrongOutputThatNoRecorderHasConfirmedMovesWithItsChannel(t *testing.T) {
	from, to := steady(1), newLeader()
	wrong := playview.WrongOutput{Withdrawal: playview.Withdrawal{Position: 3, ResultID: playview.ResultID{7}}, Broadcast: 1}
	require.Zero(t, from.refusalOf(&pb.Command{Channel: moved, Op: &pb.Command_Withdraw{Withdraw: &pb.Withdraw{Position: 3, ResultIds: [][]byte{wrong.ResultID[:]}}}}))
	to.apply(from.handOver(t, 1))
	to.restart(t)
	require.True(t, to.machine.HasWrongOutput(moved, wrong))
	require.True(t, to.machine.OwesWithdrawal(moved, playview.Withdrawal{Position: 4, ResultID: playview.ResultID{8}}, 0), "a later verdict")
}

func TestAnAdoptionInANewGroupLeavesOtherChannelsTheirTime(t *testing.T) {
	for _, lost := range []*pb.Restored{nil, {Epoch: 1}} {
		from, to := steady(1), newLeader()
		to.apply(newStart("other", "nonce"))
		open, adopt := to.openOf("other", 1, 0, "source", 1, 400), from.handOver(t, 1)
		to.apply(open)
		adopt.GetAdopt().Lost = lost
		require.Zero(t, to.refusalOf(adopt))
		decided := to.apply(decideOf(open, listingBy("gateway-1"), to.machine.Now()+30_000)).Results[0]
		require.Zero(t, decided.Refusal)
		require.False(t, decided.Entry.Gap(), "from a lost cell: %v", lost != nil)
	}
}

func TestAnEndedUploaderThatKeepsSendingHoldsUpNoMove(t *testing.T) {
	l := steady(1)
	ch := l.machine.channels[moved]
	ch.uploadLog.records = []storedUpload{{UploadRecord{Serial: 1, Broadcast: 1}, l.machine.Now()}}
	for range uploadRecordLife / (10 * time.Second) {
		l.apply(l.from(&pb.Command{Channel: moved, Op: &pb.Command_UploadClaim{UploadClaim: &pb.UploadClaim{Gateway: "gateway-1"}}}, 1, 0))
		require.False(t, l.machine.MayRelease(moved, 1), "a late file could still come")
		l.wait(10_000)
	}
	require.NotEmpty(t, ch.uploadLog.records)
	require.Zero(t, l.refusalOf(newRelease(1)))
}
