package engine

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
)

func TestNoOutputFromARunThatWentWrong(t *testing.T) {
	e, whole := expect(t, FFmpeg, clip.Segment(0), 0, 10), installed(t).path+` "$@"`
	for _, c := range []struct {
		script, want string
		badSource    bool
	}{
		{whole + "; kill -9 $$", "signal: killed", false},
		{whole + "; exit 1", "exit status 1", false},
		{whole + "; echo trouble >&2", "trouble", false},
		{whole + "; echo '[h264 @ 0x1] concealing errors' >&2", "does not decode cleanly", true},
		{"exit 0", "0 of its 60 frames", true},
		{"exec yes >&3", "not FLV", false},
		{"printf FLV >&3; exec cat /dev/zero >&3", "wrote more than", true},
		{"exec yes >&2", "wrote more than", true},
		{"cat >/dev/null; echo x >" + t.TempDir() + "/file", "file size limit", false},
	} {
		engine := installed(t)
		engine.path = script(t, c.script)
		output, err := Run(t.Context(), engine, e, small)
		require.Nil(t, output)
		require.ErrorContains(t, err, c.want)
		require.Equal(t, c.badSource, strings.HasPrefix(err.Error(), ErrBadSource.Error()), err)
	}
}

func TestTimeAndMemoryLimits(t *testing.T) {
	e := expect(t, FFmpeg, clip.Segment(0), 0, 60)
	slow := installed(t)
	slow.path, slow.timeout = script(t, "exec sleep 600"), 50*time.Millisecond
	_, err := Run(t.Context(), slow, e, small)
	require.ErrorContains(t, err, "took more than 50ms")

	cramped := installed(t)
	cramped.memoryBytes = 1 << 20
	_, err = Run(t.Context(), cramped, e, small)
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrBadSource)
}

// sleeper returns a stand-in that never ends, and a function that waits for it to start and returns its folder in /proc.
func sleeper(t *testing.T) (path string, started func() string) {
	pidFile := filepath.Join(t.TempDir(), "pid")
	return script(t, "ln -s /proc/$$ "+pidFile+"; exec sleep 600"), func() (proc string) {
		require.Eventually(t, func() bool { proc, _ = os.Readlink(pidFile); return proc != "" }, time.Minute, 5*time.Millisecond)
		return proc
	}
}

func requireEnds(t *testing.T, proc string) {
	require.Eventually(t, func() bool {
		stat, err := os.ReadFile(proc + "/stat")
		return err != nil || strings.Contains(string(stat), ") Z ")
	}, 20*time.Second, 5*time.Millisecond)
}

func TestCancelKillsTheProcess(t *testing.T) {
	path, started := sleeper(t)
	engine := installed(t)
	engine.path = path
	ctx, cancel := context.WithCancel(t.Context())
	StartWhole(engine, expect(t, FFmpeg, clip.Segment(0), 0, 60), []Rendition{{Ctx: ctx, Profile: small, Done: func([]byte, error) {}}})
	proc := started()
	cancel()
	requireEnds(t, proc)
}

func TestProcessDiesWithItsParent(t *testing.T) {
	const variable = "TOMBOLA_TEST_FFMPEG"
	if path := os.Getenv(variable); path != "" {
		engine := installed(t)
		engine.path = path
		run(t, engine, expect(t, FFmpeg, clip.Segment(0), 0, 60), small)
	}
	path, started := sleeper(t)
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), variable+"="+path)
	require.NoError(t, parent.Start())
	proc := started()
	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	requireEnds(t, proc)
}
