package playlist

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

var (
	acmesFirst  = playview.Creation{Account: "acme", ID: 1}
	acmesSecond = playview.Creation{Account: "acme", ID: 2}
	betas       = playview.Creation{Account: "beta", ID: 3}
)

func newStartAs(creation playview.Creation, nonce string, ends uint64) *pb.Command {
	cmd := newStart(moved, nonce)
	cmd.GetStart().Creation, cmd.GetStart().Announce, cmd.GetStart().Sender = creation.Proto(), uint32(AnnounceAll), &pb.Sender{Ends: ends}
	return cmd
}

// broadcastAs lists one segment of a new broadcast.
func (l *leader) broadcastAs(t *testing.T, creation playview.Creation, nonce string, ends uint64) playview.Broadcast {
	start := newStartAs(creation, nonce, ends)
	start.GetStart().LeastNumber = l.machine.RestoreEpoch()
	started := l.apply(start).Results[0]
	require.Zero(t, started.Refusal)
	b := started.Broadcast
	decide := decideOf(l.openOf(moved, b.Number, b.Next, nonce, 1, 400), listingBy("gateway-1"), l.machine.Now()+30_000)
	require.Zero(t, l.commit(&pb.Batch{Hour: 1, Commands: []*pb.Command{decide}}).Results[0].Refusal)
	return b
}

// outliveRestore has the group hear of one, and then of a catalog whose channel of the name has had no order.
func (l *leader) outliveRestore() {
	l.commit(&pb.Batch{Restored: &pb.Restored{Epoch: 1_000_000, Outlived: true}})
	l.apply(&pb.Command{Channel: moved, Op: &pb.Command_ResetControl{ResetControl: ChannelControl{}.Proto()}})
}

func (l *leader) requireUsage(t *testing.T, account string, ms uint64) {
	t.Helper()
	l.restart(t)
	_, usage := l.machine.Describe(moved)
	require.Equal(t, []any{account, ms}, []any{usage.Account, usage.Latest().Ms})
}

// noticesByCreation lists the broadcasts' notices, and then the gaps'.
func (l *leader) noticesByCreation(t *testing.T) map[playview.Creation][]outbox.Turn {
	l.restart(t)
	turns := map[playview.Creation][]outbox.Turn{}
	for _, n := range append(l.machine.outbox.BroadcastNotices(func(name string) bool { return name == moved })[moved], l.machine.WaitingNotices()...) {
		turns[n.Creation] = append(turns[n.Creation], n.Turn)
	}
	return turns
}

func TestALostChannelsUsageNoticesAndHistoryDoNotPassToTheAccountThatTakesItsName(t *testing.T) {
	l := newLeader()
	var history []uint64
	watch := func() {
		l.machine.Chronicle(func(r *v1.BroadcastRecord) {
			if r.Start != nil {
				history = append(history, r.Start.CreationId)
			}
		})
	}
	watch()
	l.broadcastAs(t, acmesFirst, "a", 0)
	l.broadcastAs(t, acmesFirst, "b", 0)
	l.outliveRestore()
	l.requireUsage(t, "acme", 4000)

	watch()
	l.broadcastAs(t, betas, "c", 0)
	l.requireUsage(t, "beta", 2000)
	require.Equal(t, []uint64{acmesFirst.ID, acmesFirst.ID, betas.ID}, history)
	require.Equal(t, map[playview.Creation][]outbox.Turn{
		acmesFirst: {outbox.Started, outbox.Replaced, outbox.Resumed, outbox.Lost}, betas: {outbox.Started},
	}, l.noticesByCreation(t))
}

func TestALostChannelsUsageStaysWithTheAccountThatCreatesItAgain(t *testing.T) {
	l := newLeader()
	l.broadcastAs(t, acmesFirst, "a", 0)
	l.outliveRestore()
	l.broadcastAs(t, acmesSecond, "b", 0)
	l.requireUsage(t, "acme", 4000)
}

func TestUsageKeepsItsAccountWhenItsChannelMoves(t *testing.T) {
	from, to := newLeader(), newLeader()
	from.broadcastAs(t, acmesFirst, "a", 0)
	to.apply(from.handOver(t, 1))
	to.requireUsage(t, "acme", 2000)
}

func TestARefusedStartTakesNoUsageAway(t *testing.T) {
	l := newLeader()
	l.broadcastAs(t, acmesFirst, "a", 0)
	l.apply(newControl(moved, ChannelControl{Ends: 1, Suspended: true}))
	require.Equal(t, playview.ErrSuspended, l.refusalOf(newStartAs(betas, "b", 1)))
	l.requireUsage(t, "acme", 2000)
}

func TestARestoreAddsNoAccountsUsageToAnothers(t *testing.T) {
	l := newLeader()
	l.machine.RaiseUsage(moved, "acme", Usage{Hour: 1, Ms: 6000})
	l.requireUsage(t, "acme", 6000)
	l.machine.RaiseUsage(moved, "beta", Usage{Hour: 1, Ms: 2000})
	l.requireUsage(t, "beta", 2000)
}

func TestADeletedChannelsLastNoticesAreItsOwnThoughItsNamesakeStartsBeforeTheGroupHearsOfTheDeletion(t *testing.T) {
	l := newLeader()
	b := l.broadcastAs(t, acmesFirst, "a", 0)
	require.Zero(t, l.refusalOf(l.openOf(moved, b.Number, b.Next+1, "undecided", 1, 400)))
	l.broadcastAs(t, acmesSecond, "b", 1)
	l.apply(newControl(moved, ChannelControl{Ends: 1, Fresh: true}))
	require.Equal(t, map[playview.Creation][]outbox.Turn{
		acmesFirst: {outbox.Started, outbox.Stopped, outbox.Gapped}, acmesSecond: {outbox.Started},
	}, l.noticesByCreation(t))
}
