package turns

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type fakeJob struct {
	Job
	paused atomic.Bool
}

func newJob() *fakeJob {
	j := &fakeJob{Job: Job{Cores: 2}}
	j.Pause = func(paused, _ bool) { j.paused.Store(paused) }
	return j
}

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func TestOnlyUrgentWorkPausesOthersAndOnlyWhenNoCoreWouldStayFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, early, middle, ending, rerun := New(5), newJob(), newJob(), newJob(), newJob()
		paused := func() [4]bool {
			return [4]bool{early.paused.Load(), middle.paused.Load(), ending.paused.Load(), rerun.paused.Load()}
		}
		q.Chunk(&early.Job, 1900)
		q.Chunk(&middle.Job, 1500)
		q.Chunk(&ending.Job, 500)
		require.Equal(t, [4]bool{}, paused())
		q.Whole(&ending.Job, 100)
		require.Equal(t, [4]bool{true}, paused())
		q.Whole(&rerun.Job, 2000)
		require.Equal(t, [4]bool{true, true}, paused())
		q.Idle(&ending.Job)
		require.Equal(t, [4]bool{true}, paused())
		q.Idle(&rerun.Job)
		require.Equal(t, [4]bool{}, paused())
	})
}

func TestAJobThatAGatewayWillSoonJudgeIsPausedOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, middle, late, rerun, ending := New(2), newJob(), newJob(), newJob(), newJob()
		q.Whole(&ending.Job, 100)
		q.Whole(&rerun.Job, 2000)
		q.Chunk(&middle.Job, 1200)
		q.Chunk(&late.Job, LeftMs(2000, 0, 0, true))
		require.True(t, middle.paused.Load())
		require.False(t, late.paused.Load() || rerun.paused.Load())
		pass(30 * time.Millisecond)
		require.False(t, middle.paused.Load())
	})
}

func TestAJobWaitsOnlySoLongInAllUntilItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, early, ending := New(2), newJob(), newJob()
		q.Chunk(&early.Job, 1900)
		q.Whole(&ending.Job, 100)
		pass(patience / 2)
		q.Idle(&ending.Job)
		pass(patience)
		q.Whole(&ending.Job, 100)
		require.True(t, early.paused.Load())
		pass(patience / 2)
		require.False(t, early.paused.Load())
		q.Chunk(&early.Job, 1600)
		require.False(t, early.paused.Load())

		q.Idle(&early.Job)
		q.Chunk(&early.Job, 1300)
		require.True(t, early.paused.Load())
	})
}

func TestASegmentInPartsIsNeverPausedAndEachPartsEndIsUrgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, inParts, plain, ending := New(2), newJob(), newJob(), newJob()
		q.Chunk(&plain.Job, LeftMs(2000, 100, 0, false))
		q.Chunk(&inParts.Job, LeftMs(2000, 100, 0, true))
		q.Whole(&ending.Job, 100)
		require.True(t, plain.paused.Load())
		require.False(t, inParts.paused.Load())
		q.Idle(&ending.Job)
		for _, c := range []struct {
			givenMs, finishedMs uint32
			urgent              bool
		}{{133, 66, false}, {266, 200, true}, {400, 266, true}, {400, 333, false}, {666, 600, true}} {
			q.Chunk(&inParts.Job, LeftMs(2000, c.givenMs, c.finishedMs, true))
			require.Equal(t, c.urgent, plain.paused.Load(), "%+v", c)
		}
	})
}

func TestOnlyMuchLighterJobsYieldToOneThatIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, yields := New(4), map[int]int{}
		jobs := map[int]*fakeJob{10: newJob(), 6: newJob(), 5: newJob()}
		feedAll := func() {
			for pixels, j := range jobs {
				j.PixelRate, j.Yield = pixels, func() { yields[pixels]++ }
				q.Chunk(&j.Job, 1000)
			}
		}
		feedAll()
		pass(2 * starvedAfter)
		q.Idle(&jobs[10].Job)
		feedAll()
		require.Empty(t, yields, "the heavy one has caught up")

		pass(2 * starvedAfter)
		feedAll()
		require.Equal(t, map[int]int{5: 1}, yields)
	})
}

func TestABurstOfRerunsRunsInOrderAndNoneWaitsForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, reruns, ending := New(6), []*fakeJob{newJob(), newJob(), newJob(), newJob(), newJob(), newJob()}, newJob()
		paused := func() (all []bool) {
			for _, j := range reruns {
				all = append(all, j.paused.Load())
			}
			return all
		}
		for _, j := range reruns {
			q.Whole(&j.Job, 2000)
			pass(time.Millisecond)
		}
		require.Equal(t, []bool{false, false, false, false, true, true}, paused())
		pass(rerunPatience * 3 / 4)
		q.Whole(&ending.Job, 100)
		require.False(t, ending.paused.Load(), "a segment that has kept up")
		q.Idle(&reruns[0].Job)
		require.Equal(t, []bool{false, false, false, false, false, true}, paused())
		pass(rerunPatience / 4)
		require.NotContains(t, paused(), true)
	})
}
