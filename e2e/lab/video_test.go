package lab_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/audit"
	"github.com/tombola-live/tombola/internal/testutil/mutant"
)

type videoReport struct {
	Video struct {
		Groups map[string]struct {
			Segments, Incomplete int
			FloorMs              float64 `json:"floor_ms"`
			Fit                  float64
		}
		Remade int
	}
	Violations []struct{ Rule, Evidence string }
	Audit      []audit.Tally
}

func runVideo(t *testing.T, flags ...string) (r videoReport, failure error) {
	dir := t.TempDir()
	file := filepath.Join(dir, "report.json")
	args := append([]string{"run", "../../scenarios/real-video-small.yaml", "--report", file, "--dir", filepath.Join(dir, "run")}, flags...)
	cmd := exec.CommandContext(t.Context(), filepath.Join(bin, "tombola-lab"), args...)
	cmd.Env = append(os.Environ(), "XDG_CACHE_HOME="+dir)
	output, failure := cmd.CombinedOutput()
	t.Logf("%s", output)
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &r))
	return r, failure
}

func TestRealVideo(t *testing.T) {
	t.Parallel()
	r, err := runVideo(t)
	require.NoError(t, err)
	require.Len(t, r.Video.Groups, 4)
	for protocol, g := range r.Video.Groups {
		require.Equal(t, 3, g.Segments, protocol)
		require.Zero(t, g.Incomplete, protocol)
		require.Positive(t, g.FloorMs, protocol)
		require.Positive(t, g.Fit, protocol)
	}
	require.Equal(t, 4, r.Video.Remade)
	tried := 0
	for _, tally := range r.Audit {
		if strings.Contains(tally.Rule, " real ") && tally.Checked >= 4 {
			tried++
		}
	}
	require.Equal(t, 2, tried, "no other scenario tries the rules for real video")
}

// Every signature and hash holds in this build, since the gateway signs what it cut.
func TestAGatewayThatLosesTheAudioIsCaught(t *testing.T) {
	t.Parallel()
	const file, write = "internal/ingest/segmenter/chunk.go", "o.writer.Interleave(video, audio"
	mute := mutant.Build(t, "./cmd/tombola", mutant.Edit{File: file, Old: write, New: write + "[:0]"}, mutant.Edit{File: file, Old: "audio = mpegts.AAC", New: "audio = 0"})
	r, err := runVideo(t, "--tombola", mute, "--set", "duration_s=4", "--set", "settle_s=0", "--set", "video.reference=false")
	require.Error(t, err)
	require.NotEmpty(t, r.Violations)
	for _, v := range r.Violations {
		require.Contains(t, v.Evidence, "it has 0s of audio", v.Rule)
	}
}
