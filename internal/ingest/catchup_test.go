package ingest_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/httppush"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
)

// A lender has room for so many segments of backlogs in all, and takes so long to say that.
type lender struct {
	httppush.Gateway
	room  int
	takes time.Duration
	asked atomic.Int32
}

func (l *lender) ReserveBacklog(ctx context.Context, _ ingest.Request, segments int) int {
	l.asked.Add(1)
	select {
	case <-time.After(l.takes):
	case <-ctx.Done():
		return 0
	}
	segments = min(segments, l.room)
	l.room -= segments
	return segments
}

// stalling returns 40 s of a stream in real time, whose uplink carries nothing for a while. came says when what was captured at a time had come.
func stalling(from, stall time.Duration) (_ io.Reader, came func(captured time.Duration) time.Time) {
	stream, feed := io.Pipe()
	began := time.Now()
	came = func(captured time.Duration) time.Time {
		if captured >= from {
			captured = max(captured, from+stall)
		}
		return began.Add(captured)
	}
	go func() {
		defer feed.Close()
		for i, packet := range slices.Collect(slices.Chunk(piece(0, 40_000), mpegts.PacketBytes)) {
			time.Sleep(time.Until(came(time.Duration(i-2) * frameTime)))
			_, _ = feed.Write(packet)
		}
	}()
	return stream, came
}

// withWorkers has a pipeline make so many segments at a time, and requires each to be made within its 6 s.
func withWorkers(t *testing.T, p *pipeline, count int, each time.Duration) {
	workers := make(chan struct{}, count)
	p.submit = func(s submitted) error {
		workers <- struct{}{}
		time.Sleep(each)
		<-workers
		assert.Less(t, time.Since(s.Ingested), deadlines.Gap, "position %d became a gap", s.Source.Position)
		return nil
	}
}

func TestABacklogThatHasRoomIsDatedByItsArrivalWhereverTheStallFalls(t *testing.T) {
	for _, stall := range []time.Duration{5 * time.Second, 8 * time.Second, 13 * time.Second, 19 * time.Second} {
		for from := 6 * time.Second; from < 8*time.Second; from += 330 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				p := new(pipeline)
				withWorkers(t, p, 20, 3*time.Second)
				stream, came := stalling(from, stall)
				gateway := &lender{Gateway: p, room: 100, takes: 80 * time.Millisecond}
				require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(gateway), key, stream))
				assert.Equal(t, 1200, p.frames())
				assert.LessOrEqual(t, gateway.asked.Load(), int32(2))
				var captured time.Duration
				for _, s := range p.listed() {
					captured += time.Duration(s.Source.DurationMs) * time.Millisecond
					if captured < from-frameTime || captured > from+frameTime { // Only its silence ends the segment that the stall has cut short.
						assert.Less(t, s.Ingested.Sub(came(captured)), 100*time.Millisecond, "position %d, after a stall of %s from %s", s.Source.Position, stall, from)
					}
				}
			})
		}
	}
}

func TestABacklogWithTooLittleRoomLosesNoVideo(t *testing.T) {
	for name, c := range map[string]struct {
		workers, room int
		askingTakes   time.Duration
	}{"one slow worker": {1, 0, 0}, "two": {2, 2, 0}, "a gateway that does not answer": {1, 100, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := new(pipeline)
				withWorkers(t, p, c.workers, 1900*time.Millisecond)
				stream, _ := stalling(5800*time.Millisecond, 16*time.Second)
				require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(&lender{Gateway: p, room: c.room, takes: c.askingTakes}), key, stream))
				assert.Equal(t, 1200, p.frames())
			})
		})
	}
}

func TestAStreamThatHasNotStalledAsksForNoRoom(t *testing.T) {
	for name, stream := range map[string]func() io.Reader{
		"in real time":   func() io.Reader { stream, _ := stalling(0, 0); return stream },
		"a file at once": func() io.Reader { return bytes.NewReader(piece(0, 40_000)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := new(pipeline)
				withWorkers(t, p, 20, 3*time.Second)
				gateway := &lender{Gateway: p, room: 100}
				require.NoError(t, publisher.ServePipe(t.Context(), ingest.NewServer(gateway), key, stream()))
				assert.Zero(t, gateway.asked.Load())
			})
		})
	}
}

func TestUploadsAfterALongStallKeepTheirOwnSixSeconds(t *testing.T) {
	for _, fileMs := range []int{2000, 6000} {
		t.Run(fmt.Sprint(fileMs, " ms"), func(t *testing.T) {
			withUploads(t, func(u *uploads) {
				u.server = serveAt(ingest.NewServer(&lender{Gateway: member{u.group, 1}, room: 100}), member{u.group, 1})
				u.ok(0, piece(0, fileMs))
				withWorkers(t, u.pipeline, 20, 3*time.Second)
				time.Sleep(18 * time.Second)
				came, before := time.Now(), len(u.listed())
				var requests sync.WaitGroup
				for number := 1; number <= 18_000/fileMs; number++ {
					requests.Go(func() { u.ok(number, piece(number, fileMs)) })
					time.Sleep(time.Millisecond)
				}
				requests.Wait()
				require.Len(t, u.listed(), before+9)
				// The rest of the last file is ahead of real time, as that of any long file is.
				for _, s := range u.listed()[before:][:10-fileMs/2000] {
					assert.Less(t, s.Ingested.Sub(came), 100*time.Millisecond, "the 6 s of position %d began late", s.Source.Position)
				}
			})
		})
	}
}
