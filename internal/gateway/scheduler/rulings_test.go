package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

func resent(o *outcome) { o.Resent = true }

// caught submits a segment that is checked in full, and has its first worker spoil it.
func (w *world) caught() (*outcome, *fakeWorker) {
	o := w.whole(0, resent)
	cheat, _ := w.holder(o)
	for _, task := range cheat.running {
		task.wrong = true
	}
	return o, cheat
}

func TestADisputeReachesARefereeThatNeverHasRoomForIt(t *testing.T) {
	w := warm(t, 20)
	referee := w.fleet[20]
	referee.capacity, referee.heldByOthers = 700, 100
	w.run(time.Second)
	_, cheat := w.caught()
	w.run(2 * time.Second)
	require.True(t, cheat.Banned)
}

func TestADisputeIsTriedAgainHoweverOftenItsRefereeFails(t *testing.T) {
	for _, cause := range []work.Cause{work.Failed, work.Full} {
		w := warm(t, 20)
		mended, tries := w.clock.Add(7*time.Second), 0
		w.fleet[20].answer = func(task *fakeTask) {
			if len(task.Claims) > 0 && w.clock.Before(mended) {
				task.decline = cause
				tries++
			}
		}
		o, cheat := w.caught()
		w.run(20 * time.Second)
		require.True(t, cheat.Banned)
		require.Less(t, tries, 150, "it is not asked without pause")
		require.Zero(t, w.channelOf("channel0").checkUntil, "the source is not taken for damaged")
		if cause == work.Failed {
			requireComplete(t, o)
		}
	}
}

func TestARefereeWhoseEngineFailsCostsNoRendition(t *testing.T) {
	w := warm(t, 20)
	w.fleet[20].answer = func(task *fakeTask) { task.decline = work.Failed }
	requireComplete(t, w.load(40, time.Minute)...)
	require.NotEmpty(t, w.fleet[20].history)
}

func TestAnAccusedWorkersOtherRenditionsAreNotListedOnItsWord(t *testing.T) {
	w := alone(t)
	w.Disconnect(w.fleet[1].Worker)
	w.fleet[0].answer = lie
	o := w.whole(0)
	honest := w.join(Member{Operator: "honest"}, false)
	honest.slow = 1.4
	w.run(3 * TickEvery)
	o.jobs[0].requireCheck()
	w.advance(o.Segment)
	w.until(t, func() bool { return o.done })
	require.True(t, o.jobs[0].disputed)
	require.Empty(t, o.Outputs)
}

func TestASegmentThatIsDoneIsTakenBackWhenItsMakerIsAccused(t *testing.T) {
	w := alone(t)
	w.unlisted = true
	o := w.whole(0)
	w.until(t, func() bool { return o.done })
	w.checker.accuse(&task{attempt: o.jobs[0].accepted.attempt})
	o.done = false
	require.True(t, w.Review(o.Segment, Sampled))
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	require.False(t, w.Review(o.Segment, Sampled))
}

// An honest result is held up on its line, and its job goes to a cheat, outside the sample.
func TestNothingIsProposedThatACopyOnItsWayCouldDispute(t *testing.T) {
	for name, hold := range map[string]func(*fakeWorker){
		"silent": func(f *fakeWorker) { f.delay(false) },
		"alive": func(f *fakeWorker) {
			f.deaf = true
			for _, task := range f.running {
				task.withheld = true
			}
		},
	} {
		for _, refereed := range []bool{true, false} {
			w := alone(t)
			w.unlisted = true
			if !refereed {
				w.Disconnect(w.fleet[1].Worker)
			}
			o := w.whole(0)
			hold(w.fleet[0])
			w.join(Member{Operator: "cheat"}, false).answer = lie
			w.until(t, func() bool { return o.done })
			for ready := w.clock; ; w.run(TickEvery) {
				if !o.done || w.Awaits(o.Segment, ready) {
					continue
				}
				if o.done = false; !w.Review(o.Segment, Sampled) {
					break
				}
				w.act()
			}
			complete, wrong := count([]*outcome{o})
			require.Zero(t, wrong, name)
			require.Equal(t, refereed, complete == 1, name)
		}
	}
}

func TestAMereDoubtWaitsUntilItsOutputIsListed(t *testing.T) {
	w := alone(t)
	w.unlisted = true
	cheat := w.fleet[0]
	cheat.answer = lie
	o := w.whole(0)
	w.until(t, func() bool { return o.jobs[3].accepted != nil })
	w.checker.doubt(o.jobs[3].accepted)
	w.run(3 * time.Second)
	require.False(t, w.Review(o.Segment, Sampled))
	require.False(t, cheat.Banned, "its check would have failed while its listing was on the way")
	w.Listed(o.Segment)
	w.run(3 * time.Second)
	require.True(t, cheat.Banned)
}

func TestOverstatingWorkersDoNotAttractChecks(t *testing.T) {
	for name, idlers := range map[string]int{"a pair": 0, "with idle keys that move the median": 40} {
		w := newWorld(30, 1)
		var pair []*Worker
		for i := range 2 + idlers {
			f := w.join(Member{Operator: string(rune('a' + i)), Rate: 90}, false)
			if f.Cores, f.capacity = 1, maxCapacity; i < 2 {
				pair = append(pair, f.Worker)
			} else {
				f.heldByOthers = f.capacity
			}
		}
		w.everyWorker(func(f *fakeWorker) { f.slow = 3 })
		w.run(time.Second)
		all := w.offer(20, time.Minute, func(channel int, _ ...func(*outcome)) *outcome { return w.stream(channel, resent) })
		w.run(segmentTime + deadlines.Gap)
		requireComplete(t, all...)
		first, both := 0, 0
		for _, o := range all {
			if holds := func(i int) bool { return slices.Contains(pair, o.history[i].worker) }; holds(0) {
				if first++; holds(1) {
					both++
				}
			}
		}
		require.Positive(t, first, name)
		// By chance it is one in 31.
		require.Less(t, float64(both)/float64(first), map[int]float64{0: 0.07, 40: 0.2}[idlers], name)
	}
}

func TestTwoColludersAreNotProposedWhileAnHonestCopyIsOnItsWay(t *testing.T) {
	w := alone(t)
	w.unlisted = true
	w.Disconnect(w.fleet[1].Worker)
	o := w.whole(0)
	w.fleet[0].delay(false)
	w.join(Member{Operator: "one"}, false).answer = lie
	w.join(Member{Operator: "another"}, false).answer = lie
	w.until(t, func() bool { return o.done })
	_, wrong := count([]*outcome{o})
	require.True(t, wrong == 0 || w.Awaits(o.Segment, w.clock) || w.Review(o.Segment, Sampled), "the honest result may yet differ")
}

func TestAWorkerThatIsAccusedAtAnotherGatewayIsCheckedUntilTheRuling(t *testing.T) {
	w := alone(t)
	runsAgain := func() uint64 {
		before := w.Counts.Tasks[purposeReferee]
		requireComplete(t, w.load(1, segmentTime)...)
		return w.Counts.Tasks[purposeReferee] - before
	}
	require.Zero(t, runsAgain())
	w.Suspect(map[proof.Key]bool{w.fleet[0].Key: true})
	require.EqualValues(t, 4, runsAgain())
	w.Suspect(nil)
	require.Zero(t, runsAgain())
}

func TestAMereDoubtIsHeardThoughItsSegmentBecomesAGap(t *testing.T) {
	w := alone(t)
	w.unlisted = true
	cheat := w.fleet[0]
	cheat.answer = lie
	o := w.whole(0)
	w.until(t, func() bool { return o.jobs[3].accepted != nil })
	w.checker.doubt(o.jobs[3].accepted)
	w.run(deadlines.Gap)
	w.Unlisted(o.Segment)
	w.run(3 * time.Second)
	require.True(t, cheat.Banned)
}
