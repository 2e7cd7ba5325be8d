package engine

import (
	"errors"
	"os/exec"
	"sync"
)

// ErrNoFFmpeg fails every thumbnail, and every conversion of sound, on a machine that lacks it.
var ErrNoFFmpeg = errors.New("ffmpeg 5.1 or later is not on the PATH")

// A finder looks for this machine's ffmpeg at its first use, and again after an upgrade. Its zero value is ready, and any goroutine may call it.
type finder struct {
	mu    sync.Mutex
	found *installation
}

// installation returns one in a sandbox. Unless it may be unconfined, it fails on a kernel that has none.
func (f *finder) installation(mayBeUnconfined bool) (*installation, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.found != nil && !f.found.replaced() {
		return f.found, nil
	}
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		return nil, ErrNoFFmpeg
	}
	if err := CheckSandbox(FFmpeg); err != nil && !mayBeUnconfined {
		return nil, err
	}
	in, err := findInstallation()
	if err != nil {
		return nil, err
	}
	if err := in.useSandbox(); err != nil {
		return nil, err
	}
	f.found, in.cannotLoad = in, func() { in.strayed.Store(true) }
	return in, nil
}
