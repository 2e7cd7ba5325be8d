package engine

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/landlock-lsm/go-landlock/landlock/lltest"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

func opened(t testing.TB) (*installation, Build) {
	tier.System(t)
	lltest.RequireABI(t, 1)
	engine, build, err := Open(t.Context(), &identity.Network{Engine: FFmpeg})
	require.NoError(t, err)
	return engine.(*installation), build
}

func TestTheSandboxChangesNoEngineID(t *testing.T) {
	tier.System(t)
	t.Parallel()
	plain, want := identified(t, FFmpeg, 0)
	in, build := opened(t)
	require.Equal(t, want, build, "it includes the self-test's bytes")
	require.Equal(t, plain.(*installation).preload, in.preload)
}

func TestFFmpegCannotReadItsNodesKey(t *testing.T) {
	folder := t.TempDir()
	key := filepath.Join(folder, "node.key")
	require.NoError(t, os.WriteFile(key, []byte("secret\n"), 0o600))
	in, _ := opened(t)
	// Each script stands for an ffmpeg that a source has taken over. What it prints becomes the job's error.
	for _, attempt := range []string{"cat " + key, "ls " + folder, "rm " + key, "mkdir " + folder + "/new", fmt.Sprintf("cat /proc/%d/cmdline", os.Getpid())} {
		taken := in.ffmpeg
		taken.path, taken.inspect = script(t, attempt+" >&2; exit 1"), nil
		var err error
		taken.sandbox, err = newSandbox([]string{taken.path})
		require.NoError(t, err)
		_, err = Run(t.Context(), &taken, expect(t, FFmpeg, clip.Segment(0), 0, 10), small)
		require.ErrorContains(t, err, "Permission denied", attempt)
	}
	text, err := os.ReadFile(key)
	require.NoError(t, err, "the node itself is not confined")
	require.Equal(t, "secret\n", string(text))
	dumpable, err := unix.PrctlRetInt(unix.PR_GET_DUMPABLE, 0, 0, 0, 0)
	require.NoError(t, err)
	require.Zero(t, dumpable, "another process of its user could read its memory")
	for _, stub := range in.preload {
		_, err := stub.WriteAt([]byte("code"), 0)
		require.ErrorIs(t, err, os.ErrPermission)
	}
}

func TestAnOpenedEngineRunsItsWrapperInTheSandbox(t *testing.T) {
	lltest.RequireABI(t, 1)
	genuine, key := installed(t).path, filepath.Join(t.TempDir(), "node.key")
	require.NoError(t, os.WriteFile(key, []byte("secret\n"), 0o600))
	onPath(t, "read -r <"+key+" || exit 1; exec "+genuine+` "$@"`)
	_, _, err := Open(t.Context(), &identity.Network{Engine: FFmpeg})
	require.ErrorContains(t, err, "Permission denied")
	require.ErrorContains(t, err, "a wrapper script can only")
}

func TestAProgramThatTheSandboxDoesNotKnowCountsAsAReplacement(t *testing.T) {
	genuine := installed(t).path
	data, err := os.ReadFile(genuine)
	require.NoError(t, err)
	other, link := filepath.Join(t.TempDir(), "ffmpeg"), filepath.Join(t.TempDir(), "current")
	syscall.ForkLock.RLock()
	err = os.WriteFile(other, data, 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(genuine, link))
	t.Setenv("LD_LIBRARY_PATH", filepath.Join(genuine, "../../lib")) // For a build that looks beside itself.
	onPath(t, "exec "+link+` "$@"`)
	in, _ := opened(t)

	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(other, link))
	requireReplaced(t, in)
	opened(t)
}

func TestTheSandboxNeedsNoPrivilege(t *testing.T) {
	tier.System(t)
	const nobody = 65534
	if os.Geteuid() != 0 {
		opened(t)
		return
	}
	self, err := os.Open(os.Args[0]) // Its folder may be closed to other users.
	require.NoError(t, err)
	defer self.Close()
	child := exec.CommandContext(t.Context(), "/proc/self/fd/3", "-test.run=^"+t.Name()+"$")
	child.Dir, child.ExtraFiles = "/", []*os.File{self}
	child.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// BenchmarkStart times a process until it has loaded its libraries, and is killed. The two kinds take turns.
func BenchmarkStart(b *testing.B) {
	in, _ := opened(b)
	times := map[string][]time.Duration{}
	for b.Loop() {
		for name, box := range map[string]*sandbox{"plain": nil, "sandbox": in.sandbox} {
			engine, began := in.ffmpeg, time.Now()
			engine.sandbox = box
			_, err := trace(engine, usedLibrary)
			require.NoError(b, err)
			times[name] = append(times[name], time.Since(began))
		}
	}
	for name, all := range times {
		slices.Sort(all)
		b.ReportMetric(all[len(all)/2].Seconds()*1000, name+"-median-ms")
	}
}
