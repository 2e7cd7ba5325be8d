package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loseWorkers has the gateway hear no worker from now on.
func (w *world) loseWorkers() {
	for _, f := range w.fleet {
		f.frozen = f.frozen || !f.Referee
	}
}

func TestASegmentThatAnUnheardWorkerMayHaveMadeIsLeftToAReferee(t *testing.T) {
	w := warm(t, 3)
	o := w.whole(0)
	w.loseWorkers()
	for !o.done {
		require.False(t, w.Withdraw(o.Segment), "another gateway would buy it again")
		w.run(50 * time.Millisecond)
	}
	requireComplete(t, o)
}

func TestASegmentThatNoWorkerCanHaveMadeIsHandedBackAtOnce(t *testing.T) {
	w := warm(t, 3)
	o := w.stream(0)
	w.loseWorkers()
	w.until(t, func() bool { return o.stage == ended })
	require.True(t, w.Withdraw(o.Segment))
}

func TestASegmentThatNoRefereeMakesIsHandedBackInTime(t *testing.T) {
	for name, c := range map[string]struct {
		referee func(*fakeWorker)
		by      time.Duration
	}{
		"it is unheard too": {func(f *fakeWorker) { f.frozen = true }, time.Second},
		"it has no room":    {func(f *fakeWorker) { f.heldByOthers = f.capacity }, 3 * time.Second},
	} {
		w := warm(t, 3)
		o := w.whole(0)
		w.loseWorkers()
		for _, f := range w.fleet {
			c.referee(f)
		}
		w.run(c.by)
		require.True(t, w.Withdraw(o.Segment), name)
	}
}
