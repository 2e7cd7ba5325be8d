package engine

import (
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// childAttributes ties ffmpeg's life to ours. In a group of its own, a terminal's interrupt does not cut a drain short.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// confine bounds a process's heap, and lets it write no byte to a file.
func confine(pid int, memoryBytes uint64) error {
	return errors.Join(
		unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryBytes, Max: memoryBytes}, nil),
		unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil),
		unix.Prlimit(pid, unix.RLIMIT_CORE, &unix.Rlimit{}, nil),
	)
}

// watchCPU calls starved for each interval in which the process had under half of a core, until it or ctx ends.
func watchCPU(ctx context.Context, pid int, starved func(Starvation)) {
	clock := int32(^pid<<3 | 2) // As clock_getcpuclockid(3) makes it.
	var worked time.Duration
	for since := time.Now(); pace.Sleep(ctx, StarvedEvery); since = time.Now() {
		var total unix.Timespec
		if unix.ClockGettime(clock, &total) != nil {
			return
		}
		more := time.Duration(total.Nano()) - worked
		worked += more
		if share := more.Seconds() / time.Since(since).Seconds(); share < 0.5 {
			starved(Starvation{worked, share})
		}
	}
}
