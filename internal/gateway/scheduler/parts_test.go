package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A partLog is what became of a segment's parts.
type partLog struct {
	countingTracker
	outcome  *outcome
	released [][]*Output
	// madeAfter has the time from each part's end until it was made, and releasedAfter that from its mark until its release.
	madeAfter, releasedAfter []time.Duration
	wrong                    []proof.Hash
}

func (log *partLog) follow(o *outcome) { o.PartWatcher, o.DisputeTracker, log.outcome = log, log, o }

func (log *partLog) OnPart([]*Output) {
	o := log.outcome
	end := o.first.Add(time.Duration(validate.PartEndMs(len(log.madeAfter))) * time.Millisecond)
	log.madeAfter = append(log.madeAfter, o.world.clock.Sub(end))
}

func (log *partLog) OnRelease(outputs []*Output) {
	o := log.outcome
	log.releasedAfter = append(log.releasedAfter, o.world.clock.Sub(o.markedAt[len(log.released)]))
	log.released = append(log.released, outputs)
}

func (log *partLog) OnWrong(outputs []*Output) {
	for _, out := range outputs {
		log.wrong = append(log.wrong, out.Receipt.Output)
	}
}

// shown returns the parts that were released, and then those that came with the segment's outputs.
func (log *partLog) shown() [][]*Output {
	shown, whole := slices.Clone(log.released), log.outcome.Outputs
	for len(whole) > 0 && len(shown) < len(whole[0].Parts) {
		var next []*Output
		for _, out := range whole {
			next = append(next, out.Parts[len(shown)])
		}
		shown = append(shown, next)
	}
	return shown
}

func (log *partLog) requireRight(t *testing.T, parts int) {
	t.Helper()
	require.Len(t, log.shown(), parts)
	for index, outputs := range log.shown() {
		require.Len(t, outputs, len(proof.DefaultLadder()))
		for _, out := range outputs {
			require.EqualValues(t, index, out.Part.Index)
			require.Equal(t, out.Receipt.Job.ID(), out.Receipt.Output)
		}
	}
}

// markParts gives a segment the parts that its first ms finish.
func (o *outcome) markParts(ms uint32) {
	mark := &proof.Mark{Bytes: ms, Source: proof.Source{DurationMs: ms, Frames: prefix(ms).Frames}}
	for index := len(o.marked); o.inParts() && index < validate.PartAt(ms); index++ {
		name := proof.Part{Index: uint8(index), Mark: mark}
		if ms == o.lastMs {
			name.Mark, name.Last = nil, index == validate.PartAt(ms)-1
		}
		o.marked = append(o.marked, &Part{Part: validate.Part{Part: name}})
	}
}

// fakeParts is a fakeTask's parts.
type fakeParts struct {
	// It will have each that it was asked for at its time in partsReady, which is partLag after its chunk.
	partsReady     []time.Time
	partLag        time.Duration
	partsSent      int
	spoilPart      func(*Output)
	withholdsParts bool
}

// askedForParts notes that the chunk which an attempt has just had finishes that many.
func (f *fakeWorker) askedForParts(attempt work.TaskID, count uint8) {
	for _, t := range f.running {
		for t.attempt == attempt && len(t.partsReady) < int(count) {
			t.partsReady = append(t.partsReady, t.ready.Add(t.partLag))
		}
		if t.attempt == attempt && t.ended {
			t.ready = t.ready.Add(t.partLag)
		}
	}
}

func (f *fakeWorker) deliverParts(t *fakeTask) {
	for ; t.partsSent < len(t.partsReady) && !t.partsReady[t.partsSent].After(f.world.clock) && !t.withholdsParts; t.partsSent++ {
		job := t.job
		job.Source = proof.Hash{byte(1 + t.partsSent)}
		out := &Output{Part: &Part{Part: validate.Part{Part: proof.Part{Index: uint8(t.partsSent)}}}, Receipt: proof.Receipt{Job: job, Worker: f.Key, Output: job.ID()}}
		if t.spoilPart != nil {
			t.spoilPart(out)
		}
		f.say(func(time.Time) { f.world.PartDelivered(f.Worker, t.ID, out) })
	}
}

// partsWorld samples no job.
func partsWorld(t *testing.T, workers int) *world {
	w := warm(t, workers)
	w.dice = highDice()
	for _, f := range w.fleet {
		f.MakesParts = true
	}
	return w
}

func (w *world) streamParts() (*outcome, *partLog) {
	return w.streamPartsFor(nil, false)
}

func (w *world) streamPartsFor(cause checkCause, checked bool) (*outcome, *partLog) {
	log := new(partLog)
	if !checked {
		return w.stream(0, log.follow), log
	}
	return w.stream(0, log.follow, cause), log
}

// A checkCause has every job of a segment checked.
type checkCause = func(*outcome)

func checkedInFull(o *outcome) { o.CheckPercent = 100 }

// forEachCheckCause runs a test where two workers make a checked job, and where a referee with room does too.
func forEachCheckCause(t *testing.T, test func(*testing.T, checkCause)) {
	t.Run("checked in full", func(t *testing.T) { test(t, checkedInFull) })
	t.Run("resent", func(t *testing.T) { test(t, resent) })
}

func wrongPart(index uint8) func(*Output) {
	return func(out *Output) {
		if out.Part.Index == index {
			out.Receipt.Output = proof.Hash{}
		}
	}
}

func TestPartsPassInOrderWhileTheirSegmentArrivesAndCostNoMoreTickets(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		for checked, tickets := range map[bool]int{false: 4, true: 8} {
			w := partsWorld(t, 3)
			before := len(w.tickets)
			o, log := w.streamPartsFor(cause, checked)
			w.until(t, func() bool { return o.done })
			requireComplete(t, o)
			log.requireRight(t, 6)
			require.Less(t, slices.Max(log.madeAfter), 100*time.Millisecond)
			require.Len(t, w.tickets, before+tickets)
			require.Zero(t, log.countingTracker)
		}
	})
}

func TestACheckedPartWaitsForItsCheckersReceipt(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		w := partsWorld(t, 2)
		w.Disconnect(w.fleet[2].Worker)
		o, log := w.streamPartsFor(cause, true)
		_, check := w.find(o.jobs[0].tasks[1])
		check.withholdsParts = true
		w.run(900 * time.Millisecond)
		log.requireRight(t, 0)
		check.withholdsParts = false
		w.run(TickEvery)
		log.requireRight(t, 2)
	})
}

func TestAWrongPartIsDisputedAndARefereeGoesOn(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		w := partsWorld(t, 3)
		o, log := w.streamPartsFor(cause, true)
		_, first := w.holder(o)
		first.spoilPart, first.withheld = wrongPart(2), true
		w.until(t, func() bool { return o.done })
		requireComplete(t, o)
		log.requireRight(t, 6)
		require.Equal(t, countingTracker{accused: 2, cleared: 1}, log.countingTracker)
		for _, outputs := range log.shown()[2:] {
			require.Equal(t, w.fleet[3].Key, outputs[0].Receipt.Worker)
		}
	})
}

func TestARulingOnTheWholeOutputClearsTheHonestPartysPart(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		w := partsWorld(t, 3)
		w.fleet[3].MakesParts = false // As when the referee's only task is the dispute.
		o, log := w.streamPartsFor(cause, true)
		_, first := w.holder(o)
		first.spoilPart, first.wrong = wrongPart(5), true
		w.run(segmentTime + deadlines.Gap)
		require.Equal(t, 4, log.accused, "each party's last part, and its whole output")
		require.Equal(t, 2, log.cleared)
	})
}

func TestAMalformedPartIsDisputedThoughItsJobIsNotSampled(t *testing.T) {
	w := partsWorld(t, 3)
	o, log := w.streamParts()
	_, first := w.holder(o)
	first.spoilPart = func(out *Output) { out.Malformed, out.Receipt.Output = true, proof.Hash{} }
	w.until(t, func() bool { return o.done })
	log.requireRight(t, 6)
	require.Equal(t, countingTracker{accused: 1}, log.countingTracker)
}

func TestAReplayGoesOnFromThePartsThatPassedOnlyIfItMakesThemToo(t *testing.T) {
	for wrong, want := range map[uint8]struct{ renditions, accused, wrong int }{proof.MaxParts: {4, 0, 0}, 1: {3, 2, 1}} {
		w := partsWorld(t, 3)
		o, log := w.streamParts()
		f, first := w.holder(o)
		first.spoilPart = wrongPart(wrong)
		w.until(t, func() bool { return len(log.released) == 2 })
		w.Disconnect(f.Worker)
		w.until(t, func() bool { return o.done })
		requireComplete(t, o)
		require.Len(t, log.released, 5)
		for _, outputs := range log.released[2:] {
			require.Len(t, outputs, want.renditions)
		}
		require.Len(t, log.wrong, want.wrong)
		require.Equal(t, want.accused, log.accused, "a worker that has gone still answers for its parts")
	}
}

func TestAWorkerThatReportsProgressButSignsNoPartIsHedgedInTheFirstHalf(t *testing.T) {
	w := partsWorld(t, 3)
	o, log := w.streamParts()
	_, first := w.holder(o)
	first.withholdsParts = true
	w.run(900 * time.Millisecond)
	log.requireRight(t, 2)
}

func TestAWorkerWithoutPartsGetsASegmentWholeAndOnlyIfNoOtherCan(t *testing.T) {
	w := warm(t, 4)
	o, log := w.streamParts()
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	log.requireRight(t, 0)
	require.False(t, o.history[0].lagged)

	w.fleet[2].MakesParts = true
	for range 5 {
		o, _ := w.streamParts()
		f, _ := w.holder(o)
		require.Same(t, w.fleet[2], f)
	}
}
