package engine

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/internal/worker/turns"
	"github.com/tombola-live/tombola/proof"
)

func TestAPipelineIsStoppedAndGoesOn(t *testing.T) {
	tier.System(t)
	t.Parallel()
	e, engine := expect(t, FFmpeg, clip.Segment(0), 0, 60), installed(t)
	var started func() string
	engine.path, started = sleeper(t)
	transcoder := StartWhole(engine, e, []Rendition{{Ctx: t.Context(), Profile: small, Done: func([]byte, error) {}}}).(*transcoder)
	proc := started()
	for _, stopped := range []bool{true, false} {
		require.Eventually(t, func() bool {
			if p := transcoder.encoder.(*ffmpegEncoder).pipeline.Load(); p != nil {
				p.setPace(stopped, false)
			}
			stat, _ := os.ReadFile(proc + "/stat")
			return strings.Contains(string(stat), ") T ") == stopped
		}, 20*time.Second, time.Millisecond)
	}
}

func TestPausesChangeNoByte(t *testing.T) {
	tier.System(t)
	t.Parallel()
	e, engine := expect(t, FFmpeg, clip.Segment(0), 0, 60), layouts(t)["over a pipe"]
	want := proof.Sum(run(t, engine, e, small))
	engine.turns = turns.New(1)
	sessions := make([]*session, 3)
	for i := range sessions {
		sessions[i] = start(t.Context(), engine, e.Source.Header(), small)
	}
	// The last goes on arriving while the others, which are whole, are due.
	sessions[0].Close(e)
	sessions[1].Close(e)
	for _, p := range enginetest.Prefixes(e) {
		sessions[2].Write(p)
		time.Sleep(5 * time.Millisecond)
	}
	for _, s := range sessions {
		outputs, err := s.finish(e)
		require.NoError(t, err)
		require.Equal(t, want, proof.Sum(outputs[0]))
	}
}
