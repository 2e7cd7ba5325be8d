package engine

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

func TestNoOutputFromARunThatWentWrong(t *testing.T) {
	e, whole := expect(t, FFmpeg, clip.Segment(0), 0, 10), installed(t).path+` "$@"`
	// With its log hidden, it never says that it has finished.
	said, whole := whole, whole+" 2>/dev/null"
	for _, c := range []struct {
		script, want string
		badSource    bool
	}{
		{whole + "; kill -9 $$", "signal: killed", false},
		{whole + "; exit 1", "exit status 1", false},
		{whole + "; echo trouble >&2", "trouble", false},
		{whole + "; echo '[h264 @ 0x1] no frame' >&2; exit 1", "cannot be decoded", true},
		{"echo trouble >&2; " + said, "trouble", false},
		{"echo '[h264 @ 0x1] no frame' >&2; " + said + "; exit 1", "cannot be decoded", true},
		{`set -- "${@/trim=start_frame=0/trim=end_frame=20}"; ` + said + "; exit 255", "exit status 255", false},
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

func TestAnOutputDoesNotWaitForItsProcessesToExit(t *testing.T) {
	tier.System(t)
	t.Parallel()
	e := expect(t, FFmpeg, clip.Segment(0), 0, 10)
	for name, engine := range layouts(t) {
		want, folder := proof.Sum(run(t, engine, e, small)), t.TempDir()
		engine.path = script(t, "ln -s /proc/$$ "+folder+"; "+engine.path+` "$@"; exec sleep 600`)
		require.Equal(t, want, proof.Sum(run(t, engine, e, small)), name)
		started, err := os.ReadDir(folder)
		require.NoError(t, err)
		for _, proc := range started {
			requireEnds(t, "/proc/"+proc.Name())
		}
	}
}

func TestTimeAndMemoryLimits(t *testing.T) {
	e := expect(t, FFmpeg, clip.Segment(0), 0, 60)
	slow := installed(t)
	slow.path, slow.timeout = script(t, "exec sleep 600"), 50*time.Millisecond
	_, err := Run(t.Context(), slow, e, small)
	require.ErrorContains(t, err, "took more than 50ms")

	cramped := installed(t)
	cramped.path, cramped.memoryBytes = script(t, "printf -v hoard %4000000s; while :; do sleep 1; done"), 1<<20
	_, err = Run(t.Context(), cramped, e, small)
	require.ErrorContains(t, err, "took more than 2 MiB of memory")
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
	tier.System(t)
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
	tier.System(t)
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

func TestAFaultInOneOfSeveralProcesses(t *testing.T) {
	video := scan(t, clip.Segment(0)).Video.Frames()[:10]
	sound := expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 0, 10)
	video[0].Data = video[0].Data[:bytes.LastIndex(video[0].Data, []byte{0, 0, 1, 0x68})+4] // Its picture parameter set is empty.
	video[0].Data = append(video[0].Data, "\x00\x00\x01\x65\x88"...)
	damaged := expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 0, 10)
	const decoder, encoder = `[[ "$*" == *ivf* ]]`, `[[ "$*" != *ivf* ]]`
	for _, c := range []struct {
		name, before string
		source       *validate.Expectation
		badSource    bool
	}{
		{"a source with no picture", ":", damaged, true},
		{"the decoder is killed", decoder + " && kill -9 $$", sound, false},
		{"the encoder is killed", encoder + " && kill -9 $$", sound, false},
		{"the encoder complains as a decoder would", encoder + " && echo Invalid data found >&2", sound, false},
	} {
		engine := layouts(t)["over a pipe"]
		engine.path = script(t, c.before+"; exec "+engine.path+` "$@"`)
		output, err := Run(t.Context(), engine, c.source, small)
		require.Nil(t, output, c.name)
		require.Error(t, err, c.name)
		require.Equal(t, c.badSource, errors.Is(err, ErrBadSource), "%s: %v", c.name, err)
	}
}

func TestCancelInMidSegmentLeavesNoProcessOrPipe(t *testing.T) {
	tier.System(t)
	openFiles := func() int {
		files, err := os.ReadDir("/proc/self/fd")
		require.NoError(t, err)
		return len(files)
	}
	e, engine, folder := expect(t, FFmpeg, clip.Segment(0), 0, 60), layouts(t)["over a pipe"], t.TempDir()
	// The wrapper waits for ffmpeg, so killing it alone would not do.
	engine.path = script(t, "(ln -s /proc/$BASHPID "+folder+"; exec "+engine.path+` "$@"); exit`)
	ctx, cancel := context.WithCancel(t.Context())
	before, prefixes := openFiles(), enginetest.Prefixes(e)
	s, half := start(ctx, engine, e.Source.Header(), small), prefixes[len(prefixes)/2]
	s.Write(half)
	require.NoError(t, s.await(half.Ms))
	require.Positive(t, s.Used(), "the CPU time of processes that still run")
	started, err := os.ReadDir(folder)
	require.NoError(t, err)
	require.Len(t, started, 2)

	cancel()
	s.done.Wait()
	require.ErrorIs(t, s.err, context.Canceled)
	for _, proc := range started {
		requireEnds(t, "/proc/"+proc.Name())
	}
	require.LessOrEqual(t, openFiles(), before)
}

func TestAMachineThatWouldRefuseAnAllocationHasNoEngine(t *testing.T) {
	tier.System(t)
	const variable = "TOMBOLA_TEST_LIMITED"
	if os.Getenv(variable) != "" {
		_, err := newFFmpeg()
		require.ErrorContains(t, err, "`ulimit -d` limits")
		return
	}
	limited := exec.Command("bash", "-c", `ulimit -d 1000000000; exec "$0" -test.run=`+t.Name(), os.Args[0])
	limited.Env = append(os.Environ(), variable+"=1")
	output, err := limited.CombinedOutput()
	require.NoError(t, err, string(output))
}
