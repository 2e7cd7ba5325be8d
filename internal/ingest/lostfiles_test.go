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

func TestALostSecondFileIsAGapThoughTimestampsAreReset(t *testing.T) {
	const symptom = "the lost second file has no gap"
	sender, want := lossySender{lost: 1, wrap: 100}, []proof.Position{0, 2, 3, 4, 5, 6, 7}
	require.Equal(t, want, sender.listedPositions(t), "with timestamps that go on")
	sender.resetsClock = true
	require.Equal(t, want, sender.listedPositions(t), symptom)
}

// sentFiles has the positions that are listed, and the indexes of their files.
type sentFiles struct {
	positions []proof.Position
	files     []int
}

// send uploads files in real time, but for those that are late by so much. A negative time loses one.
func (s lossySender) send(t *testing.T, files int, name func(index int) string, late map[int]time.Duration) (sent sentFiles) {
	withUploads(t, func(u *uploads) {
		var requests sync.WaitGroup
		for i := range files {
			requests.Go(func() {
				if time.Sleep(late[i]); late[i] >= 0 {
					u.request(http.MethodPut, "/live/"+key+"/"+name(i), bytes.NewReader(s.file(i)))
				}
			})
			time.Sleep(2 * time.Second)
		}
		requests.Wait()
		for _, listed := range u.listed() {
			sent.positions = append(sent.positions, listed.Source.Position)
		}
		sent.files = u.filesListed(s, files)
	})
	return sent
}

func positionsBut(count int, gaps ...int) (positions []proof.Position) {
	for i := range count {
		if !slices.Contains(gaps, i) {
			positions = append(positions, proof.Position(i))
		}
	}
	return positions
}

func TestLostAndPassedFilesAreGapsThoughTimestampsAreReset(t *testing.T) {
	const files = 16
	for _, id := range []string{"@1/", ""} {
		name := func(i int) string { return fmt.Sprintf("%s%d.ts", id, i) }
		for first := 1; first < files-3; first++ {
			for _, second := range []int{first, first + 1, first + 2} {
				sent := lossySender{resetsClock: true}.send(t, files, name, map[int]time.Duration{first: -1, second: 7 * time.Second})
				assert.Equal(t, positionsBut(files, first, second), sent.positions, "id %q, without %d and %d", id, first, second)
			}
		}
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
			assert.Equal(t, positionsBut(files), lossySender{resetsClock: true}.send(t, files, name, map[int]time.Duration{late: 1300 * time.Millisecond}).positions, name(late))
		}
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

func TestALostFileIsOneGapThoughItsSendersAddressKeepsChanging(t *testing.T) {
	const files, lost = 22, 4
	for name, address := range map[string]func(i int) string{
		"a second proxy": func(i int) string { return fmt.Sprintf("203.0.113.7, 198.51.100.%d", i%7) },
		"a port":         func(i int) string { return fmt.Sprintf("203.0.113.7:%d", 40000+i) },
		"a move":         func(i int) string { return fmt.Sprintf("203.0.113.%d", min(i/(lost+1), 1)) },
		"a pool":         func(i int) string { return fmt.Sprintf("203.0.113.%d", i%5) },
	} {
		for _, sender := range []lossySender{{wrap: files}, {wrap: 5}, {wrap: files, resetsClock: true}} {
			withUploads(t, func(u *uploads) {
				var requests sync.WaitGroup
				for i := range files {
					if i != lost {
						requests.Go(func() { u.put(i%sender.wrap, sender.file(i), "X-Forwarded-For", address(i)) })
					}
					time.Sleep(2 * time.Second)
				}
				requests.Wait()
				assert.Equal(t, positionsBut(files, lost), u.positions(), "%s, %+v", name, sender)
			})
		}
	}
}
