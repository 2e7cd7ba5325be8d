package ingest_test

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// A pacedKeeper gives sources turns as a sender does, and takes so long over each.
type pacedKeeper struct {
	*keeper
	turns *rate.Limiter
	each  time.Duration
}

func (k pacedKeeper) KeepSource(ctx context.Context, s ingest.KeptSource) error {
	select {
	case <-time.After(k.turns.Reserve().Delay()):
	case <-ingest.Urgency(ctx):
	case <-ctx.Done():
	}
	select {
	case <-time.After(k.each):
		return k.keeper.KeepSource(ctx, s)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// playThroughPause sends 40 segments of 1 Mbit/s to a server with memory for a few, which sleeps from 10 to 50 s.
// What is on time must be listed within 6 s of its true arrival.
func playThroughPause(t *testing.T, k *keeper, keepTakes time.Duration) *pipeline {
	const segments, from, pause = 40, 10 * time.Second, 40 * time.Second
	p, began := new(pipeline), time.Now()
	p.submit = func(s submitted) error {
		if time.Sleep(300 * time.Millisecond); time.Since(s.Ingested) >= deadlines.Gap {
			return errTooLate
		}
		assert.Less(t, time.Since(began), time.Duration(s.Source.Position+2)*deadlines.SegmentLength+deadlines.Gap, "position %d was listed late", s.Source.Position)
		return nil
	}
	server := ingest.NewServerWithin(slowFleet{p}, budget.New(4<<20))
	server.Memory.Reclaim, server.Keeper = server.MakeRoom, pacedKeeper{k, rate.NewLimiter(1, 1), keepTakes}
	server.Slept = func() (total, lately time.Duration) { return min(max(time.Since(began)-from, 0), pause), 0 }
	stream, feed := io.Pipe()
	defer stream.Close()
	go func() {
		defer feed.Close()
		for i := range segments {
			times := make([]mpegts.Time, 60)
			for n := range times {
				times[n] = mpegts.Time((60*i + n) * 3000)
			}
			packets := slices.Collect(slices.Chunk(filler.Fill(uint64(i), 640, 360, times, 250<<10), 100*mpegts.PacketBytes))
			for n, data := range packets {
				due := time.Duration(i*len(packets)+n) * deadlines.SegmentLength / time.Duration(len(packets))
				if due >= from {
					due = max(due, from+pause)
				}
				time.Sleep(time.Until(began.Add(due)))
				_, _ = feed.Write(data)
			}
		}
	}()
	require.False(t, ingest.OutOfMemory(publisher.ServePipe(t.Context(), server, key, stream)), "the encoder was dropped")
	require.Less(t, time.Since(began), segments*deadlines.SegmentLength+deadlines.Gap, "it never caught up")
	time.Sleep(10 * time.Minute)
	require.Zero(t, server.Memory.Used())
	return p
}

func TestABacklogThatMemoryCannotHoldWaitsInItsSocket(t *testing.T) {
	for _, keepTakes := range []time.Duration{20 * time.Millisecond, 1700 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			k := new(keeper)
			p := playThroughPause(t, k, keepTakes)
			require.Equal(t, 40*60, p.frames()+k.frames())
		})
	}
}

func TestABacklogThatNobodyKeepsDoesNotCostTheEncoder(t *testing.T) {
	for _, k := range []*keeper{{notRecorded: true}, {back: time.Date(2001, 1, 1, 0, 0, 0, 0, time.UTC)}} {
		synctest.Test(t, func(t *testing.T) {
			require.Greater(t, playThroughPause(t, k, 0).frames(), 10*60)
		})
	}
}
