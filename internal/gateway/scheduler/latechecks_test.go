package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

func checkEveryJob(o *outcome) { o.Resent = true }

func TestALostCheckGoesToARefereeOnlyIfThatEndsItSooner(t *testing.T) {
	for name, c := range map[string]struct {
		lostAt    time.Duration
		change    func(referee *fakeWorker)
		byReferee bool
	}{
		"late":           {1800 * time.Millisecond, func(*fakeWorker) {}, true},
		"early":          {1000 * time.Millisecond, func(*fakeWorker) {}, false},
		"too few cores":  {1800 * time.Millisecond, func(f *fakeWorker) { f.Cores = 3 }, false},
		"slow cores":     {1800 * time.Millisecond, func(f *fakeWorker) { f.Cores = 60 }, false},
		"busy elsewhere": {1800 * time.Millisecond, func(f *fakeWorker) { f.heldByOthers = f.capacity / 2 }, false},
		"broken":         {1800 * time.Millisecond, func(f *fakeWorker) { f.answer = func(t *fakeTask) { t.decline = work.Failed } }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := warm(t, 8)
			w.dice = highDice()
			c.change(w.fleet[8])
			o := w.stream(0, checkEveryJob)
			w.run(c.lostAt)
			w.Disconnect(o.jobs[0].tasks[1].worker)
			w.until(t, func() bool { return o.done })
			requireComplete(t, o)
			for _, j := range o.jobs {
				require.Equal(t, c.byReferee, j.verdict != nil)
				require.True(t, j.confirms(j.tasks[0]))
			}
		})
	}
}

func TestALateCheckOfALargeSourceStaysWithWorkers(t *testing.T) {
	w := warm(t, 8)
	w.dice, w.misstates = highDice(), true
	o := w.stream(0, checkEveryJob)
	w.run(1800 * time.Millisecond)
	large := prefix(1800)
	large.Data = make([]byte, 1<<20)
	w.Feed(o.Segment, Input{Prefix: large})
	w.Disconnect(o.jobs[0].tasks[1].worker)
	for _, j := range o.jobs {
		require.Len(t, j.tasks, 2)
		require.False(t, j.tasks[1].worker.Referee)
	}
}

func TestChecksOfASegmentThatCameWholeStayWithWorkers(t *testing.T) {
	w := warm(t, 8)
	w.dice = highDice()
	o := w.whole(0, func(o *outcome) { o.CheckPercent = 100 })
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	require.Empty(t, w.fleet[8].history)
}
