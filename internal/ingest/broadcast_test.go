package ingest_test

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/publisher"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

// piece returns the i-th stretch of a stream at 30 frames a second. It starts at a keyframe.
func piece(i, lengthMs int) []byte {
	times := make([]mpegts.Time, lengthMs*30/1000)
	for k := range times {
		times[k] = mpegts.Time(i*lengthMs*mpegts.TicksPerMs + k*3000)
	}
	return filler.Fill(uint64(i), 640, 360, times, 0)
}

// play sends that many segments through a pipe, with a pause before each.
func play(t *testing.T, p *pipeline, segments int, pause time.Duration) error {
	stream, feed := io.Pipe()
	defer stream.Close()
	go func() {
		defer feed.Close()
		for i := range segments {
			select {
			case <-time.After(pause):
				_, _ = feed.Write(piece(i, 2000))
			case <-t.Context().Done():
			}
		}
	}()
	return publisher.ServePipe(t.Context(), ingest.NewServer(p), key, stream)
}

// busy returns a pipeline that takes that long over a segment, and notes the most that it had at once.
func busy(work time.Duration, most *atomic.Int32) *pipeline {
	var now atomic.Int32
	return &pipeline{submit: func(submitted) error {
		most.Store(max(most.Load(), now.Add(1)))
		time.Sleep(work)
		now.Add(-1)
		return nil
	}}
}

func TestAStreamInRealTimeNeverWaitsForSlowSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var most atomic.Int32
		p := busy(5500*time.Millisecond, &most)
		require.NoError(t, play(t, p, 20, 2*time.Second))
		require.Len(t, p.listed(), 20)
		assert.EqualValues(t, 3, most.Load())
		assert.Equal(t, 38*time.Second, p.listed()[19].Ingested.Sub(p.listed()[0].Ingested))
	})
}

func TestAFastStreamIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var most atomic.Int32
		p, began := busy(100*time.Millisecond, &most), time.Now()
		require.NoError(t, play(t, p, 140, 0))
		assert.Equal(t, 140*60, p.frames())
		assert.EqualValues(t, 1, most.Load())
		assert.Equal(t, time.Second, p.listed()[10].Ingested.Sub(began), "at first it goes as fast as the workers")
		assert.InDelta(t, (139*2-60)/1.1, time.Since(began).Seconds(), 1, "a minute ahead, it goes at about real time")
	})
}

func TestAStreamThatIsAheadWaitsForASlowSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pipeline{submit: func(s submitted) error {
			if s.Source.Position == 5 {
				time.Sleep(5 * time.Second)
			}
			return nil
		}}
		require.NoError(t, play(t, p, 8, 0))
		assert.Equal(t, 5*time.Second, p.listed()[6].Ingested.Sub(p.listed()[5].Ingested))
	})
}

func TestABroadcastOutlivesAnEmptyAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		p := &pipeline{submit: func(submitted) error {
			if age := time.Since(began); age > 7*time.Second && age < 607*time.Second {
				return ingest.ErrNoFunds
			}
			return nil
		}}
		require.ErrorIs(t, play(t, p, 305, 2*time.Second), ingest.ErrNoFunds, "the end says that not all was taken")
		require.Len(t, p.listed(), 5)
		for i, s := range p.listed() {
			assert.EqualValues(t, i, s.Source.Position, "no position is left for a gap")
			assert.Equal(t, i == 2, s.Source.Discontinuity)
		}
	})
}

func TestAShortOutageLosesNoSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		p := &pipeline{submit: func(submitted) error {
			if age := time.Since(began); age > 5*time.Second && age < 9*time.Second {
				return ingest.ErrUnavailable
			}
			return nil
		}}
		require.NoError(t, play(t, p, 8, 2*time.Second))
		assert.Equal(t, 8*60, p.frames())
	})
}

func TestABroadcastThatIsTooFarAheadStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pipeline{submit: func(s submitted) error {
			if s.Source.Broadcast == 1 && s.Source.Position >= 2 {
				return playview.ErrTooFarAhead
			}
			return nil
		}}
		require.NoError(t, play(t, p, 5, 2*time.Second))
		assert.Equal(t, 5*60, p.frames())
		assert.Equal(t, playview.Broadcast{Number: 2, Next: 5}, p.current)
		assert.Equal(t, []proof.Position{5}, p.ends)
	})
}

func TestABroadcastThatARestoreHasForgottenStartsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &pipeline{submit: func(s submitted) error {
			if s.Source.Broadcast == 1 && s.Source.Position >= 2 {
				return playview.ErrUnknownChannel
			}
			return nil
		}}
		require.NoError(t, play(t, p, 5, 2*time.Second))
		assert.Equal(t, 5*60, p.frames())
	})
}

func TestARefusalThatTimeCannotCureStopsTheBroadcast(t *testing.T) {
	for want, change := range map[error]func(*pipeline){
		playview.ErrFenced:     func(p *pipeline) { p.current.Number++ },
		ingest.ErrUnauthorized: func(p *pipeline) { p.revoked = true },
		ingest.ErrMalformed:    func(p *pipeline) { p.refusal = ingest.ErrMalformed },
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &pipeline{}
			time.AfterFunc(7*time.Second, func() { p.mu.Lock(); change(p); p.mu.Unlock() })
			require.ErrorIs(t, play(t, p, 50, 2*time.Second), want)
			assert.Len(t, p.listed(), 2)
			assert.Empty(t, p.ends)
		})
	}
}

func TestWhatIsNotMPEGTSIsRefused(t *testing.T) {
	for _, size := range []int{10, 1 << 20} {
		p := &pipeline{}
		err := publisher.ServePipe(t.Context(), ingest.NewServer(p), key, bytes.NewReader(bytes.Repeat([]byte("words "), size)))
		require.ErrorIs(t, err, ingest.ErrMalformed)
		assert.ErrorContains(t, err, "not MPEG-TS", fmt.Sprint(size))
	}
}

func TestVideoThatCannotBeDecodedIsRefusedWithItsCause(t *testing.T) {
	const keyframe, other = "\x00\x00\x01\x65\x88\x84", "\x00\x00\x01\x41\x9a\x84"
	for name, c := range map[string]struct {
		first, cause string
		seconds      int
		ends         bool
	}{
		"no parameter sets":            {keyframe, "SPS and PPS", 4, true},
		"no parameter sets, and going": {keyframe, "SPS and PPS", 12, false},
		"no keyframe":                  {other, "before its first keyframe", 4, true},
	} {
		t.Run(name, func(t *testing.T) {
			var video, audio []mpegts.Frame
			for i := range c.seconds * 30 {
				at, data := mpegts.Time(i*3000), other
				if i%60 == 0 {
					data = c.first
				}
				video = append(video, mpegts.Frame{PTS: at, DTS: at, Data: []byte(data)})
				audio = append(audio, mpegts.Frame{PTS: at, DTS: at, Data: []byte("\xff\xf1\x54\x80\x01\x1f\xfc\x00")})
			}
			var stream io.Reader = bytes.NewReader(mpegts.Write(mpegts.H264, video, audio))
			if !c.ends {
				silence, feed := io.Pipe()
				defer feed.Close()
				defer time.AfterFunc(10*time.Second, func() { feed.CloseWithError(io.ErrNoProgress) }).Stop()
				stream = io.MultiReader(stream, silence)
			}
			err := publisher.ServePipe(t.Context(), ingest.NewServer(&pipeline{}), key, stream)
			require.ErrorIs(t, err, ingest.ErrMalformed)
			assert.ErrorContains(t, err, c.cause)
		})
	}
}
