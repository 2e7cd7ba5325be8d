package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/proof"
)

func TestAStampedOutputIsCheckedBeforeItIsListed(t *testing.T) {
	for _, refereeIsBusy := range []bool{false, true} {
		w := partsWorld(t, 3)
		referee := w.fleet[3]
		if refereeIsBusy {
			referee.heldByOthers = referee.capacity
		}
		o := w.stream(0)
		cheat, task := w.holder(o)
		task.stamped, task.wrong = true, true
		w.run(segmentTime + deadlines.Gap)
		requireComplete(t, o)
		require.True(t, cheat.Banned)
	}
}

func TestDamagedSourcesTakeOnlyARefereesSpareRoom(t *testing.T) {
	w := partsWorld(t, 12)
	referee := w.fleet[12]
	referee.capacity, referee.slow = 2000, 3
	for _, f := range w.fleet {
		f.answer = func(task *fakeTask) { task.stamped = true }
	}
	w.run(2 * time.Second)
	w.everyTick = func() { require.LessOrEqual(t, referee.held, referee.capacity/2) }
	var all []*outcome
	for channel := range 24 {
		all = append(all, w.whole(channel))
	}
	w.run(deadlines.Gap)
	requireComplete(t, all...)
	require.NotEmpty(t, referee.history)
}

// Two colluders: one stalls until the other has its job, and then answers its cancel with the same wrong bytes.
func TestACheckThatALateResultDrawsEndsBeforeTheListing(t *testing.T) {
	w := partsWorld(t, 3)
	w.unlisted = true
	w.everyWorker(func(f *fakeWorker) { f.answer, f.deaf = lie, true })
	o := w.stream(0, func(o *outcome) { o.Ladder = o.Ladder[:1] })
	first, stalled := w.holder(o)
	withhold(stalled)
	w.until(t, func() bool { return o.done })

	w.dice = rand.New(lowRolls{})
	first.deliver(stalled)
	o.done = false
	require.True(t, w.Review(o.Segment, Sampled))
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	w.until(t, func() bool { return first.Banned })
}

func TestTheSignerOfPartsThatAWholeContradictsIsAccused(t *testing.T) {
	w := partsWorld(t, 3)
	for i, f := range w.fleet {
		var r ruse
		if f.MakesParts = i == 0; f.MakesParts {
			r = ruse{wrongParts: 0b111100, withholds: true}
		}
		f.answer = func(task *fakeTask) { r.play(task, func(*Output, bool) {}) }
	}
	log := new(partLog)
	o := w.stream(0, log.follow, func(o *outcome) { o.Ladder = o.Ladder[:1] })
	cheat := o.jobs[0].tasks[0]
	w.run(segmentTime + deadlines.Gap)
	require.Len(t, log.released, 5)
	require.Same(t, cheat.parts[2], cheat.accusedPart)
	require.Equal(t, []proof.Hash{cheat.parts[2].Receipt.Output}, log.wrong)
	require.Equal(t, w.fleet[3].Key, o.Outputs[0].Receipt.Worker)
	require.Equal(t, countingTracker{accused: 2, cleared: 1}, log.countingTracker)
}
