package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

func withShare(t *testing.T, e *validate.Expectation, percent uint8) *validate.Expectation {
	statement := e.Source
	statement.KeyframeShare = percent
	again, err := Expect(FFmpeg, &statement, e.Data)
	require.NoError(t, err)
	return again
}

// The share is the sender's word. Noise is the picture on which a wrong one costs the most bits.
func TestNoKeyframeShareBreaksTheBitrate(t *testing.T) {
	t.Parallel()
	noise := expect(t, FFmpeg, command(t, nil, "-f lavfi -i testsrc2=s=214x120:r=30,noise=alls=40:allf=t -t 2 -c:v libx264 -preset ultrafast -qp 20 -f mpegts -"), 0, 60)
	for _, share := range []uint8{1, fixedShare + 1, textShare - 1, stillShare - 1, stillShare, 255} {
		outputs, err := runAll(t.Context(), installed(t), withShare(t, noise, share), small, proof.Profile{Height: 16, Kbps: 1}, proof.Profile{Height: 16, Kbps: 1 << 30})
		require.NoError(t, err, "a share of %d", share)
		bytes := 0
		for _, frame := range scan(t, outputs[0]).Video.Frames() {
			bytes += len(frame.Data)
		}
		require.InEpsilon(t, small.Kbps, bytes*8/2000, 0.15, "a share of %d", share)
	}
}

func TestASourceWithoutAShareIsMeasured(t *testing.T) {
	t.Parallel()
	data := command(t, nil, "-f lavfi -i testsrc2=s=214x120:d=0.01,loop=29:1,setpts=N/30/TB -r 30 -c:v libx264 -f mpegts -")
	still := expect(t, FFmpeg, data, 0, 30)
	measured := proof.Sum(run(t, installed(t), still, small))
	require.Equal(t, proof.Sum(run(t, installed(t), withShare(t, still, 50), small)), measured)
	require.NotEqual(t, proof.Sum(run(t, installed(t), withShare(t, still, 10), small)), measured)
}

// A referee goes by the source's share, and would make other bytes.
func TestAShareThatTheSourceDoesNotRepeatGetsNoOutput(t *testing.T) {
	source := withShare(t, expect(t, FFmpeg, clip.Segment(0), 0, 5), 10)
	header := source.Source.Header()
	header.KeyframeShare = 50
	_, err := start(t.Context(), installed(t), header, small).finish(source)
	require.ErrorIs(t, err, ErrBadSource)
}
