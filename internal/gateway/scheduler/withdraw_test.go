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
	w := warm(t, 1)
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

func TestASegmentIsHandedBackIfNoRefereeIsHeardEither(t *testing.T) {
	w := warm(t, 3)
	o := w.whole(0)
	for _, f := range w.fleet {
		f.frozen = true
	}
	w.run(time.Second)
	require.True(t, w.Withdraw(o.Segment))
}
