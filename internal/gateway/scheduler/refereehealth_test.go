package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// withReferees returns a warm world in which no coin asks for a check.
func withReferees(t *testing.T, count int) (*world, []*fakeWorker) {
	t.Helper()
	w := newWorld(20, count)
	requireComplete(t, w.load(20, 10*time.Second)...)
	w.dice = highDice()
	w.run(refereeMemory)
	for _, f := range w.fleet {
		f.assigns = 0
	}
	return w, w.fleet[20:]
}

// spotChecked streams a segment every half second, and has a referee check each one's top rendition.
func (w *world) spotChecked(count int) (all []*outcome) {
	for i := range count {
		o := w.stream(i % 20)
		o.jobs[0].spot = true
		o.jobs[0].requireCheck()
		w.advance(o.Segment)
		w.run(500 * time.Millisecond)
		all = append(all, o)
	}
	w.run(segmentTime + settleAfter)
	return all
}

func assigns(referees []*fakeWorker) (total int) {
	for _, f := range referees {
		total += f.assigns
	}
	return total
}

func endsLate(by time.Duration) func(*fakeTask) { return func(task *fakeTask) { task.delay = by } }

func TestWhenAllRefereesAreLateFewJobsAreRepeated(t *testing.T) {
	w, referees := withReferees(t, 6)
	for _, f := range referees {
		f.answer = endsLate(2 * time.Second)
	}
	all := w.spotChecked(40)
	requireComplete(t, all...)
	require.Less(t, assigns(referees), len(all)*5/4)
}

func TestASickRefereeIsCoveredAndThenPassedOver(t *testing.T) {
	for sick := 1; sick < 4; sick++ {
		w, referees := withReferees(t, 4)
		w.dice = w.noise
		requireComplete(t, w.spotChecked(20)...)
		for _, f := range referees[:sick] {
			f.answer, f.assigns = endsLate(time.Minute), 0
		}
		requireComplete(t, w.spotChecked(20)...)
		require.LessOrEqual(t, assigns(referees[:sick]), 4*sick)
	}
}

func TestADoubtWaitsWhileRefereesAreLate(t *testing.T) {
	w, referees := withReferees(t, 1)
	referees[0].answer = endsLate(time.Second)
	w.unlisted = true
	o := w.spotChecked(1)[0]
	w.Unlisted(o.Segment)
	w.checker.doubt(o.jobs[3].accepted)
	w.run(refereeMemory / 4)
	require.Equal(t, 1, assigns(referees))
	w.run(refereeMemory)
	require.Zero(t, w.checker.disputes)
}

// Its cancel waits behind a source, as another referee's source would.
func TestALateRefereesCancelIsWaitedFor(t *testing.T) {
	w, referees := withReferees(t, 2)
	for _, f := range referees {
		f.answer = endsLate(time.Second)
	}
	w.spotChecked(2)
	w.unlisted = true
	o, before := w.whole(0), assigns(referees)
	require.True(t, w.start(referees[0].Worker, o.jobs[:1], purposeReferee))
	w.cancel(o.jobs[0].tasks[1])
	w.sends = w.sends[:len(w.sends)-1]
	w.run(answerGrace + 300*time.Millisecond)
	require.True(t, o.done)
	require.True(t, w.Awaits(o.Segment, w.clock))
	require.Equal(t, before+1, assigns(referees))
}
