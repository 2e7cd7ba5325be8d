package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

// A countingDocket counts each kind of call.
type countingDocket struct{ accused, doubted, cleared, rejected int }

func (d *countingDocket) Accuse(*Output, proof.Key, []proof.Profile) { d.accused++ }
func (d *countingDocket) Doubt(*Output, []proof.Profile)             { d.doubted++ }
func (*countingDocket) Failed(proof.Hash) bool                       { return false }

func (d *countingDocket) Rule(_ *Output, cleared bool) {
	if cleared {
		d.cleared++
	} else {
		d.rejected++
	}
}

func TestADoubtIsFiledOnlyIfNoRefereeIsThereToHearIt(t *testing.T) {
	for away, want := range map[time.Duration]countingDocket{0: {}, 5 * time.Second: {doubted: 1, cleared: 1}, 2 * disputeFor: {doubted: 1}} {
		w, docket := alone(t), new(countingDocket)
		o := w.whole(0, func(o *outcome) { o.Docket = docket })
		w.until(t, func() bool { return o.done })
		if away > 0 {
			w.Disconnect(w.fleet[1].Worker)
		}
		w.checker.doubt(o.jobs[3].accepted)
		w.run(away)
		w.join(Member{}, true)
		w.run(5 * time.Second)
		require.Equal(t, want, *docket, away)
		require.Zero(t, w.checker.disputes)
	}
}

func TestALookBackIsFiledBeforeItIsHeard(t *testing.T) {
	w, docket := partsWorld(t, 3), new(countingDocket)
	o, _ := w.finishParts(t)
	o.Docket = docket
	w.checker.rerun(o.jobs[0].accepted)
	require.Equal(t, countingDocket{doubted: 1}, *docket, "the gateway may die now")
	w.run(5 * time.Second)
	require.Equal(t, countingDocket{doubted: 1, cleared: 1}, *docket)
}

// listedAfterFailingElsewhere has a segment fail its checks at another gateway, which tells nobody. Here all workers collude on it.
func (w *world) listedAfterFailingElsewhere(t *testing.T) (wrong int) {
	resent := func(o *outcome) { o.Resent, o.Header.Position = true, 0 }
	cutOff, docket := partsWorld(t, 2), new(countingDocket)
	cutOff.Disconnect(cutOff.fleet[2].Worker)
	cutOff.fleet[0].answer = lie
	cutOff.whole(0, resent, func(o *outcome) { o.Docket = docket })
	cutOff.until(t, func() bool { return docket.accused > 0 })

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
		o.CheckAll()
		w.advance(o.Segment)
		w.until(t, func() bool { return o.done })
		requireComplete(t, o)
	}
}
