package worker

import (
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// hideLandlock gives the test's own thread, which ends with the test, a kernel that has none.
func hideLandlock(t *testing.T) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_LANDLOCK_CREATE_RULESET, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(program)))
	require.Zero(t, errno)
}

func TestNoWorkerOrRefereeRunsFFmpegUnconfinedUnlessItIsToldTo(t *testing.T) {
	hideLandlock(t)
	root, dir := identity.New(), t.TempDir()
	cfg := Config{Network: filepath.Join(dir, "network.json"), Key: filepath.Join(dir, "key"), Dir: dir}
	network := &identity.Network{Key: root.Key(), Ledgers: []string{"ledger.invalid:1"}, PlaylistGroups: 1, Engine: engine.FFmpeg}
	require.NoError(t, network.Save(cfg.Network))
	for _, id := range []*identity.Identity{identity.New(), identity.Issue(root.Signer, proof.RoleReferee, "referee")} {
		require.NoError(t, id.Save(cfg.Key))
		cfg.Unconfined = false
		_, _, err := cfg.load()
		require.ErrorIs(t, err, engine.ErrNoSandbox)
		cfg.Unconfined = true
		_, _, err = cfg.load()
		require.NoError(t, err)
	}
}
