package engine

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

func TestASegmentThatHasJustBegunWaitsForOneThatIsDue(t *testing.T) {
	t.Parallel()
	e, early, due := expect(t, FFmpeg, clip.Segment(0), 0, 60), installed(t), installed(t)
	early.turns = &turns{cores: 1}
	due.turns = early.turns
	var started func() string
	early.path, started = sleeper(t)
	prefixes := enginetest.Prefixes(e)
	header := e.Source.Header()
	header.NominalMs, header.KeyframeShare = 1_000_000, 10
	start(t.Context(), early, header, small).Write(prefixes[10])
	proc := started()
	awaitStopped := func(stopped bool) {
		require.Eventually(t, func() bool {
			stat, _ := os.ReadFile(proc + "/stat")
			return strings.Contains(string(stat), ") T ") == stopped
		}, 20*time.Second, time.Millisecond)
	}

	gate := t.TempDir() + "/open"
	due.path = script(t, "until [ -e "+gate+" ]; do sleep 0.01; done; exec "+due.path+` "$@"`)
	s := start(t.Context(), due, e.Source.Header(), small)
	s.Close(e)
	awaitStopped(true)
	require.NoError(t, os.WriteFile(gate, nil, 0o600))
	outputs, err := s.finish(e)
	require.NoError(t, err)
	require.Equal(t, proof.Sum(run(t, installed(t), e, small)), proof.Sum(outputs[0]))
	awaitStopped(false)
}

func TestPausesChangeNoByte(t *testing.T) {
	t.Parallel()
	e, engine := expect(t, FFmpeg, clip.Segment(0), 0, 60), layouts(t)["over a pipe"]
	want := proof.Sum(run(t, engine, e, small))
	engine.turns = &turns{cores: 1}
	sessions := make([]*session, 3)
	for i := range sessions {
		sessions[i] = start(t.Context(), engine, e.Source.Header(), small)
	}
	// Each in turn gets ahead of the others.
	for i, p := range enginetest.Prefixes(e) {
		sessions[i/5%len(sessions)].Write(p)
		time.Sleep(5 * time.Millisecond)
	}
	for _, s := range sessions {
		outputs, err := s.finish(e)
		require.NoError(t, err)
		require.Equal(t, want, proof.Sum(outputs[0]))
	}
}
