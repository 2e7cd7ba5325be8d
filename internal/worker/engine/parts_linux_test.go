package engine

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// A part is signed before its run has ended, so what would spoil a run must show before the run releases one.

func firstPart(t *testing.T) *validate.Part {
	return earliestParts(t, FFmpeg, expect(t, FFmpeg, clip.Segment(0), 0, 60))[0]
}

func TestNoPartFromAnFFmpegThatWasReplacedAsItStarted(t *testing.T) {
	onPath(t, `/bin/touch "$0"; exec `+installed(t).path+` "$@"`)
	engine, err := New(&identity.Network{Engine: FFmpeg})
	require.NoError(t, err)
	require.False(t, Replaced(engine))
	_, err = RunToMark(t.Context(), engine, firstPart(t), partLadder[0])
	require.ErrorIs(t, err, ErrReplaced)
}

func TestNoPartFromAnFFmpegThatLacksMemory(t *testing.T) {
	t.Parallel()
	engine := installed(t)
	engine.path = script(t, `echo "[h264 @ 0x1] [error] get_buffer() failed" >&2; exec /bin/sleep 600`)
	_, err := RunToMark(t.Context(), engine, firstPart(t), partLadder[0])
	require.ErrorContains(t, err, "get_buffer() failed")
	require.NotErrorIs(t, err, ErrBadSource)
}

// An ffmpeg that heeded the signal would flush its decoder, whose next picture is not the next one to be shown.
func TestASignalToStopDoesNotMakeFFmpegFlushItsPictures(t *testing.T) {
	t.Parallel()
	var pid atomic.Int64
	engine, source := installed(t), expect(t, FFmpeg, clip.Segment(0), 0, 60)
	engine.inspect = func(_ context.Context, started int) error { pid.Store(int64(started)); return nil }
	s, prefixes := start(t.Context(), engine, source.Source.Header(), small), enginetest.Prefixes(source)
	half := prefixes[len(prefixes)/2]
	s.Write(half)
	require.NoError(t, s.await(half.Ms))
	require.Positive(t, pid.Load())
	require.NoError(t, syscall.Kill(int(pid.Load()), syscall.SIGTERM))
	outputs, err := s.finish(source)
	require.NoError(t, err)
	require.Equal(t, proof.Sum(run(t, installed(t), source, small)), proof.Sum(outputs[0]))
}
