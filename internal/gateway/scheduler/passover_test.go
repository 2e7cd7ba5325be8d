package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/disputes"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// An unheardTracker counts the disputes of each worker and rival. None is ever ruled on.
type unheardTracker struct {
	countingTracker
	pairs map[[2]proof.Key]int
}

func (d *unheardTracker) Accuse(out *Output, rival proof.Key, _ []proof.Profile) {
	d.pairs[[2]proof.Key{out.Receipt.Worker, rival}]++
}

// loseReferee returns a dispute tracker whose disputes the scheduler is told of.
func (w *world) loseReferee() *unheardTracker {
	w.Disconnect(w.referees[0])
	d, told := &unheardTracker{pairs: map[[2]proof.Key]int{}}, 0
	w.everyTick = func() {
		if told == len(d.pairs) {
			return
		}
		told = len(d.pairs)
		accused, open := map[proof.Key]bool{}, []disputes.Claim(nil)
		for pair := range d.pairs {
			accused[pair[0]] = true
			open = append(open, disputes.Claim{Receipt: proof.Receipt{Worker: pair[0]}, Rival: pair[1]})
		}
		w.Suspect(accused)
		w.PassOver(disputes.LikelyCheats(open))
	}
	return d
}

func (w *world) offerWithTracker(d DisputeTracker, length time.Duration) []*outcome {
	return w.offer(24, length, func(channel int, _ ...func(*outcome)) *outcome {
		return w.stream(channel, func(o *outcome) { o.DisputeTracker = d })
	})
}

func TestWithNoRefereeACheatGetsNoWorkTenSecondsAfterItsCheckWhileOthersHaveRoom(t *testing.T) {
	for name, goesOn := range map[string]bool{"it stops at that": false, "it goes on lying": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(12, 1)
			d, cheat := w.loseReferee(), w.fleet[0]
			cheat.answer = func(task *fakeTask) { task.wrong = goesOn || len(d.pairs) == 0 }
			for len(d.pairs) == 0 {
				w.offerWithTracker(d, segmentTime)
			}
			w.offerWithTracker(d, 10*time.Second-segmentTime)

			cheat.history = nil
			later := w.offerWithTracker(d, time.Minute)
			w.run(segmentTime + deadlines.Gap)
			require.Zero(t, len(cheat.history)) //nolint:testifylint // Empty would print every task.
			requireComplete(t, later...)
		})
	}
}

// A ring has made all twelve honest workers look like cheats. Many more are linked that no account can pay.
func TestPassingOverCostsNoSegmentAndHandsNoRingEveryCheck(t *testing.T) {
	w := warm(t, 14)
	honest, ring := w.fleet[:12], w.fleet[12:14]
	w.Disconnect(w.referees[0])
	for range 30 {
		w.join(Member{Operator: "dear", Rate: ticket.DefaultRateCap + 1}, false)
	}
	likely := map[proof.Key]int{}
	for _, f := range honest {
		likely[f.Key] = 1
	}
	w.PassOver(likely)
	all := w.offer(6, 2*time.Minute, func(channel int, _ ...func(*outcome)) *outcome {
		return w.stream(channel, func(o *outcome) { o.CheckPercent = 100 })
	})
	w.run(segmentTime + deadlines.Gap)
	requireComplete(t, all...)
	var held, heldTwice float64
	for _, o := range all {
		inRing := func(i int) bool {
			return o.history[i].worker == ring[0].Worker || o.history[i].worker == ring[1].Worker
		}
		if inRing(0) {
			if held++; inRing(1) {
				heldTwice++
			}
		}
	}
	require.Less(t, heldTwice/held, 1.0/3, "a plain draw gives 1 in 13, and the best of three 3 in 13")
}

func TestAnAccusedWorkerIsToldThatNoRefereeIsThere(t *testing.T) {
	w := newWorld(2, 0)
	w.Suspect(map[proof.Key]bool{w.fleet[0].Key: true})
	for i, f := range w.fleet {
		line := &heldLine{fakeWorker: f}
		f.link = line
		w.ping(f.Worker)
		require.Equal(t, i == 0, line.held[0].Head.(*work.Market).Unrefereed)
	}
}

func TestWithNoRefereeACheatGetsNoWorkThoughTheFleetIsFull(t *testing.T) {
	w := warm(t, 20)
	cheat := w.fleet[0]
	w.Disconnect(w.referees[0])
	w.PassOver(map[proof.Key]int{cheat.Key: 1, w.fleet[1].Key: 1})
	complete, _ := count(w.load(300, 3*segmentTime))
	require.Less(t, complete, 3*300, "the fleet was to be full")
	require.Zero(t, len(cheat.history)) //nolint:testifylint // Empty would print every task.

	// With one more they are over a tenth of the fleet, as a damaged source would soon make them.
	w.PassOver(map[proof.Key]int{cheat.Key: 1, w.fleet[1].Key: 1, w.fleet[2].Key: 1})
	w.load(300, 3*segmentTime)
	require.NotZero(t, len(cheat.history)) //nolint:testifylint // As above.
}
