package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestARestoredGroupSaysOnlyWhatTheWebhookHasNotHeard(t *testing.T) {
	notice := func(broadcast uint64, turn Turn, times uint32) string { return fmt.Sprint(broadcast, turn, times) }
	for name, test := range map[string]struct {
		// By the backup, the first broadcast had got so far, and none of its notices had been taken.
		steps     int
		delivered DeliveredEvent
		want      []string
	}{
		"a channel that is new":           {0, DeliveredEvent{"news", 1, 0, true, false}, []string{notice(1, Lost, 0)}},
		"one that has come and gone":      {0, DeliveredEvent{"news", 1, 0, false, false}, nil},
		"one that has since been listed":  {1, DeliveredEvent{"news", 1, 0, true, false}, []string{notice(1, Lost, 0)}},
		"one that is still on air":        {2, DeliveredEvent{"news", 1, 0, true, false}, []string{notice(1, Lost, 0)}},
		"one that has ended":              {2, DeliveredEvent{"news", 1, 0, false, false}, nil},
		"one that was lost and came back": {2, DeliveredEvent{"news", 1, 1, true, false}, []string{notice(1, Lost, 1)}},
		"one that has a successor":        {2, DeliveredEvent{"news", 5, 0, true, false}, []string{notice(5, Lost, 0)}},
		"an end that was never taken":     {3, DeliveredEvent{"news", 1, 0, true, false}, []string{notice(1, Finished, 0)}},
		"an end that was":                 {3, DeliveredEvent{"news", 1, 0, false, false}, nil},
	} {
		for _, pauseMs := range []int64{0, 2 * playview.OffAir.Milliseconds()} {
			t.Run(fmt.Sprint(name, " after ", pauseMs), func(t *testing.T) {
				l, start := newLeader(), newStart("news", "nonce")
				start.GetStart().Announce = uint32(AnnounceAll)
				l.wait(playview.Silence.Milliseconds())
				for _, step := range []func(){
					func() { l.apply(start) },
					func() { l.list("news", 30_000) },
					func() { l.apply(newEnd("news", 1, 0)) },
				}[:test.steps] {
					step()
				}
				l.wait(pauseMs)
				l.apply(test.delivered.Command())
				l.restart(t)
				l.apply(test.delivered.Command())
				l.wait(2 * playview.Silence.Milliseconds())
				var got []string
				for _, n := range l.deliver(broadcastQueue) {
					got = append(got, notice(n.Broadcast, n.Turn, n.Times))
				}
				require.Equal(t, test.want, got)
			})
		}
	}
}

func TestABroadcastThatGoesOnAfterARestoreIsResumedUnderANewCount(t *testing.T) {
	l := newLeader()
	l.startAnnounced("first")
	l.wait(playview.OffAir.Milliseconds())
	l.apply(DeliveredEvent{"news", 1, 2, false, false}.Command())
	l.list("news", 30_000)
	notices := l.deliver(broadcastQueue)
	require.Len(t, notices, 1)
	require.Equal(t, DeliveredEvent{"news", 1, 3, true, false}, notices[0].delivered())
}

func TestABroadcastThatSendsAllThroughARestoreStillEnds(t *testing.T) {
	for onAir, want := range map[bool][]DeliveredEvent{
		true:  {{"news", 1, 1, false, false}},
		false: {{"news", 1, 2, true, false}, {"news", 1, 2, false, false}},
	} {
		l := newLeader()
		l.wait(playview.Silence.Milliseconds())
		l.startAnnounced("first")
		l.apply(DeliveredEvent{"news", 1, 1, onAir, false}.Command())
		l.list("news", 30_000)
		l.apply(newEnd("news", 1, 0))
		var got []DeliveredEvent
		for _, n := range l.deliver(broadcastQueue) {
			require.NotEqual(t, Lost, n.Turn)
			got = append(got, n.delivered())
		}
		require.Equal(t, want, got)
	}
}

func TestARestoredGroupAnnouncesOnlyTheConvictionsThatTheWebhookHasNotHeard(t *testing.T) {
	convict := func(l *leader, worker string, overturned uint32) {
		l.apply(&pb.Command{Channel: worker, Op: &pb.Command_Report{Report: Report{Turn: Convicted, Times: overturned}.Proto()}})
	}
	lost, restored := newLeader(), newLeader()
	convict(lost, "waiting at the backup", 0)
	convict(lost, "since", 0)
	convict(restored, "waiting at the backup", 0)
	convict(restored, "never taken", 0)
	var answers []Answer
	for _, n := range lost.collect(1).Notices {
		answers = append(answers, Answer{Number: n.Number, Taken: true})
	}
	for _, delivered := range lost.apply(newCollect(0, answers)).Delivered {
		restored.apply(delivered.Command())
	}
	restored.restart(t)
	convict(restored, "since", 0)
	convict(restored, "since", 1)
	var got []string
	for _, n := range restored.deliver(convictionQueue) {
		got = append(got, fmt.Sprint(n.Subject, " ", n.Times))
	}
	require.Equal(t, []string{"never taken 0", "since 1"}, got)
}
