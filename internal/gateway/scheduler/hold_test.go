package scheduler

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// lowRolls are dice whose every coin comes up.
type lowRolls struct{}

func (lowRolls) Uint64() uint64 { return 1<<60 | 1<<20 }

func (w *world) finishParts(t *testing.T) (*outcome, *partLog) {
	t.Helper()
	o, log := w.streamParts()
	w.until(t, func() bool { return o.done })
	return o, log
}

// holdUp keeps some tasks' parts back until the first one's hold is over.
func (w *world) holdUp(t *testing.T, o *outcome, tasks ...*task) {
	t.Helper()
	withhold := func(parts bool) {
		for _, sent := range tasks {
			_, slow := w.find(sent)
			slow.withholdsParts = parts
		}
	}
	withhold(true)
	w.until(t, func() bool { return o.holdsEnded > 0 })
	withhold(false)
}

// copiesOf returns a job's first copy for 0, and all of its checks for 1.
func copiesOf(j *job, which int) []*task { return [][]*task{j.tasks[:1], j.tasks[1:]}[which] }

func TestPartsAreReleasedAtTheSameTimesWhetherOrNotTheyAreChecked(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		for _, checked := range []bool{false, true} {
			w := partsWorld(t, 3)
			o, log := w.streamPartsFor(cause, checked)
			w.until(t, func() bool { return o.done })
			require.Equal(t, slices.Repeat([]time.Duration{shortestHold}, 5), log.releasedAfter)
			require.Less(t, o.wait, 100*time.Millisecond, "the last part is not held")
		}
	})
}

func TestAHoldFollowsItsChannelsWorkersButNotOneSlowSegment(t *testing.T) {
	var times partTimes
	for _, step := range []struct {
		segments   int
		took, want time.Duration
	}{{1, 400, 200}, {1, 400, 500}, {2, 900, 500}, {2, 550, 600}, {timedSegments - 2, 70, 600}, {1, 70, 200}} {
		for range step.segments {
			times.add(step.took*time.Millisecond, timedSegments)
		}
		require.Equal(t, step.want*time.Millisecond, times.hold(), step)
	}
}

func TestSlowFirstCopiesLengthenTheirChannelsHoldAndSlowChecksEveryChannels(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		for slowCopy, everyChannel := range []bool{false, true} {
			w := partsWorld(t, 3)
			for range 3 {
				o, _ := w.streamPartsFor(cause, true)
				w.holdUp(t, o, copiesOf(o.jobs[0], slowCopy)...)
				w.until(t, func() bool { return o.done })
			}
			other := w.stream(1, new(partLog).follow)
			_, log := w.finishParts(t)
			require.Greater(t, log.releasedAfter[0], shortestHold)
			require.Equal(t, everyChannel, other.hold > shortestHold)
		}
	})
}

func TestALateCheckHasThePreviousSegmentRerun(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		for _, late := range []bool{false, true} {
			w := partsWorld(t, 4)
			previous, log := w.streamParts()
			cheat, spoiled := w.holder(previous)
			lie(spoiled)
			w.until(t, func() bool { return previous.done })

			o, _ := w.streamPartsFor(cause, true)
			if late {
				w.holdUp(t, o, o.jobs[0].tasks[1:]...)
			}
			w.run(2 * segmentTime)
			require.Equal(t, late, cheat.Banned)
			if late {
				require.EqualValues(t, 1, w.Counts.PartReruns)
				require.Equal(t, []proof.Hash{previous.Outputs[0].Receipt.Output}, log.wrong)
			}
		}
	})
}

func TestASecondCoinIsFlippedForAPartPastItsHoldAndForALastSegment(t *testing.T) {
	w := partsWorld(t, 3)
	o, _ := w.streamParts()
	o.hold = 100 * time.Millisecond // So that it is not hedged.
	w.holdUp(t, o, o.jobs[0].tasks[0])
	w.dice = rand.New(lowRolls{})
	w.until(t, func() bool { return o.done })
	require.EqualValues(t, 1, w.Counts.PartReruns)
	w.run(lookBackFor + segmentTime)
	require.EqualValues(t, 4, w.Counts.PartReruns)
	require.Nil(t, o.channel.previous)
	require.Zero(t, w.checker.disputes)
}

func TestACheckThatBeginsAfterPartsWereShownIsFollowedByARerun(t *testing.T) {
	w := partsWorld(t, 3)
	w.fleet[3].Cores = 3 // A referee with idle cores would take the check itself.
	o, log := w.streamParts()
	w.until(t, func() bool { return len(log.released) == 2 })
	for _, j := range o.jobs {
		j.requireCheck()
	}
	w.until(t, func() bool { return o.done })
	require.EqualValues(t, 4, w.Counts.PartReruns)
}

func TestPartsWithinStopsAtTheFirstThatDiffers(t *testing.T) {
	tables := string(make([]byte, mpegts.TablesBytes))
	media := func(slice string) *Output { return &Output{Data: []byte(tables + slice)} }
	for whole, want := range map[string]int{"abcdef": 3, "abcXef": 1, "Xbcdef": 0, "abcde": 2} {
		require.Equal(t, want, partsWithin(media(whole), []*Output{media("ab"), media("cd"), media("ef")}), whole)
	}
}

func TestOnlyAChannelWhoseCheckersAreLateGetsWholeSegmentsForAMinute(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		for lateCopy, stops := range []bool{false, true} {
			w := partsWorld(t, 12)
			for range mostLate {
				require.Empty(t, w.Fleet().PartsObstacle("channel0"))
				o, _ := w.streamPartsFor(cause, true)
				o.hold = 100 * time.Millisecond // So that it is not hedged.
				w.holdUp(t, o, copiesOf(o.jobs[0], lateCopy)...)
				w.run(2 * segmentTime)
			}
			require.Equal(t, stops, w.Fleet().PartsObstacle("channel0") != "")
			require.Empty(t, w.Fleet().PartsObstacle("channel1"))
			w.run(fallBackFor)
			require.Empty(t, w.Fleet().PartsObstacle("channel0"))
		}
	})
}

func TestPartsStopWhileNoRefereeTakesTheirReruns(t *testing.T) {
	w := partsWorld(t, 3)
	o, _ := w.finishParts(t)
	w.Disconnect(w.fleet[3].Worker)
	w.checker.rerun(o.jobs[0].accepted)
	w.run(longestRerun + 2*time.Second)
	require.Contains(t, w.Fleet().PartsObstacle("channel1"), "referees")
	w.join(Member{}, true)
	w.run(fallBackFor + 3*time.Second)
	require.Empty(t, w.Fleet().PartsObstacle("channel1"))
}

func TestSegmentsThatWaitedForTheLedgerDoNotEndTheirChannelsParts(t *testing.T) {
	forEachCheckCause(t, func(t *testing.T, cause checkCause) {
		w := partsWorld(t, 12)
		w.finishParts(t)
		for range mostLate {
			o, _ := w.streamPartsFor(cause, true)
			o.first = o.first.Add(-time.Second) // So much of it had come when it got its position.
			o.hold = 100 * time.Millisecond     // So that it is not hedged.
			w.holdUp(t, o, o.jobs[0].tasks[1:]...)
			w.run(2 * segmentTime)
			require.True(t, o.jobs[0].checkerWasLate())
		}
		require.Empty(t, w.Fleet().PartsObstacle("channel0"))
		require.NotZero(t, w.Counts.PartReruns, "the look back still covers their checks")
		o, _ := w.streamParts()
		require.Equal(t, shortestHold, o.hold)
	})
}

func TestARerunThatWaitsOutAnOutageOfTheLedgerDoesNotEndParts(t *testing.T) {
	w := partsWorld(t, 3)
	o, _ := w.finishParts(t)
	w.stale = true
	w.run(lookBackFor)
	w.checker.rerun(o.jobs[0].accepted)
	w.run(longestRerun + 2*time.Second)
	w.stale = false
	w.run(2 * time.Second)
	require.Empty(t, w.Fleet().PartsObstacle("channel1"))
}
