package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// turn streams a segment whose first worker spoils every rendition.
func (w *world) turn(changes ...func(*outcome)) (*outcome, *fakeWorker, *countingTracker) {
	tracker := new(countingTracker)
	o := w.stream(0, append(changes, func(o *outcome) { o.DisputeTracker = tracker })...)
	cheat, _ := w.holder(o)
	for _, task := range cheat.running {
		task.wrong = true
	}
	return o, cheat, tracker
}

func TestASpoiltSegmentCostsOneDisputeAndOneSource(t *testing.T) {
	for name, c := range map[string]struct {
		check func(*outcome)
		// sources counts a spot check's too.
		sources int
	}{
		"one rendition is checked":     {func(o *outcome) { o.jobs[1].requireCheck() }, 1},
		"every rendition is checked":   {func(o *outcome) { each(o.jobs, (*job).requireCheck) }, 1},
		"a referee checks all of them": {func(o *outcome) { each(o.jobs, func(j *job) { j.requireCheck(); j.spot = true }) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			w := warm(t, 8)
			w.dice = highDice()
			referee, disputes := w.fleet[8], w.Counts.Tasks[purposeDispute]
			referee.assigns = 0
			o, cheat, tracker := w.turn()
			c.check(o)
			w.advance(o.Segment)
			w.run(5 * time.Second)
			requireComplete(t, o)
			require.True(t, cheat.Banned)
			require.Equal(t, c.sources, referee.assigns)
			require.Equal(t, disputes+1, w.Counts.Tasks[purposeDispute])
			require.Equal(t, tracker.accused, tracker.cleared+tracker.rejected, "no dispute stays open")
			require.Zero(t, tracker.sent, "the ledger needs no evidence")
			require.Zero(t, w.checker.disputes)
		})
	}
}

func each(jobs []*job, do func(*job)) {
	for _, j := range jobs {
		do(j)
	}
}

// The first is wrong on the rendition that is disputed, and the second on one that is only made beside it.
func TestTwoCheatsOnOneSegmentAreBothConvicted(t *testing.T) {
	w := warm(t, 8)
	w.dice = highDice()
	o := w.stream(0, func(o *outcome) { o.CheckPercent = 100 })
	first, lowest := w.find(o.jobs[3].tasks[0])
	second, top := w.find(o.jobs[0].tasks[1])
	lowest.wrong, top.wrong = true, true
	w.run(5 * time.Second)
	requireComplete(t, o)
	require.Equal(t, []bool{true, true}, []bool{first.Banned, second.Banned})
}

func TestAConvictsOutputThatWasProposedStillGetsAVerdict(t *testing.T) {
	w := warm(t, 8)
	w.dice, w.unlisted = highDice(), true
	o, _, _ := w.turn()
	w.until(t, func() bool { return o.done })
	require.False(t, w.Review(o.Segment, Sampled))
	o.done = false
	w.fleet[8].answer = func(task *fakeTask) { task.delay = time.Duration(len(task.Claims)) * 300 * time.Millisecond }
	require.True(t, w.Review(o.Segment, Refereed))
	w.run(5 * time.Second)
	requireComplete(t, o)
	require.EqualValues(t, len(o.jobs), w.Counts.Tasks[purposeDispute], "the first proposal may stand, and only a verdict withdraws it")
}

func TestEachRenditionOfASegmentThatAnotherGatewayMayHaveListedGetsAVerdict(t *testing.T) {
	w := warm(t, 8)
	w.dice = highDice()
	o, _, _ := w.turn(resent)
	w.run(5 * time.Second)
	requireComplete(t, o)
	require.EqualValues(t, len(o.jobs), w.Counts.Tasks[purposeDispute])
}

func TestEvidenceGoesToTheLedgerAsSoonAsNoRefereeHasIt(t *testing.T) {
	for _, lostInHearing := range []bool{false, true} {
		w := warm(t, 8)
		w.dice = highDice()
		referee := w.fleet[8]
		o, _, tracker := w.turn(func(o *outcome) { o.CheckPercent = 100 })
		if lostInHearing {
			w.until(t, func() bool { return len(referee.running) > 0 })
			require.Zero(t, tracker.sent)
		}
		w.Disconnect(referee.Worker)
		w.until(t, func() bool { return tracker.accused == 2*len(o.jobs) })
		w.run(resultsWithin + TickEvery)
		require.Equal(t, tracker.accused, tracker.sent)
	}
}
