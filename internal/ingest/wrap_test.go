package ingest_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// See journal/bugs/uploads/wrapped-numbers-restart.md.

const wrapAt = 5

// sendWrapped streams files of these lengths in seconds as ffmpeg does: each request begins as the last ends, and waits for no answer.
func sendWrapped(u *uploads, lengths []int) (frames int) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for i, seconds := range lengths {
		times := make([]mpegts.Time, 30*seconds)
		for k := range times {
			times[k] = mpegts.Time((frames + k) * 3000)
		}
		frames += len(times)
		data := filler.Fill(uint64(i), 640, 360, times, 2*len(times)*mpegts.PacketBytes)
		body, feed := io.Pipe()
		requests.Go(func() {
			defer body.Close()
			w := u.request(http.MethodPut, fmt.Sprintf("/live/%s/%d.ts", key, i%wrapAt), body)
			assert.Equal(u.t, http.StatusOK, w.Code, "file %d: %s", i, w.Body)
		})
		for part := range slices.Chunk(data, len(data)/(10*seconds)+1) {
			time.Sleep(100 * time.Millisecond)
			_, _ = feed.Write(part)
		}
		time.AfterFunc(time.Millisecond, func() { _ = feed.Close() })
	}
	return frames
}

func TestALongFileBeforeAWrapIsListedWholeAndHoldsNothingUp(t *testing.T) {
	withUploads(t, func(u *uploads) {
		began := time.Now()
		frames := sendWrapped(u, []int{2, 2, 2, 2, 5, 1})
		assert.Equal(u.t, frames, u.frames())
		assert.WithinDuration(u.t, began.Add(14*time.Second), time.Now(), 500*time.Millisecond)
	})
}

func TestNoFileIsLostIfAGatewayIsPausedAcrossAWrap(t *testing.T) {
	// The files that lay unread are read in this order.
	for _, unread := range [][]int{{5}, {4, 5}, {5, 4}, {5, 6}, {6, 5}, {3, 4, 5}, {5, 4, 3}, {4, 5, 6}, {6, 5, 4}, {5, 6, 4}} {
		t.Run(fmt.Sprint(unread), func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				const files, length = 9, 2 * time.Second
				from, to := slices.Min(unread), slices.Max(unread)
				asleep, woke := time.Now().Add(time.Duration(from)*length-time.Millisecond), time.Now().Add(time.Duration(to)*length+1500*time.Millisecond)
				intake := ingest.NewServer(member{u.group, 1})
				intake.Slept = func() (total, lately time.Duration) {
					if since := time.Since(woke); since < 0 {
						return 0, 0
					} else if since < 100*time.Millisecond {
						lately = woke.Sub(asleep)
					}
					return woke.Sub(asleep), lately
				}
				u.server = serveAt(intake, member{u.group, 1})
				var requests sync.WaitGroup
				for i := range files {
					requests.Go(func() {
						if order := slices.Index(unread, i); order >= 0 {
							time.Sleep(time.Until(woke) + time.Duration(order)*10*time.Millisecond)
						} else {
							time.Sleep(time.Duration(i) * length)
						}
						u.ok(i%wrapAt, piece(i, 2000))
					})
				}
				requests.Wait()
				for i := 1; i < files; i++ {
					u.ok(i%wrapAt, piece(i, 2000)) // Retries add nothing. The very first, after eight more, would begin the film again.
				}
				assert.Equal(u.t, files*60, u.frames())
			})
		})
	}
}

// ffmpeg's -reset_timestamps makes every file of a still picture the same, but for its first.
func TestAStillPictureWhoseClockBeginsAnewInEachFileGoesOnThoughItsNumbersWrap(t *testing.T) {
	withUploads(t, func(u *uploads) {
		const files = 4 * wrapAt
		times := make([]mpegts.Time, 60)
		for k := range times {
			times[k] = mpegts.Time(k * 3000)
		}
		for i := range files {
			seed := uint64(100 + i%wrapAt)
			if i%wrapAt < 2 {
				seed = uint64(i)
			}
			u.ok(i%wrapAt, filler.Fill(seed, 640, 360, times, 2*len(times)*mpegts.PacketBytes))
			time.Sleep(2 * time.Second)
		}
		assert.Equal(u.t, files*len(times), u.frames())
	})
}
