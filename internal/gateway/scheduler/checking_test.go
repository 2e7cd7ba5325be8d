package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestJobsAreSampledAtTheStatedRates(t *testing.T) {
	t.Parallel()
	w := newWorld(100, 2)
	all := w.load(400, 2*time.Minute)
	requireComplete(t, all...)
	jobs := 4 * float64(len(all))
	require.InEpsilon(t, checkRate, float64(w.Counts.Tasks[purposeCheck])/jobs, 0.06)
	require.InEpsilon(t, spotRate+checkRate*pairSpotRate, float64(w.Counts.Tasks[purposeReferee])/jobs, 0.2)
	firsts := 0
	for _, pay := range w.tickets {
		if !w.rerun[pay] {
			firsts++
		}
	}
	require.EqualValues(t, w.Counts.Tasks[purposeFirst], firsts, "only first tasks are paid from the first books")
}

// What a worker is sent, and when, must be the same whether or not another is checking it.
func TestCheckedWorkerSeesWhatAnUncheckedOneDoes(t *testing.T) {
	seen := func(checker func(*fakeTask), check bool) []mark {
		w := warm(t, 20)
		o := w.stream(0)
		_, task := w.holder(o)
		task.withheld, task.slow = true, 0
		w.everyWorker(func(f *fakeWorker) { f.answer = checker })
		if check {
			o.jobs[0].requireCheck()
			w.advance(o.Segment)
			w.act()
			require.Len(t, o.jobs[0].tasks, 2)
		}
		w.until(t, func() bool { return task.ended })
		w.run(progressGrace)
		require.Zero(t, task.cancelled)
		return task.chunks
	}
	unchecked := seen(nil, false)
	require.Greater(t, len(unchecked), 5)
	for _, checker := range []func(*fakeTask){nil, lie, func(task *fakeTask) { task.slow = 50 }, func(task *fakeTask) { task.decline = work.Failed }} {
		require.Equal(t, unchecked, seen(checker, true))
	}
}

func TestCheatThatSignsOnlyOnceItIsLateIsSampledAgain(t *testing.T) {
	w, tries, caught := warm(t, 20), 600, 0
	for range tries {
		w.everyWorker(func(f *fakeWorker) { f.failures, f.ejectedUntil = 0, time.Time{} })
		w.channelOf("channel0").pace.ratio = 0.2
		o := w.whole(0)
		first := o.jobs[0].tasks[0]
		holder, task := w.find(first)
		task.withheld = true
		w.until(t, func() bool { return first.lag > keepingUp || o.done })
		if first.state == running && first.unsampled {
			if holder.deliver(task); o.jobs[0].accepted != first {
				caught++
			}
		}
		w.run(time.Second)
	}
	require.InEpsilon(t, checkRate+spotRate, float64(caught)/float64(tries), 0.4)
}

func TestCheatOnProbationPublishesNothing(t *testing.T) {
	w := warm(t, 10)
	cheat := w.join(Member{Operator: "cheat", Probation: 20}, false)
	cheat.answer = lie
	requireComplete(t, w.load(20, 20*time.Second)...)
	require.NotZero(t, w.Counts.FoundWrong)
	require.True(t, cheat.Banned, "the ledger pays a convict nothing")
	for _, task := range cheat.history {
		require.Equal(t, !task.signed, w.void[task.Pay])
	}
	require.Empty(t, w.TakePasses())
}

func TestProbationEndsAfterItsChecks(t *testing.T) {
	w := warm(t, 10)
	novice := w.join(Member{Operator: "novice", Probation: 20}, false)
	requireComplete(t, w.load(20, time.Minute)...)
	require.EqualValues(t, 20, w.TakePasses()[novice.Key])
	require.Zero(t, novice.probation)
}

func TestProbationPassCountsOnce(t *testing.T) {
	w := newWorld(0, 1)
	novice := w.join(Member{Operator: "novice", Probation: 20}, false)
	w.run(TickEvery)
	o := w.whole(0, func(o *outcome) { o.Ladder = slices.Delete(o.Ladder, 1, 3) })
	j := o.jobs[1]
	w.until(t, func() bool { return j.accepted != nil })
	j.accepted = nil // As when another worker's output for it is dropped.
	w.advance(o.Segment)
	require.NotNil(t, j.accepted)
	require.EqualValues(t, 1, w.TakePasses()[novice.Key])
}

func TestEveryJobOfAResentSegmentIsChecked(t *testing.T) {
	w := warm(t, 4)
	w.fleet[0].answer = lie
	var all []*outcome
	for channel := range 8 {
		all = append(all, w.whole(channel, func(o *outcome) { o.Resent = true }))
	}
	w.run(deadlines.Gap)
	require.NotEmpty(t, w.fleet[0].history)
	requireComplete(t, all...)
}

func TestOverturnedBanIsLifted(t *testing.T) {
	w := warm(t, 2)
	f := w.fleet[0]
	innocent := f.Member
	w.ban(f.Key)
	w.load(2, 4*time.Second)
	require.Empty(t, f.history)
	w.Update(innocent)
	requireComplete(t, w.load(2, 4*time.Second)...)
	require.NotEmpty(t, f.history)
}

func TestTrustedWorkerThatTurnsIsCaught(t *testing.T) {
	w := warm(t, 10)
	w.fleet[0].answer = lie
	all := w.load(20, 50*time.Second)
	complete, wrong := count(all)
	require.Equal(t, len(all), complete)
	require.Less(t, wrong, 100)
	require.True(t, w.fleet[0].Banned)
	for _, honest := range w.fleet[1:10] {
		for _, task := range honest.history {
			require.True(t, !w.void[task.Pay] || !task.cancelled.IsZero(), "an honest delivery was made void")
		}
	}
}

func TestMalformedOutputsAreNeverListed(t *testing.T) {
	w := warm(t, 10)
	w.fleet[0].answer = func(task *fakeTask) { task.malformed = true }
	requireComplete(t, w.load(20, 20*time.Second)...)
	require.True(t, w.fleet[0].Banned)
}

func TestMalformedOutputsEjectAWorkerWithoutAReferee(t *testing.T) {
	w := newWorld(20, 0)
	w.fleet[0].answer = func(task *fakeTask) { task.malformed = true }
	all := w.load(40, time.Minute)
	complete, _ := count(all)
	require.Greater(t, complete, len(all)*97/100)
}

func TestReceiptWithoutItsBytesIsEvidenceOnlyIfItIsWrong(t *testing.T) {
	w := warm(t, 10)
	w.fleet[0].answer = func(task *fakeTask) { task.missing = true }
	requireComplete(t, w.load(20, 20*time.Second)...)
	require.Zero(t, w.Counts.Tasks[purposeDispute], "a worker must not be able to load the referees at no risk")
	for _, task := range w.fleet[0].history {
		require.True(t, w.void[task.Pay])
	}

	w.fleet[1].answer = func(task *fakeTask) { task.missing, task.wrong = true, true }
	requireComplete(t, w.load(20, 20*time.Second)...)
	require.NotZero(t, w.Counts.FoundWrong)
}

func TestColludersWhoHoldBothCopiesMeetAReferee(t *testing.T) {
	t.Parallel()
	w := warm(t, 10)
	w.everyWorker(func(f *fakeWorker) { f.answer = lie })
	w.load(20, time.Minute)
	require.NotZero(t, w.Counts.FoundWrong)
}

func TestWithNoRefereeNothingDisputedIsListedAndTheEvidenceWaits(t *testing.T) {
	w := newWorld(1, 0)
	cheat := w.join(Member{Operator: "cheat", Probation: 20}, false)
	cheat.answer = lie
	all := w.load(6, 4*time.Second)
	_, wrong := count(all)
	require.Zero(t, wrong)
	require.NotEmpty(t, cheat.history)
	for _, o := range all {
		for _, out := range o.Outputs {
			require.False(t, slices.ContainsFunc(cheat.history, func(task *fakeTask) bool { return task.job == out.Receipt.Job }))
		}
	}
	require.Empty(t, w.void)

	referee := w.join(Member{}, true)
	w.run(2 * time.Second)
	require.Len(t, referee.history[0].Claims, 2)
	require.NotZero(t, w.Counts.FoundWrong)
}

func TestPovertySendsChecksToAReferee(t *testing.T) {
	w := newWorld(20, 1)
	w.noReruns = true
	all := w.load(40, 2*time.Minute)
	requireComplete(t, all...)
	require.InEpsilon(t, checkRate+spotRate, float64(w.Counts.Tasks[purposeReferee])/float64(4*len(all)), 0.15)
}

func TestBanDropsUnlistedOutputsAndWhatReplacesThemIsChecked(t *testing.T) {
	w := warm(t, 1)
	first := w.fleet[0]
	o := w.whole(0)
	w.run(200 * time.Millisecond) // The two cheapest renditions are in.
	second := w.join(Member{Operator: "second"}, false)
	second.answer = func(task *fakeTask) { task.wrong = task.Profile.Height == 240 }
	w.ban(first.Key)
	w.run(3 * time.Second)
	_, wrong := count([]*outcome{o})
	require.Zero(t, wrong)
	require.NotZero(t, w.Counts.FoundWrong)
	require.Len(t, first.history, 4)
	for _, task := range first.history {
		require.Equal(t, !task.signed, w.void[task.Pay])
	}
	for _, out := range o.Outputs {
		require.NotEqual(t, first.Key, out.Receipt.Worker)
	}
}

func TestPausedRefereeCostsNoRendition(t *testing.T) {
	w := warm(t, 20)
	w.fleet[20].frozen = true
	requireComplete(t, w.load(40, 30*time.Second)...)
}

func TestMatchedOutputsAreListedWhenTheirRefereeLeaves(t *testing.T) {
	w := warm(t, 20)
	referee := w.fleet[20]
	referee.slow = 100
	o := w.whole(0, func(o *outcome) { o.Resent = true })
	o.jobs[3].spot = true
	w.advance(o.Segment)
	w.run(500 * time.Millisecond)
	require.Nil(t, o.jobs[3].accepted)
	w.Disconnect(referee.Worker)
	w.run(TickEvery)
	requireComplete(t, o)
}

// Whatever workers and senders do, each segment ends once, nothing malformed is listed, and nothing is left behind.
func TestAnyMisbehaviourLeavesNothingBehind(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := seeded(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(1, 6).Draw(t, "workers"), rapid.IntRange(0, 2).Draw(t, "referees"))
		anyone := rapid.SampledFrom(w.fleet)
		answers := []func(*fakeTask){
			nil, lie, withhold,
			func(task *fakeTask) { task.malformed = true },
			func(task *fakeTask) { task.missing, task.wrong = true, w.noise.IntN(2) == 0 },
			func(task *fakeTask) { task.slow = 0 },
			func(task *fakeTask) { task.slow = 8 },
			func(task *fakeTask) { task.decline = work.Cause(1 + w.noise.IntN(5)) },
		}
		var all []*outcome
		vary := func(o *outcome) { o.lastMs, o.Resent = 1500+uint32(w.noise.IntN(3))*500, w.noise.IntN(4) == 0 }
		t.Repeat(map[string]func(*rapid.T){
			"whole":  func(*rapid.T) { all = append(all, w.whole(0, vary)) },
			"stream": func(*rapid.T) { all = append(all, w.stream(0, vary)) },
			"leave": func(*rapid.T) {
				for _, o := range w.arriving {
					o.lastMs = o.input.Ms
					w.Close(o.Segment, w.ending(o, o.input))
					w.act()
				}
			},
			"wait":   func(t *rapid.T) { w.run(time.Duration(rapid.IntRange(1, 100).Draw(t, "ticks")) * TickEvery) },
			"freeze": func(t *rapid.T) { f := anyone.Draw(t, "worker"); f.frozen = !f.frozen },
			"deafen": func(t *rapid.T) { f := anyone.Draw(t, "worker"); f.deaf = !f.deaf },
			"shrink": func(t *rapid.T) {
				anyone.Draw(t, "worker").capacity = rapid.SampledFrom([]work.CPU{0, 300, 7600}).Draw(t, "capacity")
			},
			"turn": func(t *rapid.T) {
				anyone.Draw(t, "worker").answer = answers[rapid.IntRange(0, len(answers)-1).Draw(t, "answer")]
			},
			"ban": func(t *rapid.T) {
				if f := anyone.Draw(t, "worker"); !f.Referee {
					w.ban(f.Key)
				}
			},
			"reconnect": func(t *rapid.T) {
				anyone.Draw(t, "worker").reconnect(rapid.SampledFrom([]string{"", "", "new"}).Draw(t, "engine"))
			},
		})
		w.run(disputeFor + deadlines.Gap + 10*time.Second)
		for _, o := range all {
			require.True(t, o.done)
			require.LessOrEqual(t, o.wait, deadlines.Gap)
			require.False(t, slices.ContainsFunc(o.Outputs, func(out Output) bool { return out.Malformed || out.Missing }))
		}
		require.Empty(t, w.segments)
		require.Empty(t, w.waiting)
		require.Zero(t, w.checker.disputes)
		for _, f := range w.fleet {
			require.Empty(t, f.tasks)
			require.Empty(t, f.attempts)
			require.Zero(t, f.held)
			require.Zero(t, f.accusations)
			for _, task := range f.history {
				if task.Pay != nil && !w.void[task.Pay] && !w.foundDamaged(task.job) {
					require.True(t, task.signed && task.ended, "a ticket stands without a receipt for the whole source")
					basis := work.Reference
					basis.Jobs = task.jobs
					require.Equal(t, basis.Lasting(uint32(task.bytes)).Price(f.Rate, task.Profile), w.paidFor(task))
				}
			}
		}
	})
}

func TestDisputeThatARefereeNeverRulesOnIsLetGo(t *testing.T) {
	w := warm(t, 2)
	for _, f := range w.fleet {
		f.answer = lie
		if f.Referee {
			f.answer = withhold
		}
	}
	w.whole(0, func(o *outcome) { o.Resent = true })
	w.fleet[0].answer = nil
	w.run(time.Second)
	w.whole(0, func(o *outcome) { o.Resent = true })
	w.run(disputeFor + deadlines.Gap)
	require.Positive(t, w.Counts.Tasks[purposeDispute])
	require.Zero(t, w.checker.disputes)
	require.Empty(t, w.referees[0].tasks)
}
