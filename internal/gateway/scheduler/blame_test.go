package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestSourceThatFailsEverywhereCostsFewAttemptsAndNoBlame(t *testing.T) {
	for _, cause := range []work.Cause{work.BadSource, work.Failed} {
		w := warm(t, 20)
		for _, f := range w.fleet {
			f.answer = func(task *fakeTask) { task.decline = cause }
		}
		o := w.stream(0)
		w.run(time.Second)
		require.True(t, o.done)
		require.Empty(t, o.Outputs)
		tasks := 0
		for _, f := range w.fleet {
			tasks += len(f.history)
			require.Zero(t, f.failures)
		}
		require.LessOrEqual(t, tasks, 4*(maxEngineFailures+2))
	}
}

func TestSourceWhoseTopRenditionBreaksItsWholeAttemptBlamesNobody(t *testing.T) {
	w := warm(t, 20)
	for _, f := range w.fleet {
		f.answer = func(task *fakeTask) {
			if task.Profile.Height == 720 || len(f.running) > 0 && f.running[0].decline != 0 {
				task.decline = work.Failed
			}
		}
	}
	o := w.whole(0)
	w.run(deadlines.Gap)
	require.True(t, o.done)
	for _, f := range w.fleet {
		require.Zero(t, f.failures)
	}
}

func TestWorkerThatFailsAloneOrNeverHasRoomIsEjected(t *testing.T) {
	t.Parallel()
	for _, cause := range []work.Cause{work.Failed, work.Full, work.BadPay, work.Cancelled} {
		w := warm(t, 20)
		broken := w.fleet[0]
		broken.answer = func(task *fakeTask) { task.decline = cause }
		requireComplete(t, w.load(40, 2*time.Minute)...)
		require.Less(t, len(broken.history), len(w.fleet[1].history)/4, cause)
	}
}

func TestFullThatIsReadLateIsNoWorseThanAnother(t *testing.T) {
	w := warm(t, 20)
	o := w.whole(0, func(o *outcome) { o.Ladder = o.Ladder[:1] })
	holder, task := w.holder(o)
	task.decline, holder.unread = work.Full, true
	w.run(400 * time.Millisecond)
	holder.unread = false
	holder.step()
	require.InDelta(t, fullFailure, holder.failures, 1e-9)
	w.run(2 * time.Second)
	requireComplete(t, o)
}

func TestSourceThatIsTooSlowEverywhereBlamesNobody(t *testing.T) {
	w := warm(t, 20)
	for _, f := range w.fleet {
		f.slow = 100
	}
	o := w.whole(0)
	w.run(deadlines.Gap + TickEvery)
	require.True(t, o.done)
	w.everyWorker(func(f *fakeWorker) { require.Zero(t, f.failures) })
}

func TestOneSlowSegmentIsOneFailureThoughTheFleetHasOneOperator(t *testing.T) {
	w := newWorld(0, 1)
	for range 3 {
		w.join(Member{Operator: "only"}, false)
	}
	w.load(4, 20*time.Second)
	o := w.stream(0)
	holder, _ := w.holder(o)
	for _, task := range holder.running {
		task.withheld = true
	}
	w.run(segmentTime + settleAfter)
	requireComplete(t, o)
	require.InDelta(t, 1, holder.failures, 1e-9)
}

func TestOneBurstOfLateTasksEjectsAWorkerOnlyBriefly(t *testing.T) {
	w := warm(t, 4)
	w.everyWorker(func(f *fakeWorker) { f.slow = 100 })
	for channel := range 40 {
		w.whole(channel)
	}
	w.run(deadlines.Gap + TickEvery)
	w.everyWorker(func(f *fakeWorker) { f.slow = 1 })
	w.run(2 * time.Second)
	requireComplete(t, w.load(4, 4*time.Second)...)
}
