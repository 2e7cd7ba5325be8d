package ingest_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// A lossySender uploads eight different files in real time, of which one never arrives.
type lossySender struct {
	lost, wrap  int
	resetsClock bool
}

func (s lossySender) listedPositions(t *testing.T) (positions []proof.Position) {
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		for i := range 8 {
			if i != s.lost {
				requests.Go(func() { u.okAs(fmt.Sprintf("@1/%d.ts", i%s.wrap), s.file(i)) })
			}
			time.Sleep(2 * time.Second)
		}
		requests.Wait()
		positions = u.positions()
	})
	return positions
}

func (s lossySender) file(index int) []byte {
	times := make([]mpegts.Time, 60)
	first := index * len(times)
	if s.resetsClock {
		first = 0
	}
	for k := range times {
		times[k] = mpegts.Time((first + k) * 3000)
	}
	return filler.Fill(uint64(index), 640, 360, times, 2*len(times)*mpegts.PacketBytes)
}

func TestAFileLostAtAWrapIsAGapThoughTimestampsAreReset(t *testing.T) {
	const symptom = "the file that was lost at the wrap has no gap"
	sender, want := lossySender{lost: 4, wrap: 5}, []proof.Position{0, 1, 2, 3, 5, 6, 7}
	require.Equal(t, want, sender.listedPositions(t), "with timestamps that go on")
	sender.resetsClock = true
	require.Equal(t, want, sender.listedPositions(t), symptom)
}

func TestALostSecondFileIsAGapThoughTimestampsAreReset(t *testing.T) {
	const symptom = "the lost second file has no gap"
	sender, want := lossySender{lost: 1, wrap: 100}, []proof.Position{0, 2, 3, 4, 5, 6, 7}
	require.Equal(t, want, sender.listedPositions(t), "with timestamps that go on")
	sender.resetsClock = true
	require.Equal(t, want, sender.listedPositions(t), symptom)
}

// sendReset uploads files with reset timestamps in real time, but for those that are late by so much. A negative time loses one.
func sendReset(t *testing.T, files int, name func(index int) string, late map[int]time.Duration) (listed []proof.Position) {
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		for i := range files {
			requests.Go(func() {
				if time.Sleep(late[i]); late[i] >= 0 {
					u.request(http.MethodPut, "/live/"+key+"/"+name(i), bytes.NewReader(lossySender{resetsClock: true}.file(i)))
				}
			})
			time.Sleep(2 * time.Second)
		}
		requests.Wait()
		listed = u.positions()
	})
	return listed
}

func positionsBut(count int, gaps ...int) (positions []proof.Position) {
	for i := range count {
		if !slices.Contains(gaps, i) {
			positions = append(positions, proof.Position(i))
		}
	}
	return positions
}

func TestAnyLostFilesAreGapsThoughTimestampsAreResetAndNumbersWrap(t *testing.T) {
	const files, wrap = 16, 6
	for _, id := range []string{"@1/", ""} {
		name := func(i int) string { return fmt.Sprintf("%s%d.ts", id, i%wrap) }
		for first := 1; first < files-3; first++ {
			for _, second := range []int{first, first + 1, first + 2} {
				listed := sendReset(t, files, name, map[int]time.Duration{first: -1, second: -1})
				assert.Equal(t, positionsBut(files, first, second), listed, "id %q, without %d and %d", id, first, second)
			}
		}
	}
}

func TestAFileThatWasPassedOverAtAWrapStaysAGapThoughTimestampsAreReset(t *testing.T) {
	const files, wrap = 18, 6
	name := func(i int) string { return fmt.Sprintf("@1/%d.ts", i%wrap) }
	for _, passed := range []int{wrap - 1, wrap, 2*wrap - 1, 2 * wrap} {
		assert.Equal(t, positionsBut(files, passed), sendReset(t, files, name, map[int]time.Duration{passed: 4500 * time.Millisecond}), "file %d", passed)
	}
}

func TestALateFileWithResetTimestampsMakesNoGap(t *testing.T) {
	const files = 12
	clock := func(layout string) func(int) string {
		return func(i int) string {
			return "@1/" + time.Date(2030, 1, 1, 8, 59, 50+2*i, 0, time.UTC).Format(layout) + ".ts"
		}
	}
	for _, name := range []func(int) string{clock("150405"), clock("20060102150405"), func(i int) string { return fmt.Sprintf("%d.ts", i%5) }} {
		for late := 1; late < files; late++ {
			assert.Equal(t, positionsBut(files), sendReset(t, files, name, map[int]time.Duration{late: 1300 * time.Millisecond}), name(late))
		}
	}
}

func TestLapsMayBeginAtOneAndBeLostWhole(t *testing.T) {
	const files, lap = 18, 4
	for lowest := range 2 {
		name := func(i int) string { return fmt.Sprintf("@1/%d.ts", lowest+i%lap) }
		assert.Equal(t, positionsBut(files), sendReset(t, files, name, map[int]time.Duration{2 * lap: 1200 * time.Millisecond}), "from %d", lowest)
		assert.Equal(t, positionsBut(files, 2*lap), sendReset(t, files, name, map[int]time.Duration{2 * lap: -1}), "from %d", lowest)
		assert.Equal(t, positionsBut(files, 9, 10, 11, 12), sendReset(t, files, name, map[int]time.Duration{9: -1, 10: -1, 11: -1, 12: -1}), "from %d", lowest)
	}
}

func TestARetryThatHasTheNextNumberAgainIsNotListedAgain(t *testing.T) {
	const files, lap, retried = 9, 4, 2
	for _, afterMs := range []int{6100, 7000, 7800, 14_500} {
		withUploads(t, func(u *uploads) {
			send := func(i int) { u.okAs(fmt.Sprintf("@1/%d.ts", i%lap), lossySender{resetsClock: true}.file(i)) }
			var requests sync.WaitGroup
			for i := range files {
				if requests.Go(func() { send(i) }); i == retried {
					requests.Go(func() { time.Sleep(time.Duration(afterMs) * time.Millisecond); send(i) })
				}
				time.Sleep(2 * time.Second)
			}
			requests.Wait()
			assert.Equal(t, positionsBut(files), u.positions(), "retried after %d ms", afterMs)
		})
	}
}

// See journal/bugs/uploads/fault-outlasts-a-lap.md.
func TestAFileThatComesAWholeLapLateIsNotListedThoughTimestampsAreReset(t *testing.T) {
	const symptom, files, lap, late = "the late file was listed in another's place", 16, 4, 9
	if knownbug.Fails(t, symptom) {
		return
	}
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		for i := range files {
			requests.Go(func() {
				if i == late {
					time.Sleep(lap*2*time.Second - 100*time.Millisecond)
				}
				w := u.put(i%lap, lossySender{resetsClock: true}.file(i))
				assert.Equal(u.t, i != late, w.Code == http.StatusOK, symptom)
			})
			time.Sleep(2 * time.Second)
		}
		requests.Wait()
	})
}
