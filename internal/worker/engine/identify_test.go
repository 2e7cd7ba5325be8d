package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

func identified(t testing.TB, kind string, cost uint32) (Engine, Build) {
	t.Helper()
	engine, build, err := Open(t.Context(), &identity.Network{Engine: kind, EngineCost: cost})
	require.NoError(t, err)
	return engine, build
}

func TestBuiltinHasOneIDOnEveryMachine(t *testing.T) {
	_, free := identified(t, Builtin, 0)
	require.Equal(t, "builtin-9ca90ac5998cae9d", free.ID, "staff would have to approve a new engine; say so in the changelog")
	_, costly := identified(t, Builtin, 1)
	require.NotEqual(t, free.ID, costly.ID)
	require.Contains(t, costly.Description, "engine_cost 1,")
}

func TestFFmpegKeepsItsIDAndSaysWhatItIs(t *testing.T) {
	tier.System(t)
	_, first := identified(t, FFmpeg, 0)
	_, second := identified(t, FFmpeg, 0)
	require.Equal(t, first, second)
	require.Regexp(t, `^ffmpeg-[0-9a-f]{16}$`, first.ID)
	require.Regexp(t, `^ffmpeg \S*\d\S* in /\S*, x264 \d+.*, on \S.* \w+, recipe \d+$`, first.Description)
}

// Run with -v under each of two builds, this shows the sources on which they differ.
func TestSelfTestNoticesADifferenceOnAwkwardSourcesAlone(t *testing.T) {
	samples, engine := ffmpegSamples(), installed(t)
	genuine, err := selfTest(t.Context(), FFmpeg, engine, samples)
	require.NoError(t, err)
	engine.path = script(t, "exec "+engine.path+` "${@//color_trc=16/color_trc=2}"`)
	other, err := selfTest(t.Context(), FFmpeg, engine, samples)
	require.NoError(t, err)
	var differing []string
	for i, s := range samples {
		t.Log(genuine[i].String()[:8], s.name)
		if genuine[i] != other[i] {
			differing = append(differing, s.name)
		}
	}
	require.Contains(t, differing, "hevc-hdr10")
	require.NotContains(t, differing, "clip")
}

func BenchmarkIdentify(b *testing.B) {
	for b.Loop() {
		identified(b, FFmpeg, 0)
	}
}
