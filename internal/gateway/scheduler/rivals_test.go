package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/proof"
)

// An unheardDocket counts the disputes of each worker and rival. None is ever ruled on.
type unheardDocket struct {
	countingDocket
	pairs map[[2]proof.Key]int
}

func (d *unheardDocket) Accuse(out *Output, rival proof.Key, _ []proof.Profile) {
	d.pairs[[2]proof.Key{out.Receipt.Worker, rival}]++
}

// loseReferee returns a docket whose disputes the scheduler is told of.
func (w *world) loseReferee() *unheardDocket {
	w.Disconnect(w.referees[0])
	d, told := &unheardDocket{pairs: map[[2]proof.Key]int{}}, 0
	w.everyTick = func() {
		if told == len(d.pairs) {
			return
		}
		told = len(d.pairs)
		accused, rivals := map[proof.Key]bool{}, map[proof.Key]int{}
		for pair := range d.pairs {
			accused[pair[0]] = true
			rivals[pair[0]]++
		}
		w.Suspect(accused)
		w.CountRivals(rivals)
	}
	return d
}

func (w *world) offerWithDocket(d Docket, channels int, length time.Duration) []*outcome {
	return w.offer(channels, length, func(channel int, _ ...func(*outcome)) *outcome {
		return w.stream(channel, func(o *outcome) { o.Docket = d })
	})
}

func TestWithNoRefereeACheatGetsNoWorkTenSecondsAfterItsCheckWhileOthersHaveRoom(t *testing.T) {
	for name, goesOn := range map[string]bool{"it stops at that": false, "it goes on lying": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(12, 1)
			d, cheat := w.loseReferee(), w.fleet[0]
			cheat.answer = func(task *fakeTask) { task.wrong = goesOn || len(d.pairs) == 0 }
			for len(d.pairs) == 0 {
				w.offerWithDocket(d, 24, segmentTime)
			}
			w.offerWithDocket(d, 24, 10*time.Second-segmentTime)

			cheat.history = nil
			later := w.offerWithDocket(d, 24, time.Minute)
			w.run(segmentTime + deadlines.Gap)
			require.Zero(t, len(cheat.history)) //nolint:testifylint // Empty would print every task.
			requireComplete(t, later...)
		})
	}
}

func TestRivalsCostNoSegmentAndPassOverNoMoreThanAThirdOfAFleet(t *testing.T) {
	w := warm(t, 6)
	w.Disconnect(w.referees[0])
	rivals := map[proof.Key]int{}
	for i, f := range w.fleet[:5] {
		rivals[f.Key] = 9 - i
	}
	w.CountRivals(rivals)
	requireComplete(t, w.load(12, 20*time.Second)...)
	for i, f := range w.fleet[:6] {
		require.Equal(t, i >= 2, len(f.history) > 0, "worker %d", i)
	}
	requireComplete(t, w.load(60, 10*time.Second)...)

	w.join(Member{}, true)
	w.fleet[0].history = nil
	w.load(12, 20*time.Second)
	require.NotZero(t, len(w.fleet[0].history), "a referee soon says who lied") //nolint:testifylint // As above.
}
