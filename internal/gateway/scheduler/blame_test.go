package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestSourceThatFailsEverywhereCostsFewAttemptsAndNoBlame(t *testing.T) {
	for _, cause := range []work.Cause{work.BadSource, work.Failed} {
		w := warm(t, 20)
		for _, f := range w.fleet {
			f.answer = func(task *fakeTask) { task.decline = cause }
		}
		o := w.submit(0, 0)
		w.run(2 * time.Second)
		require.True(t, o.done)
		require.Empty(t, o.outputs)
		attempts := 0
		for _, f := range w.fleet {
			attempts += len(f.history)
			require.Zero(t, f.strikes)
		}
		require.LessOrEqual(t, attempts, 4*(maxEngineFailures+2))
	}
}

func TestSourceWhoseTopRenditionBreaksItsWholeBundleBlamesNobody(t *testing.T) {
	w := warm(t, 20)
	for _, f := range w.fleet {
		f.answer = func(task *fakeTask) {
			if task.Profile.Height == 720 || len(f.tasks) > 0 && f.tasks[0].decline != 0 {
				task.decline, task.ready = work.Failed, task.sent.Add(50*time.Millisecond)
			}
		}
	}
	o := w.submit(0, largeSource)
	w.run(gapAfter)
	require.NotEmpty(t, o.outputs)
	for _, f := range w.fleet {
		require.Zero(t, f.strikes)
	}
}

func TestWorkerWhoseEngineFailsAloneIsSetAside(t *testing.T) {
	w := warm(t, 20)
	broken := w.fleet[0]
	broken.answer = func(task *fakeTask) { task.decline = work.Failed }
	requireComplete(t, w.load(40, time.Minute))
	require.Less(t, len(broken.history), len(w.fleet[1].history)/4)
}

func TestFullThatIsReadLateIsNoFailure(t *testing.T) {
	w := warm(t, 20)
	o := w.submit(0, 0)
	holder := w.holderOfTop()
	holder.tasks = holder.tasks[:1]
	holder.tasks[0].decline, holder.tasks[0].ready, holder.unread = work.Full, w.clock, true
	w.run(400 * time.Millisecond)
	holder.unread = false
	holder.step()
	require.Zero(t, holder.strikes)
	w.run(2 * time.Second)
	requireComplete(t, []*outcome{o})
}

func TestOneSlowSegmentIsOneFailure(t *testing.T) {
	w := warm(t, 1)
	w.fleet[0].slow = 100
	w.submit(0, largeSource)
	w.run(gapAfter + TickEvery)
	require.Equal(t, 1, w.fleet[0].strikes)
}
