package ingest_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// This file has uploaders whose numbers wrap. A lap is one round of their numbers.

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
			assert.Equal(t, positionsBut(files), u.positions())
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

func TestAStallOfJustOneLapMakesNoGaps(t *testing.T) {
	const files = 12
	second := func(i int) int { return 2*i + i/7*8 }
	sendInLaps(t, files, second, lossySender{resetsClock: true}.file, func(u *uploads) { assert.Equal(t, positionsBut(files), u.positions()) })
}

func TestALapThatIsMissingAmongHeldUploadsGetsItsGaps(t *testing.T) {
	withUploads(t, func(u *uploads) {
		send := func(i int) { u.ok(i%4, lossySender{}.file(i)) }
		for i := range 9 {
			send(i)
			time.Sleep(2 * time.Second)
		}
		time.Sleep(12 * time.Second)
		send(9)
		send(15)
		assert.Equal(u.t, positionsBut(16, 10, 11, 12, 13, 14), u.positions())
	})
}

func TestTimestampsGiveTheGapsWhereverInALapFilesAreLost(t *testing.T) {
	const files, lap = 24, 4
	for _, id := range []string{"@1/", ""} {
		for first := 1; first <= 2*lap; first++ {
			for count := 1; count <= 2*lap+1; count++ {
				late, lost := map[int]time.Duration{}, []int{}
				for i := first; i < first+count; i++ {
					late[i], lost = -1, append(lost, i)
				}
				name := func(i int) string { return fmt.Sprintf("%s%d.ts", id, i%lap) }
				assert.Equal(t, positionsBut(files, lost...), lossySender{}.send(t, files, name, late).positions, "id %q, without %v", id, lost)
			}
		}
	}
}

// The tests from here on hold uploaders that also reset their timestamps to what the manual says: files are listed as they come, and no gap is inferred.

// filesListed returns the indexes of a sender's files in the playlist's order.
func (u *uploads) filesListed(sender lossySender, files int) (listed []int) {
	indexOf := map[string]int{}
	for i := range files {
		eachFrame(u.t, sender.file(i), func(tail string, _ mpegts.Frame) { indexOf[tail] = i })
	}
	for _, s := range u.listed() {
		eachFrame(u.t, s.Data, func(tail string, _ mpegts.Frame) {
			if i, known := indexOf[tail]; known {
				listed = append(listed, i)
			}
		})
	}
	return slices.Compact(listed)
}

func TestWithResetTimestampsAllThatComesAfterAWrapIsListedWithNoGaps(t *testing.T) {
	const files, lap = 20, 4
	for _, id := range []string{"@1/", ""} {
		for lowest := range 2 {
			for first := lap; first <= 2*lap; first++ {
				for count := 1; count <= 2*lap; count++ {
					late, want := map[int]time.Duration{}, []int{}
					for i := range files {
						if first <= i && i < first+count {
							late[i] = -1
						} else {
							want = append(want, i)
						}
					}
					name := func(i int) string { return fmt.Sprintf("%s%d.ts", id, lowest+i%lap) }
					sent := lossySender{resetsClock: true}.send(t, files, name, late)
					assert.Equal(t, want, sent.files, "id %q, from %d, without %d from %d on", id, lowest, count, first)
					assert.Equal(t, positionsBut(len(want)), sent.positions)
				}
			}
		}
	}
}

func TestWithResetTimestampsALateFileAfterAWrapIsListedOnceAsItComes(t *testing.T) {
	const files, lap, late = 16, 4, 9
	for behind := 1; behind <= lap+1; behind++ {
		name := func(i int) string { return fmt.Sprintf("%d.ts", i%lap) }
		sent := lossySender{resetsClock: true}.send(t, files, name, map[int]time.Duration{late: time.Duration(2*behind+1) * time.Second})
		want := []int{}
		for i := range files {
			if i != late {
				want = append(want, i)
			}
			if i == late+behind {
				want = append(want, late)
			}
		}
		assert.Equal(t, want, sent.files)
		assert.Equal(t, positionsBut(files), sent.positions)
	}
}

func TestWithResetTimestampsALateFileAfterAWrapIsNotListedOutOfOrder(t *testing.T) {
	const symptom = "a file was listed after a later one"
	if !knownbug.Fails(t, symptom) {
		name := func(i int) string { return fmt.Sprintf("%d.ts", i%4) }
		sent := lossySender{resetsClock: true}.send(t, 16, name, map[int]time.Duration{9: 3 * time.Second})
		assert.True(t, slices.IsSorted(sent.files), symptom)
	}
}

func TestARetryIsNotListedAgainThoughItsFileWentAheadOfAHeldOne(t *testing.T) {
	withUploads(t, func(u *uploads) {
		sender := lossySender{resetsClock: true}
		for i := range 9 {
			u.ok(i%4, sender.file(i))
			time.Sleep(2 * time.Second)
		}
		var held sync.WaitGroup
		held.Go(func() { assert.Equal(u.t, http.StatusOK, u.asMade("1.ts", sender.file(9))) })
		time.Sleep(time.Second)
		u.ok(2, sender.file(10))
		held.Wait()
		time.Sleep(time.Second)
		u.ok(2, sender.file(10))
		assert.Len(u.t, u.positions(), 11)
	})
}

func TestALoopThatRepeatsItsVeryFirstFileIsListedAgainWithin30Seconds(t *testing.T) {
	const lap, retried = 4, 16
	loop := func(i int) []byte { return lossySender{resetsClock: true}.file(i % 2) }
	sendInLaps(t, retried+lap, punctually, loop, func(u *uploads) { assert.Len(t, u.listed(), 2*lap) })
}
