package recorder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachStretchThatRecordersMissIsRecordedOrHasItsGaps(t *testing.T) {
	for name, c := range map[string]struct {
		away time.Duration
		lost int
	}{"they are back in time": {}, "they are not": {time.Hour, 6}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w *world) {
				w.broadcast("a", 4*time.Second)
				time.Sleep(time.Second)
				w.nodes[0].shutDown()
				for _, on := range []bool{false, true, false, true, false} {
					w.broadcast("a", 4*time.Second)
					w.setRecording("a", on)
				}
				time.Sleep(c.away)
				w.nodes[0].start()
				time.Sleep(2 * time.Minute)
				lost, unseen := w.audit("a")
				require.Empty(t, unseen)
				require.Len(t, lost, c.lost)
				require.Len(t, w.recordings("a"), 3)
			})
		})
	}
}

func TestWhatIsListedAMomentOutsideAStretchIsNotRecorded(t *testing.T) {
	inWorld(t, 1, func(_ *testing.T, w *world) {
		w.setRecording("a", false)
		for _, on := range []bool{true, false} {
			w.broadcast("a", 4*time.Second)
			time.Sleep(10 * time.Millisecond)
			w.setRecording("a", on)
		}
		time.Sleep(10 * time.Millisecond)
		w.with(func() { w.list("a") })
		w.requireWhole("a")
	})
}

func TestASegmentKeepsTheRenditionsThatWereChosenWhenItWasListed(t *testing.T) {
	inWorld(t, 1, func(_ *testing.T, w *world) {
		w.nodes[0].shutDown()
		w.broadcast("a", 8*time.Second)
		w.recordOnly("a", "360p")
		w.nodes[0].start()
		w.requireWhole("a")
	})
}

func TestBeforeVersion7DatesSayWhatIsRecorded(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world) {
		w.with(func() { w.noRecordingLog = true })
		w.during(3*time.Minute, func() {
			time.Sleep(time.Second)
			for _, on := range []bool{false, true, false} {
				time.Sleep(40 * time.Second)
				w.setRecording("a", on)
			}
		})
		w.requireWhole("a")
		w.setRecording("a", true)
		require.Equal(t, 10, w.missBroadcasts(1, func() {}))
	})
}
