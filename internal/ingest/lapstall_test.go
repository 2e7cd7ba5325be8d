package ingest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// sendInLaps uploads files one after another, none before its time, with numbers that wrap at 4.
func sendInLaps(t *testing.T, files int, second func(i int) int, file func(i int) []byte, check func(u *uploads)) {
	withUploads(t, func(u *uploads) {
		began := time.Now()
		for i := range files {
			time.Sleep(time.Until(began.Add(time.Duration(second(i)) * time.Second)))
			u.ok(i%4, file(i))
		}
		check(u)
	})
}

func punctually(i int) int { return 2 * i }

func TestABacklogOfALapOrMoreIsListedWholeThoughTimestampsAreReset(t *testing.T) {
	const files = 22
	for _, stall := range []int{8, 10, 12} {
		second := func(i int) int { return max(2*i, min(i/7, 1)*(14+stall)) }
		sendInLaps(t, files, second, lossySender{resetsClock: true}.file, func(u *uploads) {
			if assert.Len(t, u.positions(), files); stall != 8 { // A stall of just one lap looks like the loss of one.
				assert.Equal(t, positionsBut(files), u.positions())
			}
		})
	}
}

func TestTimestampsThatLeapAndReturnMakeNoHoleThoughNumbersWrap(t *testing.T) {
	const files = 24
	spliced := func(i int) []byte {
		if 13 <= i && i < 15 {
			i += 500
		}
		return lossySender{}.file(i)
	}
	sendInLaps(t, files, punctually, spliced, func(u *uploads) { assert.Equal(t, positionsBut(files), u.positions()) })
}

func TestAStillPictureIsListedLapAfterLap(t *testing.T) {
	const files = 24
	still := func(i int) []byte { return lossySender{resetsClock: true}.file(min(i, 1)) }
	sendInLaps(t, files, punctually, still, func(u *uploads) { assert.Equal(t, positionsBut(files), u.positions()) })
}

// See journal/bugs/uploads/fault-outlasts-a-lap.md, for this test and the next.
func TestALoopThatRepeatsItsVeryFirstFileIsListedLapAfterLap(t *testing.T) {
	const symptom, files = "its second lap was taken for retries", 12
	if !knownbug.Fails(t, symptom) {
		loop := func(i int) []byte { return lossySender{resetsClock: true}.file(i % 2) }
		sendInLaps(t, files, punctually, loop, func(u *uploads) { assert.Len(t, u.positions(), files, symptom) })
	}
}

func TestAStallOfJustOneLapMakesNoGaps(t *testing.T) {
	const symptom, files = "the stall was taken for a lost lap", 12
	if !knownbug.Fails(t, symptom) {
		second := func(i int) int { return 2*i + i/7*8 }
		sendInLaps(t, files, second, lossySender{resetsClock: true}.file, func(u *uploads) { assert.Equal(t, positionsBut(files), u.positions(), symptom) })
	}
}
