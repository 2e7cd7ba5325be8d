package ingest_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/clip"
)

// connection sends data at once, is silent for a while, and then breaks.
func connection(t *testing.T, p ingest.Pipeline, data []byte, silence time.Duration) error {
	b, err := ingest.NewServer(p).Begin(t.Context(), ingest.Request{StreamKey: key, Protocol: ingest.ProtocolSRT})
	require.NoError(t, err)
	pieces, end := make(chan []byte), io.ErrUnexpectedEOF
	time.AfterFunc(silence, func() { close(pieces) })
	b.Feed(func() error { return b.ReadTS(data, pieces, &end) })
	return b.Finish()
}

// An occupied pipeline has another sender on air.
type occupied struct{ *pipeline }

func (o occupied) Start(ctx context.Context, s ingest.Start) (playview.Broadcast, error) {
	if s.Gone {
		return playview.Broadcast{}, playview.ErrFenced
	}
	return o.pipeline.Start(ctx, s)
}

func TestWhatADeadConnectionLeftTakesTheChannelFromNobody(t *testing.T) {
	for _, silence := range []time.Duration{0, 5 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			p := new(pipeline)
			require.Error(t, connection(t, occupied{p}, piece(0, 1000), silence))
			assert.Zero(t, p.current.Number, "after %s", silence)
		})
	}
	synctest.Test(t, func(t *testing.T) {
		p := new(pipeline)
		require.Error(t, connection(t, p, piece(0, 1000), time.Second))
		assert.Equal(t, 30, p.frames(), "it is listed on a channel that is free")
	})
}

func TestASilentEncodersLastFramesAreListedInTimeOrNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, sent := new(pipeline), time.Now()
		require.Error(t, connection(t, p, append(clip.Segment(0), clip.Segment(1)...), time.Minute))
		for _, s := range p.listed() {
			assert.Less(t, s.Ingested.Sub(sent), deadlines.Gap)
		}
		assert.InDelta(t, 2*clip.SegmentFrames, p.frames(), 5, "only those that B-frames could still precede are lost")
	})
}

func TestACallThatRunsOutOfTimeSaysWhyItsTriesFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused := fmt.Errorf("%w: %w", ingest.ErrUnavailable, errors.New("connection refused"))
		require.Equal(t, refused, ingest.Persist(t.Context(), func(ctx context.Context) error {
			select {
			case <-time.After(6 * time.Second):
				return refused
			case <-ctx.Done():
				return ctx.Err()
			}
		}))
	})
}

func TestPaddingDoesNotKeepAStalledSegmentOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(pipeline)
		b, err := ingest.NewServer(p).Begin(t.Context(), ingest.Request{StreamKey: key, Protocol: ingest.ProtocolSRT})
		require.NoError(t, err)
		pieces, end := make(chan []byte), io.ErrUnexpectedEOF
		go func() {
			defer close(pieces)
			for range 300 {
				time.Sleep(10 * time.Millisecond)
				pieces <- append([]byte{0x47, 0x1f, 0xff, 0x10}, make([]byte, 184)...)
			}
			assert.InDelta(t, 2*clip.SegmentFrames, p.frames(), 5)
			assert.Len(t, p.listed(), 2)
		}()
		b.Feed(func() error { return b.ReadTS(append(clip.Segment(0), clip.Segment(1)...), pieces, &end) })
		require.Error(t, b.Finish())
	})
}
