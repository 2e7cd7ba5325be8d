package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/proof"
)

func (l *leader) collect(gateway uint64, answers ...outbox.Answer) Result {
	return l.apply(newCollect(gateway, answers)).Results[0]
}

// deliver takes every notice, and returns those of one queue.
func (l *leader) deliver(queue int) (all []outbox.Notice) {
	for notices := l.collect(1).Notices; len(notices) > 0; {
		var answers []outbox.Answer
		for _, n := range notices {
			if answers = append(answers, outbox.Answer{Number: n.Number, Taken: true}); n.Turn.Queue() == queue {
				all = append(all, n)
			}
		}
		notices = l.collect(1, answers...).Notices
	}
	return all
}

func TestNoticesOutliveTheGatewayThatCollectedThem(t *testing.T) {
	l := newLeader()
	l.startAnnounced("first")
	l.startAnnounced("second")
	require.Len(t, l.collect(1).Notices, 1)
	require.Len(t, l.collect(1).Notices, 1)
	l.wait(outbox.CollectorTerm.Milliseconds() - 1)
	require.Empty(t, l.collect(2).Notices)
	l.wait(1)
	require.Len(t, l.collect(2).Notices, 1)

	require.Empty(t, l.collect(2, outbox.Answer{}).Notices)
	l.wait(outbox.FirstPause.Milliseconds() / 2)
	require.Empty(t, l.collect(2).Notices, "one that has failed gives way to the others")
	require.Len(t, l.collect(3).Notices, 1)
	require.Empty(t, l.collect(3, outbox.Answer{Taken: true}).Notices)
	l.wait(outbox.CollectorTerm.Milliseconds())
	require.Empty(t, l.collect(1).Notices)
}

func TestEveryGapIsAnnouncedOnceWhoeverDecidedIt(t *testing.T) {
	l := newLeader()
	for _, channel := range []string{"news", "unannounced"} {
		start := newStart(channel, "nonce")
		if channel == "news" {
			start.GetStart().Announce = uint32(AnnounceAll)
		}
		command := func(op string, p proof.Position) *pb.Command {
			return as(op, l.openOf(channel, 1, p, fmt.Sprint(p), 1, 0))
		}
		listed := decideOf(command("open", 6), listingBy("gateway-1"), l.machine.Now()+30_000)
		// Its gateway gives 0 up, 1 breaks off, 2 is refused, 3 never comes, and the gateway dies with 4. The sender skips 5.
		l.apply(start, command("gap", 0), command("lease", 1), command("abort", 1), command("note", 2), command("open", 4))
		l.restart(t)
		l.elect(12_000, 1)
		l.wait(deadlines.Gap.Milliseconds())
		l.apply(listed, newSkip(channel, 1, 6))
	}
	var gaps []string
	for _, n := range l.deliver(outbox.GapQueue) {
		gaps = append(gaps, fmt.Sprint(n.Subject, n.Position))
	}
	require.Equal(t, []string{"news0", "news1", "news2", "news3", "news4", "news5"}, gaps)
}

func TestAFloodOfGapsDropsOnlyGapsAndCountsThem(t *testing.T) {
	l := newLeader()
	l.startAnnounced("first")
	l.startAnnounced("second")
	for p := range proof.Position(outbox.MaxNotices + 3) {
		gap := l.openOf("news", 2, p, "source", 1, 0)
		gap = as("gap", gap)
		l.machine.Apply(&pb.Batch{Epoch: l.epoch, Commands: []*pb.Command{gap}})
	}
	l.restart(t)
	r := l.collect(1)
	require.EqualValues(t, 3, r.Dropped)
	require.Equal(t, []any{outbox.Replaced, proof.Position(3)}, []any{r.Notices[0].Turn, r.Notices[1].Position})
	require.Zero(t, l.collect(2).Dropped)
}

func TestALongOutageOfManyChannelsDropsNoGapsEvent(t *testing.T) {
	const channels, lost = 200, 100
	l := newLeader()
	for i := range channels {
		name := fmt.Sprint("channel", i)
		start := newStart(name, "first")
		start.GetStart().Announce = uint32(announceEnds)
		l.apply(start)
		l.apply(l.openOf(name, 1, lost-1, "source", 1, 60_000))
	}
	var gaps uint64
	for _, waiting := range l.machine.WaitingNotices() {
		gaps += waiting.Events()
	}
	require.EqualValues(t, channels*lost, gaps)
}
