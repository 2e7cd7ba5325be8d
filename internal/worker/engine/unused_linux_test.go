package engine

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/proof"
)

// withStubs returns an installation of its own, or skips the test.
func withStubs(t *testing.T) *installation {
	tier.System(t)
	in, err := findInstallation()
	require.NoError(t, err)
	if in.preload == nil {
		t.Skip("this ffmpeg has no library to spare")
	}
	return in
}

func TestAJobLoadsNoUnusedLibraryAndMakesTheSameBytes(t *testing.T) {
	t.Parallel()
	spared, plain := withStubs(t).ffmpeg, installed(t)
	plain.preload = nil
	spared.inspect = func(_ context.Context, pid int) error {
		mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		for line := range strings.Lines(string(mappings)) {
			if name := filepath.Base(line); strings.Contains(name, ".so") && !usedLibrary.MatchString(name) {
				return fmt.Errorf("it has loaded %s", name)
			}
		}
		return err
	}
	var outputs [2][]proof.Hash
	for i, engine := range []*ffmpeg{&spared, plain} {
		var err error
		outputs[i], err = selfTest(t.Context(), FFmpeg, engine, ffmpegSamples())
		require.NoError(t, err)
	}
	require.Equal(t, outputs[1], outputs[0])
}

func TestABuildThatNeedsItsOtherLibrariesKeepsThem(t *testing.T) {
	genuine := withStubs(t).path
	for _, without := range []string{"exit 1", "exec " + genuine + ` "${@/veryfast/ultrafast}"`} {
		onPath(t, "if [[ $LD_PRELOAD ]]; then "+without+"; fi; exec "+genuine+` "$@"`)
		in := withStubs(t)
		_, err := in.selfTest(t.Context())
		require.NoError(t, err)
		require.Empty(t, in.preload)
	}
}
