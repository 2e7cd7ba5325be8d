package engine

import (
	"bytes"
	"debug/elf"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// onPath makes a script the only ffmpeg, and returns its path.
func onPath(t *testing.T, body string) string {
	tier.System(t)
	program := script(t, body)
	t.Setenv("PATH", filepath.Dir(program))
	return program
}

func requireReplaced(t *testing.T, engine Engine) {
	t.Helper()
	output, err := Run(t.Context(), engine, expect(t, FFmpeg, clip.Segment(0), 0, 10), small)
	require.Nil(t, output)
	require.ErrorIs(t, err, ErrReplaced)
	require.True(t, Replaced(engine))
}

// copyLibrary copies the installed ffmpeg's library of that name into a new folder, with one byte of a section changed.
func copyLibrary(t *testing.T, name, section string) (folder string) {
	tier.System(t)
	in, err := findInstallation()
	require.NoError(t, err)
	i := slices.IndexFunc(in.loaded, func(path string) bool { return strings.HasPrefix(filepath.Base(path), name+".") })
	if i < 0 {
		t.Skipf("this ffmpeg has no shared %s", name)
	}
	data, err := os.ReadFile(in.loaded[i])
	require.NoError(t, err)
	library, err := elf.NewFile(bytes.NewReader(data))
	require.NoError(t, err)
	switch section {
	case ".rodata":
		data[bytes.Index(data, []byte("Copy"))] ^= 1 // In the message that is dropped from every output.
	case ".note.gnu.build-id":
		data[library.Section(section).Offset+library.Section(section).Size-1] ^= 1
	}
	names, err := library.DynString(elf.DT_SONAME)
	require.NoError(t, err)
	folder = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(folder, names[0]), data, 0o644))
	return folder
}

func TestNoOutputFromAnFFmpegThatWasReplaced(t *testing.T) {
	genuine := installed(t).path
	program := onPath(t, "exec "+genuine+` "$@"`)
	first, firstBuild := identified(t, FFmpeg, 0)
	require.False(t, Replaced(first))

	require.NoError(t, os.Rename(script(t, "exec "+genuine+` "${@/veryfast/ultrafast}"`), program))
	require.True(t, Replaced(first))
	requireReplaced(t, first)
	_, secondBuild := identified(t, FFmpeg, 0)
	require.NotEqual(t, firstBuild.ID, secondBuild.ID)

	require.NoError(t, os.Rename(script(t, "/bin/touch "+program+"; exec "+genuine+` "$@"`), program))
	during, err := New(&identity.Network{Engine: FFmpeg})
	require.NoError(t, err)
	require.False(t, Replaced(during))
	requireReplaced(t, during)
}

func TestNoOutputFromAnotherFFmpegBehindTheSameWrapper(t *testing.T) {
	genuine := installed(t).path
	data, err := os.ReadFile(genuine)
	require.NoError(t, err)
	t.Setenv("LD_LIBRARY_PATH", filepath.Join(genuine, "../../lib")) // For a build that looks beside itself.
	other, link := filepath.Join(t.TempDir(), "ffmpeg"), filepath.Join(t.TempDir(), "current")
	syscall.ForkLock.RLock()
	err = os.WriteFile(other, data, 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	for _, wrapper := range []string{"exec " + link + ` "$@"`, link + ` "$@"; exit`} {
		require.NoError(t, os.Symlink(genuine, link))
		onPath(t, wrapper)
		engine, build := identified(t, FFmpeg, 0)
		require.Contains(t, build.Description, "behind a wrapper script")
		require.NoError(t, os.Remove(link))
		require.NoError(t, os.Symlink(other, link))
		requireReplaced(t, engine)
		require.NoError(t, os.Remove(link))
	}
}

func TestIDFollowsWhatALibraryHoldsAndNotWhereItIs(t *testing.T) {
	tier.System(t)
	_, genuine := identified(t, FFmpeg, 0)
	rebuilt, patched := copyLibrary(t, "libm", ".note.gnu.build-id"), copyLibrary(t, "libx264", ".rodata")

	t.Setenv("LD_LIBRARY_PATH", rebuilt)
	engine, build := identified(t, FFmpeg, 0)
	require.Equal(t, genuine, build)
	require.NoError(t, os.RemoveAll(rebuilt))
	requireReplaced(t, engine)

	t.Setenv("LD_LIBRARY_PATH", patched)
	engine, build = identified(t, FFmpeg, 0)
	if !strings.Contains(strings.Join(engine.(*installation).loaded, " "), patched) {
		t.Skip("this ffmpeg has a library path of its own")
	}
	require.NotEqual(t, genuine.ID, build.ID)
}

func TestAnFFmpegThatDoesNotRunIsNamed(t *testing.T) {
	program := onPath(t, "echo no libx264 >&2; exit 1")
	_, err := New(&identity.Network{Engine: FFmpeg})
	require.ErrorContains(t, err, program+" does not run")
	require.ErrorContains(t, err, "no libx264")
}

// A process that has died has no input left to read, and no files.
func TestARunThatEndsAsItStartsIsNoReplacement(t *testing.T) {
	genuine, fate := installed(t).path, filepath.Join(t.TempDir(), "fate")
	onPath(t, "if [[ -e "+fate+" && $* == *libx264* ]]; then . "+fate+"; fi; exec "+genuine+` "$@"`)
	engine, err := findInstallation()
	require.NoError(t, err)
	// The second leaves the log open, so that its end is seen late.
	for end, timeout := range map[string]time.Duration{"exec /bin/sleep 600": 100 * time.Millisecond, "/bin/sleep 1 <&- & kill -9 $$": time.Minute} {
		engine.timeout = timeout
		require.NoError(t, os.WriteFile(fate, []byte(end), 0o600))
		_, err := Run(t.Context(), engine, expect(t, FFmpeg, clip.Segment(0), 0, 10), small)
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrReplaced)
		require.False(t, Replaced(engine))
	}
}

func TestAnInputThatWasClosedUnreadDoesNotCountAsRead(t *testing.T) {
	theirs, ours, err := dataPipe()
	require.NoError(t, err)
	defer ours.Close()
	_, err = ours.WriteString(inputMagic)
	require.NoError(t, err)
	require.NoError(t, theirs.Close())
	require.False(t, allRead(ours))
}
