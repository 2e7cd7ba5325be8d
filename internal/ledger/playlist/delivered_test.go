package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func TestARestoredGroupSaysOnlyWhatTheWebhookHasNotHeard(t *testing.T) {
	notice := func(broadcast uint64, turn outbox.Turn, times uint32) string {
		return fmt.Sprint(broadcast, turn, times)
	}
	for name, test := range map[string]struct {
		// By the backup, the first broadcast had got so far, and none of its notices had been taken.
		steps     int
		delivered outbox.DeliveredEvent
		want      []string
	}{
		"a channel that is new":           {0, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 0, OnAir: true, Convicted: false}, []string{notice(1, outbox.Lost, 0)}},
		"one that has come and gone":      {0, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 0, OnAir: false, Convicted: false}, nil},
		"one that has since been listed":  {1, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 0, OnAir: true, Convicted: false}, []string{notice(1, outbox.Lost, 0)}},
		"one that is still on air":        {2, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 0, OnAir: true, Convicted: false}, []string{notice(1, outbox.Lost, 0)}},
		"one that has ended":              {2, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 0, OnAir: false, Convicted: false}, nil},
		"one that was lost and came back": {2, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 1, OnAir: true, Convicted: false}, []string{notice(1, outbox.Lost, 1)}},
		"one that has a successor":        {2, outbox.DeliveredEvent{Channel: "news", Broadcast: 5, Times: 0, OnAir: true, Convicted: false}, []string{notice(5, outbox.Lost, 0)}},
		"an end that was never taken":     {3, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 0, OnAir: true, Convicted: false}, []string{notice(1, outbox.Finished, 0)}},
		"an end that was":                 {3, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 0, OnAir: false, Convicted: false}, nil},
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
				for _, n := range l.deliver(outbox.BroadcastQueue) {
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
	l.apply(outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 2, OnAir: false, Convicted: false}.Command())
	l.list("news", 30_000)
	notices := l.deliver(outbox.BroadcastQueue)
	require.Len(t, notices, 1)
	require.Equal(t, outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 3, OnAir: true, Convicted: false}, notices[0].Delivered())
}

func TestABroadcastThatSendsAllThroughARestoreStillEnds(t *testing.T) {
	for onAir, want := range map[bool][]outbox.DeliveredEvent{
		true:  {{Channel: "news", Broadcast: 1, Times: 1, OnAir: false, Convicted: false}},
		false: {{Channel: "news", Broadcast: 1, Times: 2, OnAir: true, Convicted: false}, {Channel: "news", Broadcast: 1, Times: 2, OnAir: false, Convicted: false}},
	} {
		l := newLeader()
		l.wait(playview.Silence.Milliseconds())
		l.startAnnounced("first")
		l.apply(outbox.DeliveredEvent{Channel: "news", Broadcast: 1, Times: 1, OnAir: onAir, Convicted: false}.Command())
		l.list("news", 30_000)
		l.apply(newEnd("news", 1, 0))
		var got []outbox.DeliveredEvent
		for _, n := range l.deliver(outbox.BroadcastQueue) {
			require.NotEqual(t, outbox.Lost, n.Turn)
			got = append(got, n.Delivered())
		}
		require.Equal(t, want, got)
	}
}

func TestARestoredGroupAnnouncesOnlyTheConvictionsThatTheWebhookHasNotHeard(t *testing.T) {
	convict := func(l *leader, worker string, overturned uint32) {
		l.apply(&pb.Command{Channel: worker, Op: &pb.Command_Report{Report: outbox.Report{Turn: outbox.Convicted, Times: overturned}.Proto()}})
	}
	lost, restored := newLeader(), newLeader()
	convict(lost, "waiting at the backup", 0)
	convict(lost, "since", 0)
	convict(restored, "waiting at the backup", 0)
	convict(restored, "never taken", 0)
	var answers []outbox.Answer
	for _, n := range lost.collect(1).Notices {
		answers = append(answers, outbox.Answer{Number: n.Number, Taken: true})
	}
	for _, delivered := range lost.apply(newCollect(0, answers)).Delivered {
		restored.apply(delivered.Command())
	}
	restored.restart(t)
	convict(restored, "since", 0)
	convict(restored, "since", 1)
	var got []string
	for _, n := range restored.deliver(outbox.ConvictionQueue) {
		got = append(got, fmt.Sprint(n.Subject, " ", n.Times))
	}
	require.Equal(t, []string{"never taken 0", "since 1"}, got)
}
