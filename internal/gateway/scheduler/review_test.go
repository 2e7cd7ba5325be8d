package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// delay holds back what a worker sends. Either the gateway is behind on that link, or the link is slow and seems silent.
func (f *fakeWorker) delay(inSocket bool) {
	if f.unread = true; !inSocket {
		f.drained = f.world.clock.Add(time.Hour)
	}
}

// Links are delayed at random, so results overtake each other and cross their cancels, and listing takes time.
func TestNoOutputIsListedAgainstAReceiptThatWasReadOrACheckThatIsOwed(t *testing.T) {
	t.Parallel()
	wrong, withdrawn := 0, 0
	for seed := range uint64(150) {
		w := seeded(seed, 8, 2)
		w.unlisted = true
		for _, f := range w.fleet[:8] {
			f.answer = func(task *fakeTask) {
				task.wrong, task.slow = f.Key[0]%2 == 0 && w.noise.IntN(8) == 0, 1+4*w.noise.Float64()*float64(w.noise.IntN(2))
			}
		}
		var unlisted []*outcome
		for tick := 0; tick < 1500 || len(unlisted) > 0; tick++ {
			if tick < 1500 && tick%25 == 0 {
				unlisted = append(unlisted, []func(int, ...func(*outcome)) *outcome{w.stream, w.whole}[tick/25%2](tick/25%8))
			}
			for _, f := range w.fleet {
				if f.unread && w.noise.IntN(50) == 0 {
					f.unread = false
				} else if !f.unread && w.noise.IntN(200) == 0 {
					f.delay(w.noise.IntN(2) == 0)
				}
				// Convictions are overturned at once, or there would soon be no cheats.
				if m := f.Member; m.Banned && len(f.tasks) == 0 {
					m.Banned, f.history = false, nil
					w.Update(m)
				}
			}
			w.run(TickEvery)
			unlisted = slices.DeleteFunc(unlisted, func(o *outcome) bool {
				if !o.done || w.noise.IntN(30) > 0 {
					return false
				}
				if w.Review(o.Segment, Sampled) {
					o.done = false
					withdrawn++
					w.act()
					return false
				}
				wrong += w.requireUnopposed(t, seed, o)
				w.Listed(o.Segment)
				return true
			})
		}
	}
	require.Greater(t, wrong, 100, "too few wrong outputs were listed for the test to mean anything")
	require.Greater(t, withdrawn, 10)
}

// requireUnopposed judges the wrong outputs of a segment that is about to be listed, and counts them.
func (w *world) requireUnopposed(t *testing.T, seed uint64, o *outcome) (wrong int) {
	t.Helper()
	for _, out := range o.Outputs {
		if out.Receipt.Output == out.Receipt.Job.ID() {
			continue
		}
		wrong++
		makers, checked := 0, false
		for _, f := range w.fleet {
			for _, task := range f.history {
				if task.job == out.Receipt.Job {
					require.False(t, task.signed && !task.wrong && !f.Banned, "seed %d: the right output had been read (from a referee: %t)", seed, f.Referee)
				}
			}
		}
		for _, task := range o.jobs[slices.Index(o.Ladder, out.Receipt.Job.Profile)].tasks {
			if checked = checked || task.job.check && task.purpose == purposeCheck; task.state == delivered {
				makers++
			}
		}
		require.False(t, checked && makers < 2, "seed %d: its check had yet to answer", seed)
	}
	return wrong
}

func TestOutputsInHandAreCheckedToAHigherStandardAndNotBoughtAgain(t *testing.T) {
	w := warm(t, 20)
	w.unlisted = true
	w.everyWorker(func(f *fakeWorker) { f.answer = lie })
	o := w.whole(0)
	w.run(time.Second)
	firsts := w.Counts.Tasks[purposeFirst]
	review := func(standard Standard) (wrong int) {
		o.done = false
		require.True(t, w.Review(o.Segment, standard))
		w.until(t, func() bool { return o.done })
		require.False(t, w.Review(o.Segment, standard))
		complete, wrong := count([]*outcome{o})
		require.Equal(t, 1, complete)
		return wrong
	}
	require.False(t, w.Review(o.Segment, Sampled))
	require.Positive(t, review(Checked), "colluders pass a second run")
	require.Zero(t, review(Refereed))
	require.Equal(t, firsts, w.Counts.Tasks[purposeFirst])
}

func TestOutputOfAWorkerThatIsConvictedBeforeTheListingIsReplaced(t *testing.T) {
	w := warm(t, 20)
	w.unlisted = true
	o := w.whole(0)
	convict, _ := w.holder(o)
	w.run(time.Second)
	w.ban(convict.Key)
	o.done = false
	require.True(t, w.Review(o.Segment, Sampled))
	w.act()
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	require.False(t, slices.ContainsFunc(o.Outputs, func(out Output) bool { return out.Receipt.Worker == convict.Key }))
}

func TestRefereesResultThatCrossesItsCancelIsCompared(t *testing.T) {
	w := warm(t, 20)
	referee := w.fleet[20]
	w.everyWorker(func(f *fakeWorker) { f.answer = func(task *fakeTask) { task.wrong = task.Profile.Height == 240 } })
	referee.slow = 0.1
	o := w.whole(0)
	j := o.jobs[3]
	j.spot = true // As when a hedge is sampled, and the first copy is not.
	w.advance(o.Segment)
	w.act()
	referee.delay(true)
	w.until(t, func() bool { return j.accepted != nil })
	require.False(t, o.done)
	referee.unread = false
	w.run(deadlines.Gap)
	requireComplete(t, o)
}
