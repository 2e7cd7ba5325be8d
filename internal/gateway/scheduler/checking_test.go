package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

func lie(task *fakeTask) { task.wrong = true }

func TestJobsAreSampledAtTheStatedRates(t *testing.T) {
	w := newWorld(1, 100, 2)
	all := w.load(400, 2*time.Minute)
	requireComplete(t, all)
	jobs := 4 * float64(len(all))
	require.InEpsilon(t, checkRate, float64(w.Counts.Runs[purposeCheck])/jobs, 0.06)
	require.InEpsilon(t, spotRate+checkRate*pairSpotRate, float64(w.Counts.Runs[purposeReferee])/jobs, 0.2)
	firsts := 0
	for _, pay := range w.tickets {
		if !w.rerun[pay] {
			firsts++
		}
	}
	require.EqualValues(t, w.Counts.Runs[purposeFirst], firsts, "only first runs are paid from the first books")
}

func TestCheatOnProbationPublishesNothing(t *testing.T) {
	w := warm(t, 10)
	cheat := w.join(Member{Operator: "cheat", Probation: 20}, false)
	cheat.answer = lie
	requireComplete(t, w.load(20, 20*time.Second))
	require.NotZero(t, w.Counts.FoundWrong)
	for _, task := range cheat.history {
		require.True(t, w.void[task.Pay])
	}
	require.Empty(t, w.TakePasses())
}

func TestProbationEndsAfterItsChecks(t *testing.T) {
	w := warm(t, 10)
	novice := w.join(Member{Operator: "novice", Probation: 20}, false)
	requireComplete(t, w.load(20, time.Minute))
	require.EqualValues(t, 20, w.TakePasses()[novice.Key])
	require.Zero(t, novice.probation)
}

func TestProbationPassCountsOnce(t *testing.T) {
	w := newWorld(1, 0, 1)
	novice := w.join(Member{Operator: "novice", Probation: 20}, false)
	w.run(TickEvery)
	novice.answer = func(task *fakeTask) {
		if task.Profile.Height == 720 {
			task.ready = task.sent.Add(2 * time.Second)
		}
	}
	w.submit(0, 0, func(seg *Segment) { seg.Jobs = slices.Delete(seg.Jobs, 1, 3) })
	j := w.newestJob(1)
	w.run(500 * time.Millisecond)
	require.NotNil(t, j.accepted)
	j.accepted = nil // As when another worker's output for it is dropped.
	w.advance(j)
	require.NotNil(t, j.accepted)
	require.EqualValues(t, 1, w.TakePasses()[novice.Key])
}

func TestEveryJobOfAResentSegmentIsChecked(t *testing.T) {
	w := warm(t, 4)
	w.fleet[0].answer = lie
	var all []*outcome
	for channel := range 4 {
		all = append(all, w.submit(channel, 0, func(seg *Segment) { seg.Resent = true }))
	}
	w.run(gapAfter)
	require.NotEmpty(t, w.fleet[0].history)
	requireComplete(t, all)
}

func TestOverturnedBanIsLifted(t *testing.T) {
	w := warm(t, 2)
	f := w.fleet[0]
	innocent := f.Member
	w.ban(f.Key)
	w.load(2, 4*time.Second)
	require.Empty(t, f.history)
	w.Update(w.clock, innocent)
	requireComplete(t, w.load(2, 4*time.Second))
	require.NotEmpty(t, f.history)
}

func TestTrustedWorkerThatTurnsIsCaught(t *testing.T) {
	w := warm(t, 10)
	w.fleet[0].answer = lie
	all := w.load(20, 50*time.Second)
	complete, wrong := count(all)
	require.Equal(t, len(all), complete)
	require.NotZero(t, w.Counts.FoundWrong)
	require.Less(t, wrong, 100)
	require.False(t, w.available(w.fleet[0].Worker))
	for _, honest := range w.fleet[1:10] {
		for _, task := range honest.history {
			require.True(t, !w.void[task.Pay] || !task.cancelled.IsZero(), "an honest delivery was made void")
		}
	}
}

func TestMalformedAndInstantOutputsAreNeverListed(t *testing.T) {
	w := warm(t, 10)
	w.fleet[0].answer = func(task *fakeTask) { task.malformed = true }
	w.fleet[1].answer = func(task *fakeTask) { task.wrong, task.ready = true, task.sent }
	requireComplete(t, w.load(20, 20*time.Second))
	require.False(t, w.available(w.fleet[0].Worker))
	require.False(t, w.available(w.fleet[1].Worker))
}

func TestReceiptWithoutItsBytesIsEvidenceOnlyIfItIsWrong(t *testing.T) {
	w := warm(t, 10)
	w.fleet[0].answer = func(task *fakeTask) { task.missing = true }
	requireComplete(t, w.load(20, 20*time.Second))
	require.Zero(t, w.Counts.Runs[purposeDispute], "a worker must not be able to load the referees at no risk")
	for _, task := range w.fleet[0].history {
		require.True(t, w.void[task.Pay] || !task.cancelled.IsZero())
	}

	w.fleet[1].answer = func(task *fakeTask) { task.missing, task.wrong = true, true }
	requireComplete(t, w.load(20, 20*time.Second))
	require.NotZero(t, w.Counts.FoundWrong)
}

func TestColludersWhoHoldBothCopiesMeetAReferee(t *testing.T) {
	w := warm(t, 10)
	for _, f := range w.fleet[:10] {
		f.answer = lie
	}
	w.load(20, time.Minute)
	require.NotZero(t, w.Counts.FoundWrong)
}

func TestWithNoRefereeNothingDisputedIsListedAndTheEvidenceWaits(t *testing.T) {
	w := newWorld(1, 1, 0)
	cheat := w.join(Member{Operator: "cheat", Probation: 20}, false)
	cheat.answer = lie
	all := w.load(6, 4*time.Second) // More than the honest worker has room for.
	_, wrong := count(all)
	require.Zero(t, wrong)
	require.NotEmpty(t, cheat.history)
	for _, o := range all {
		for _, out := range o.outputs {
			require.False(t, slices.ContainsFunc(cheat.history, func(task *fakeTask) bool { return *task.job == out.Receipt.Job }))
		}
	}
	require.Empty(t, w.void)

	referee := w.join(Member{}, true)
	w.run(2 * time.Second)
	require.Len(t, referee.history[0].Claims, 2)
	require.NotZero(t, w.Counts.FoundWrong)
}

func TestPovertySendsChecksToAReferee(t *testing.T) {
	w := newWorld(1, 20, 1)
	w.noReruns = true
	all := w.load(40, 2*time.Minute)
	requireComplete(t, all)
	require.InEpsilon(t, checkRate+spotRate, float64(w.Counts.Runs[purposeReferee])/float64(4*len(all)), 0.15)
}

func TestBanDropsUnlistedOutputs(t *testing.T) {
	w := warm(t, 1)
	cheat := w.fleet[0]
	o := w.submit(0, 0)
	w.run(200 * time.Millisecond) // The two cheapest renditions are in.
	w.join(Member{Operator: "honest"}, false)
	w.ban(cheat.Key)
	w.run(time.Second)
	requireComplete(t, []*outcome{o})
	for _, out := range o.outputs {
		require.NotEqual(t, cheat.Key, out.Receipt.Worker)
	}
	require.Len(t, cheat.history, 4)
}

func TestWhatReplacesABannedWorkersOutputIsChecked(t *testing.T) {
	w := warm(t, 1)
	first := w.fleet[0]
	o := w.submit(0, 0)
	w.run(200 * time.Millisecond)
	second := w.join(Member{Operator: "second"}, false)
	second.answer = func(task *fakeTask) { task.wrong = task.Profile.Height == 240 }
	w.ban(first.Key)
	w.run(2 * time.Second)
	_, wrong := count([]*outcome{o})
	require.Zero(t, wrong)
	require.NotZero(t, w.Counts.FoundWrong)
}

// Whatever workers do, each segment ends once, nothing malformed is listed, and nothing is left behind.
func TestAnyMisbehaviourLeavesNothingBehind(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 6).Draw(t, "workers"), rapid.IntRange(0, 2).Draw(t, "referees"))
		anyone := rapid.SampledFrom(w.fleet)
		answers := []func(*fakeTask){
			nil, lie,
			func(task *fakeTask) { task.malformed = true },
			func(task *fakeTask) { task.missing, task.wrong = true, w.noise.IntN(2) == 0 },
			func(task *fakeTask) { task.ready = task.sent },
			func(task *fakeTask) { task.ready = task.ready.Add(3 * time.Second) },
			func(task *fakeTask) { task.decline = work.Cause(1 + w.noise.IntN(5)) },
		}
		var all []*outcome
		t.Repeat(map[string]func(*rapid.T){
			"submit": func(t *rapid.T) {
				all = append(all, w.submit(0, rapid.SampledFrom([]int{0, largeSource}).Draw(t, "bytes")))
			},
			"wait":   func(t *rapid.T) { w.run(time.Duration(rapid.IntRange(1, 100).Draw(t, "ticks")) * TickEvery) },
			"freeze": func(t *rapid.T) { f := anyone.Draw(t, "worker"); f.frozen = !f.frozen },
			"turn": func(t *rapid.T) {
				anyone.Draw(t, "worker").answer = answers[rapid.IntRange(0, len(answers)-1).Draw(t, "answer")]
			},
			"ban": func(t *rapid.T) {
				if f := anyone.Draw(t, "worker"); !f.referee {
					w.ban(f.Key)
				}
			},
			"reconnect": func(t *rapid.T) { anyone.Draw(t, "worker").reconnect() },
			"upgrade": func(t *rapid.T) {
				anyone.Draw(t, "worker").upgrade(rapid.SampledFrom([]string{"old", "new"}).Draw(t, "engine"))
			},
			"deafen": func(t *rapid.T) { f := anyone.Draw(t, "worker"); f.deaf = !f.deaf },
		})
		w.run(disputeFor + gapAfter + 5*time.Second)
		for _, o := range all {
			require.True(t, o.done)
			require.LessOrEqual(t, o.wait, gapAfter)
			require.False(t, slices.ContainsFunc(o.outputs, func(out Output) bool { return out.Malformed || out.Missing }))
		}
		require.Zero(t, w.segments.Len())
		require.Zero(t, w.disputes)
		require.Empty(t, slices.Concat(w.waiting[:]...))
		for _, f := range w.fleet {
			require.Empty(t, f.runs)
			require.Empty(t, f.cancelled)
			require.Zero(t, f.accusations)
		}
	})
}
