package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

func TestPausedRefereeCostsNoRendition(t *testing.T) {
	w := warm(t, 20)
	w.fleet[20].frozen = true
	requireComplete(t, w.load(40, 30*time.Second))
}

func TestMatchedOutputsAreListedWhenTheirRefereeLeaves(t *testing.T) {
	w := warm(t, 20)
	referee := w.fleet[20]
	referee.slow = 100
	o := w.submit(0, 0)
	j := &w.segments.Front().Value.(*Segment).jobs[3]
	j.requireCheck()
	w.advance(j)
	w.run(300 * time.Millisecond)
	require.NotNil(t, j.accepted)

	// As it would be had a referee been drawn too, and not yet answered.
	j.accepted, j.spot = nil, true
	w.advance(j)
	w.Disconnect(w.clock, referee.Worker)
	w.run(time.Second)
	requireComplete(t, []*outcome{o})
}

func offerRoomAndHaveNone(task *fakeTask) {
	task.decline, task.ready = work.Full, task.sent.Add(200*time.Millisecond)
}

func TestWorkerThatOffersRoomAndNeverHasAnyIsSetAside(t *testing.T) {
	w := newWorld(1, 20, 1).spread().warm(t)
	liar := w.fleet[0]
	liar.answer = offerRoomAndHaveNone
	requireComplete(t, w.load(40, 2*time.Minute))
	require.Less(t, len(liar.history), len(w.fleet[1].history)/4)
}

func TestWorkerThatDeclinesEveryBundleIsSetAsideOnceItsEmptyOffersAreSpent(t *testing.T) {
	w := warm(t, 20)
	liar := w.fleet[0]
	liar.answer = offerRoomAndHaveNone
	requireComplete(t, w.load(40, 2*time.Minute))
	require.Less(t, len(liar.history)-maxEmptyOffers*len(proof.DefaultLadder()), len(w.fleet[1].history)/4-maxEmptyOffers)
}

func TestMalformedOutputsSetAWorkerAsideWithoutAReferee(t *testing.T) {
	w := newWorld(1, 20, 0)
	w.fleet[0].answer = func(task *fakeTask) { task.malformed = true }
	all := w.load(40, time.Minute)
	complete, _ := count(all)
	require.Greater(t, complete, len(all)*97/100)
}

func TestSourceThatIsTooSlowEverywhereSetsNobodyAside(t *testing.T) {
	w := warm(t, 20)
	for _, f := range w.fleet {
		f.slow = 100
	}
	o := w.submit(0, largeSource)
	w.run(gapAfter + TickEvery)
	require.True(t, o.done)
	for _, f := range w.fleet {
		require.Zero(t, f.strikes)
	}
}

func TestAccountThatCanAffordNoWorkerHoldsUpNoOther(t *testing.T) {
	w := warm(t, 20)
	w.Submit(w.clock, &Segment{
		Source: &proof.Source{Channel: "thrifty", DurationMs: 2000}, Jobs: []proof.Job{{Profile: proof.DefaultLadder()[0]}},
		RateCap: 1, Ingested: w.clock, Done: func([]Output) {},
	})
	w.submit(0, 1500<<10)
	require.NotNil(t, w.holderOfTop(), "it starts at once")
	require.Len(t, w.holderOfTop().tasks, 4, "its source is sent once")
}
