package transcode

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/mpegts/clip"
)

func TestNoOutputFromAnFFmpegThatWasReplacedByAnotherBuild(t *testing.T) {
	genuine, dir := installed(t).path, t.TempDir()
	program := filepath.Join(dir, "ffmpeg")
	install := func(text string) { require.NoError(t, os.Rename(script(t, text), program)) }
	same := "exec " + genuine + ` "$@"`
	install(same)
	t.Setenv("PATH", dir)
	network := &identity.Network{Engine: FFmpeg}
	require.NoError(t, Pin(t.Context(), network))
	engine, err := New(network)
	require.NoError(t, err)
	source := expect(t, FFmpeg, clip.Segment(0), 0, 10)
	right, err := Run(t.Context(), engine, source, small)
	require.NoError(t, err)

	install("exec " + genuine + ` $(echo "$@" | sed s/veryfast/ultrafast/g)`)
	_, err = Run(t.Context(), engine, source, small)
	require.ErrorContains(t, err, "install the build that the network uses")
	require.NotErrorIs(t, err, ErrBadSource)

	install(genuine + ` "$@"; touch ` + program)
	_, err = Run(t.Context(), engine, source, small)
	require.ErrorContains(t, err, "replaced during the run")

	install(same)
	again, err := Run(t.Context(), engine, source, small)
	require.NoError(t, err)
	require.Equal(t, right, again)
}

func TestABuildIncludesItsLibraries(t *testing.T) {
	files := slices.Collect(maps.Keys(readBuild("/bin/sh")))
	require.Contains(t, strings.Join(files, " "), "libc.so")
}
