package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// A countingTracker counts each kind of call.
type countingTracker struct{ accused, sent, doubted, cleared, rejected int }

func (d *countingTracker) Accuse(*Output, proof.Key, []proof.Profile) { d.accused++ }
func (d *countingTracker) Doubt(*Output, []proof.Profile)             { d.doubted++ }
func (d *countingTracker) SendEvidence(*Output)                       { d.sent++ }
func (*countingTracker) Failed(proof.Hash) bool                       { return false }

func (d *countingTracker) Rule(_ *Output, cleared bool) {
	if cleared {
		d.cleared++
	} else {
		d.rejected++
	}
}

func TestADoubtIsFiledOnlyIfNoRefereeIsThereToHearIt(t *testing.T) {
	for away, want := range map[time.Duration]countingTracker{0: {}, 5 * time.Second: {doubted: 1, cleared: 1}, 2 * disputeFor: {doubted: 1}} {
		w, tracker := alone(t), new(countingTracker)
		o := w.whole(0, func(o *outcome) { o.DisputeTracker = tracker })
		w.until(t, func() bool { return o.done })
		if away > 0 {
			w.Disconnect(w.fleet[1].Worker)
		}
		w.checker.doubt(o.jobs[3].accepted)
		w.run(away)
		w.join(Member{}, true)
		w.run(5 * time.Second)
		require.Equal(t, want, *tracker, away)
		require.Zero(t, w.checker.disputes)
	}
}

func TestALookBackIsFiledBeforeItIsHeard(t *testing.T) {
	w, tracker := partsWorld(t, 3), new(countingTracker)
	o, _ := w.finishParts(t)
	o.request.DisputeTracker = tracker
	w.checker.rerun(o.jobs[0].accepted)
	require.Equal(t, countingTracker{doubted: 1}, *tracker, "the gateway may die now")
	w.run(5 * time.Second)
	require.Equal(t, countingTracker{doubted: 1, cleared: 1}, *tracker)
}

// listedAfterFailingElsewhere has a segment fail its checks at another gateway, which tells nobody. Here all workers collude on it.
func (w *world) listedAfterFailingElsewhere(t *testing.T) (wrong int) {
	resent := func(o *outcome) { o.Resent, o.Header.Position = true, 0 }
	cutOff, tracker := partsWorld(t, 2), new(countingTracker)
	cutOff.Disconnect(cutOff.fleet[2].Worker)
	cutOff.fleet[0].answer = lie
	cutOff.whole(0, resent, func(o *outcome) { o.DisputeTracker = tracker })
	cutOff.until(t, func() bool { return tracker.accused > 0 })

	w.everyWorker(func(colluder *fakeWorker) { colluder.answer = lie })
	o := w.whole(0, resent)
	w.until(t, func() bool { return o.done })
	_, wrong = count([]*outcome{o})
	return wrong
}

func TestBytesThatFailedAtAGatewayWhichReachesNobodyAreNotListedAtAnother(t *testing.T) {
	require.Zero(t, partsWorld(t, 2).listedAfterFailingElsewhere(t), "the second gateway lists them")
}

func TestColludersShowNoPartOfASegmentThatMayHaveFailedAtAnotherGateway(t *testing.T) {
	w, log := partsWorld(t, 2), new(partLog)
	w.everyWorker(func(colluder *fakeWorker) {
		colluder.answer = func(task *fakeTask) { task.spoilPart, task.wrong = wrongPart(1), true }
	})
	o := w.stream(0, log.follow, resent)
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	log.requireRight(t, 6)
}

// With parts shown, the checker could have copied them, which calls for a referee too.
func TestColludersListNoSegmentInPartsWhoseEndWentToTwoGateways(t *testing.T) {
	for _, shown := range []int{0, 2} {
		w := partsWorld(t, 2)
		w.fleet[2].Cores = 3 // A referee with idle cores would take a late check itself.
		w.everyWorker(func(colluder *fakeWorker) { colluder.answer = lie })
		o, log := w.streamParts()
		w.until(t, func() bool { return len(log.released) == shown })
		w.CheckAll(o.Segment)
		w.advance(o.Segment)
		w.until(t, func() bool { return o.done })
		requireComplete(t, o)
	}
}
