package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func leapTo(p proof.Position) *pb.Command {
	return newLeap("news", 1, p)
}

// listAt lists a position, and gives up all before it.
func (l *leader) listAt(t *testing.T, p proof.Position) {
	t.Helper()
	cmd := l.openOf("news", 1, p, fmt.Sprint(p), 1, 0)
	SegmentOf(cmd).Discontinuity = p == 0
	cmd = decideOf(cmd, listingBy("gateway-1"), l.machine.Now()+30_000)
	require.Zero(t, l.apply(cmd, newSkip("news", 1, p)).Results[0].Refusal)
}

func onAirWithNotices(t *testing.T) *leader {
	l, start := newLeader(), newStart("news", "first")
	start.GetStart().Announce = uint32(AnnounceAll)
	l.apply(start)
	l.listAt(t, 0)
	return l
}

func TestEverySegmentOfALongOutageIsAGap(t *testing.T) {
	for _, heard := range []proof.Position{1, 40, playview.MaxAhead} { // The group has heard of the positions up to this one.
		for _, next := range []proof.Position{playview.MaxAhead + 1, playview.MaxAhead + 10, 1800} {
			l := onAirWithNotices(t)
			l.apply(l.openOf("news", 1, heard, "lost", 1, 0))
			before := l.machine.View("news")
			out := l.apply(leapTo(next), leapTo(next+1), leapTo(next))
			require.Equal(t, make([]Result, 3), out.Results)
			require.Contains(t, out.Changed, "news")
			l.restart(t)
			l.listAt(t, next)

			view, ok := l.machine.change("news", before.Next()).Merge(before)
			require.True(t, ok)
			require.Equal(t, next+1, view.Next())
			require.Equal(t, uint64(1), view.Broadcast)
			require.GreaterOrEqual(t, len(view.Entries), keptGaps+1)
			require.LessOrEqual(t, len(view.Entries), playview.MaxAhead+11)
			if heard == 1 {
				require.Equal(t, min(view.First, 1), proof.Position(view.Discontinuities), "the first entry had one")
			}

			gaps := l.deliver(outbox.GapQueue)
			require.Len(t, gaps, int(next-1))
			for i, n := range gaps {
				require.Equal(t, []any{proof.Position(i + 1), uint32(0)}, []any{n.Position, n.Times})
			}
		}
	}
}

func TestARepeatedAnswerSkipsNoGapOfALeap(t *testing.T) {
	l := onAirWithNotices(t)
	l.deliver(outbox.BroadcastQueue)
	l.apply(leapTo(1000))
	taken := outbox.Answer{Number: l.collect(1).Notices[0].Number, Taken: true}
	l.collect(1, taken)
	require.EqualValues(t, 2, l.collect(1, taken).Notices[0].Position)
}

func TestALiarsLeapsAreBounded(t *testing.T) {
	l := onAirWithNotices(t)
	require.Equal(t, playview.ErrTooFarAhead, l.apply(leapTo(MaxLeap + 2)).Results[0].Refusal)
	size := len(l.machine.Snapshot())
	const leaps = 1000
	for range leaps {
		require.Zero(t, l.apply(leapTo(l.machine.View("news").Next() + MaxLeap)).Results[0].Refusal)
	}
	require.Less(t, len(l.machine.Snapshot()), size+200)
	require.EqualValues(t, leaps*(MaxLeap-keptGaps)-MaxLeap, l.collect(1).Dropped)

	l.apply(newStart("news", "second"))
	require.Equal(t, playview.ErrFenced, l.apply(leapTo(l.machine.View("news").Next() + 1000)).Results[0].Refusal)
}

func TestLeapsHoldUpNoOtherChannelsGaps(t *testing.T) {
	l := newLeader()
	leap := func(channel string, p proof.Position) {
		start := newStart(channel, "first")
		start.GetStart().Announce = uint32(AnnounceAll)
		l.apply(start, newLeap(channel, 1, p))
	}
	for i := range 2 * outbox.MaxCollected {
		leap(fmt.Sprint("liar", i), MaxLeap)
	}
	const lost = 20
	leap("outage", keptGaps+lost)
	leap("news", 0)
	gap := l.openOf("news", 1, 0, "source", 1, 0)
	gap = as("gap", gap)
	l.apply(gap)

	told := map[string]int{}
	var answers []outbox.Answer
	for round := range 4 * lost {
		l.wait(1)
		notices := l.collect(1, answers...).Notices
		answers = nil
		for _, n := range notices {
			told[n.Subject]++
			answers = append(answers, outbox.Answer{Number: n.Number, Taken: true})
		}
		require.Equal(t, 1, told["news"], "round %d", round)
	}
	require.Equal(t, lost, told["outage"])
}

func TestAListingFromJustBeforeALongOutageIsCountedOnlyIfItCouldBeSeen(t *testing.T) {
	for name, test := range map[string]struct {
		shownBefore, kept bool
		next              proof.Position
		usage             []Usage
	}{
		"it stays in the playlist": {kept: true, next: playview.MaxAhead, usage: []Usage{{7, 2000, 500}}},
		"it leaves unseen":         {next: 2 * playview.MaxAhead},
		"it was seen, and leaves":  {shownBefore: true, next: 2 * playview.MaxAhead, usage: []Usage{{7, 2000, 500}}},
	} {
		l := onAirWithNotices(t)
		second := decideOf(l.openOf("news", 1, 2, "second", 1, 0), listingBy("gateway-1"), l.machine.Now()+30_000)
		second.GetDecide().Price = 500
		l.commit(&pb.Batch{Hour: 7, Commands: []*pb.Command{l.openOf("news", 1, 1, "first", 1, 0), second, second}})
		require.EqualValues(t, 1, l.machine.View("news").Next(), "it waits behind the first")
		if test.shownBefore {
			l.wait(deadlines.Gap.Milliseconds())
		}
		l.restart(t)
		l.elect(int64(test.next)*2000, 0)
		l.apply(leapTo(test.next))
		view := l.machine.View("news")
		require.Equal(t, test.kept, view.First <= 2 && view.Next() > 2, name)
		_, history := l.machine.Describe("news")
		require.Equal(t, test.usage, history.ByHour(), name)
	}
}
