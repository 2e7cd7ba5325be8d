package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// checkedLoad is load for channels that check that share of their jobs.
func (w *world) checkedLoad(percent uint32, channels int, length time.Duration) []*outcome {
	all := w.offer(channels, length, func(channel int, _ ...func(*outcome)) *outcome {
		return w.stream(channel, func(o *outcome) { o.CheckPercent = percent })
	})
	w.run(segmentTime + deadlines.Gap + TickEvery)
	return all
}

func TestAChannelRaisesItsCheckRate(t *testing.T) {
	w := newWorld(50, 2)
	all := w.checkedLoad(40, 100, 30*time.Second)
	requireComplete(t, all...)
	require.InEpsilon(t, 0.4, float64(w.Counts.Tasks[purposeCheck])/float64(4*len(all)), 0.06)
}

// The cheat is never banned here, so it goes on trying.
func TestWithFullCheckingALoneCheatPublishesNothing(t *testing.T) {
	t.Parallel()
	for name, checker := range map[string]func(*fakeWorker, *fakeTask){
		"healthy":  func(*fakeWorker, *fakeTask) {},
		"late":     func(_ *fakeWorker, task *fakeTask) { task.slow = 50 },
		"withheld": func(_ *fakeWorker, task *fakeTask) { task.withheld = true },
		"declined": func(_ *fakeWorker, task *fakeTask) { task.decline = work.Full },
		"dead":     func(f *fakeWorker, _ *fakeTask) { f.frozen = true },
	} {
		t.Run(name, func(t *testing.T) {
			wrongAt := func(percent uint32) int {
				w := newWorld(6, 0)
				w.everyWorker(func(f *fakeWorker) { f.answer = func(task *fakeTask) { checker(f, task) } })
				for range 2 {
					w.join(Member{Operator: "cheat"}, false).answer = lie
				}
				_, wrong := count(w.checkedLoad(percent, 6, 20*time.Second))
				return wrong
			}
			require.NotZero(t, wrongAt(0), "at the usual rate some get through")
			require.Zero(t, wrongAt(100))
		})
	}
}

func TestASegmentThatStandsAloneEndsInTimeToBeListed(t *testing.T) {
	w := newWorld(0, 0)
	alone, other := w.whole(0, func(o *outcome) { o.StandsAlone = true }), w.whole(1)
	w.until(t, func() bool { return other.done })
	require.InDelta(t, settleAfter, alone.wait, float64(TickEvery))
	require.Greater(t, other.wait, alone.wait)
}
