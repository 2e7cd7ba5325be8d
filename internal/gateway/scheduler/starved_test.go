package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

func (f *fakeWorker) warn(workedMs uint32, percent uint8) {
	for _, task := range f.tasks {
		f.say(func(now time.Time) {
			f.world.Starved(now, f.Worker, work.Starved{ID: task.ID, WorkedMs: workedMs, Percent: percent})
		})
	}
}

func TestStarvedRunIsHedgedBeforeItIsOverdue(t *testing.T) {
	w := warm(t, 20)
	o := w.submit(0, 0)
	holder := w.holderOfTop()
	task := holder.tasks[0]
	for _, held := range holder.tasks { // They share one starved process.
		held.ready = held.sent.Add(2 * time.Second)
	}
	w.run(100 * time.Millisecond)
	holder.warn(20, 20)
	w.run(time.Second)
	requireComplete(t, []*outcome{o})
	require.Less(t, o.wait, 700*time.Millisecond)
	w.run(TickEvery)
	require.True(t, w.void[task.Pay])
	require.Zero(t, holder.warned, "the warning came true")
}

func TestStarvedRunThatIsNearlyDoneIsLeftAlone(t *testing.T) {
	w := warm(t, 20)
	w.submit(0, 0)
	w.run(300 * time.Millisecond)
	hedges := w.Counts.Runs[purposeHedge]
	w.holderOfTop().warn(300, 45)
	require.Equal(t, hedges, w.Counts.Runs[purposeHedge])
}

func TestStarvedWorkerGetsNoTopRendition(t *testing.T) {
	w := warm(t, 4)
	for range 50 {
		w.Starved(w.clock, w.fleet[0].Worker, work.Starved{})
		w.submit(0, 0)
		require.NotSame(t, w.fleet[0], w.holderOfTop())
		w.run(time.Second)
	}
}

func TestFalseWarningsCauseFewHedgesThatCostTheLiarNothing(t *testing.T) {
	w := warm(t, 10)
	liar, caused := w.fleet[0], uint64(0)
	for range 2000 {
		w.submit(0, 0)
		before := w.Counts.Runs[purposeHedge]
		liar.warn(0, 1)
		caused += w.Counts.Runs[purposeHedge] - before
		w.run(600 * time.Millisecond)
	}
	require.NotZero(t, caused)
	unpaid := 0
	for _, task := range liar.history {
		if w.void[task.Pay] {
			unpaid++
		}
	}
	require.LessOrEqual(t, int(caused)-unpaid, maxWarnings+len(liar.history)/warningCost)
}
