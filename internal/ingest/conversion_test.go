package ingest_test

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// silentOpus lasts 20 ms.
var silentOpus = []byte{0xf8, 0xff, 0xfe}

// A laggingConverter keeps four frames until more comes, or its input ends, as ffmpeg does.
type laggingConverter struct{}

func (laggingConverter) Start(ctx context.Context, _ bool) (io.WriteCloser, io.ReadCloser, error) {
	input, toInput := io.Pipe()
	fromOutput, output := io.Pipe()
	context.AfterFunc(ctx, func() { input.Close(); output.Close() })
	go func() {
		defer output.Close()
		frame := aac.SilenceLike([]byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x1f, 0xfc, 0})
		var n int
		var err error
		for buffer, owed := make([]byte, 1<<16), -3*aac.BlockSamples; err == nil; {
			if n, err = input.Read(buffer); err != nil {
				owed += 5 * aac.BlockSamples
			}
			for owed += 960 * bytes.Count(buffer[:n], silentOpus); owed >= aac.BlockSamples; owed -= aac.BlockSamples {
				_, _ = output.Write(frame)
			}
		}
	}()
	return toInput, fromOutput, nil
}

func TestAStalledSegmentHasTheSoundThatWasBeingConverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(pipeline)
		server := ingest.NewServer(p)
		server.Sound = laggingConverter{}
		b, err := server.Begin(t.Context(), ingest.Request{StreamKey: key, Protocol: ingest.ProtocolWHIP})
		require.NoError(t, err)
		b.Feed(func() error {
			for i := range 160 {
				assert.NoError(t, b.Add(mpegts.Opus, mpegts.Frame{PTS: mpegts.Time(i * 20 * mpegts.TicksPerMs), Data: silentOpus}))
				assert.NoError(t, b.Advance(false))
				b.Await(func() { time.Sleep(20 * time.Millisecond) })
			}
			b.Await(func() { time.Sleep(3 * time.Second) })
			return ingest.ErrFinished
		})
		require.NoError(t, b.Finish())
		listed := p.listed()
		require.Len(t, listed, 2)
		require.EqualValues(t, 3200, listed[0].Source.DurationMs+listed[1].Source.DurationMs)
	})
}
