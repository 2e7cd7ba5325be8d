package worker

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

func TestOnlyARefereeApprovesTheFirstEngine(t *testing.T) {
	for role, want := range map[proof.Role]int{proof.RoleNone: 0, proof.RoleReferee: 1} {
		w := newWorld(t, role, engine.Builtin)
		w.ledger.engines = nil
		gateway := w.gateway("gateway-1")
		w.start()
		gateway.accept()
		w.ledger.set(func() { require.Len(t, w.ledger.engines, want) })
	}
}

func TestUnapprovedBuildIsToldWhatToInstall(t *testing.T) {
	mine := engine.Build{ID: "ffmpeg-9", Description: "nine"}
	live := []*pb.Engine{{Id: "ffmpeg-5", Description: "five"}, {Id: "ffmpeg-6", Description: "six"}}
	require.ErrorContains(t, CheckApproved(mine, nil), "no engine yet")
	require.Regexp(t, `has ffmpeg-9 \(nine\).*install.*ffmpeg-5 \(five\) or ffmpeg-6 \(six\)`, CheckApproved(mine, live))
	require.NoError(t, CheckApproved(mine, append(live, &pb.Engine{Id: mine.ID})))
}

func TestLinksEndWhileFFmpegIsMissingAndReturnWithIt(t *testing.T) {
	tier.System(t)
	genuine, err := exec.LookPath("ffmpeg")
	require.NoError(t, err)
	program := filepath.Join(t.TempDir(), "ffmpeg")
	require.NoError(t, os.Symlink(genuine, program))
	t.Setenv("PATH", filepath.Dir(program))
	w := newWorld(t, proof.RoleNone, engine.FFmpeg)
	gateway := w.gateway("gateway-1")
	w.start()
	s := gateway.welcome()

	require.NoError(t, os.Remove(program))
	require.Zero(t, s.heartbeat().Credit)
	s.expect(0, nil)
	s.conn.Close()
	require.Never(t, func() bool { return len(gateway.conns) > 0 }, 3*watchEngineEvery, time.Millisecond)

	second := w.cfg
	second.Dir = t.TempDir()
	require.ErrorContains(t, Run(t.Context(), second), "install version 5.1 or later")

	require.NoError(t, os.Symlink(genuine, program))
	gateway.welcome()
}
