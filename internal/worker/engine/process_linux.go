package engine

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes ties ffmpeg's life to ours. In a group of its own, a terminal's interrupt does not cut a drain short.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// inputPipe is a pair of sockets. They carry raw pictures for less CPU than a pipe, which takes a lock for each page.
func inputPipe() (r, w *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(fds[0]), "input"), os.NewFile(uintptr(fds[1]), "input"), nil
}

// confine bounds a process's heap, and lets it write no byte to a file.
func confine(pid int, memoryBytes uint64) error {
	return errors.Join(
		unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryBytes, Max: memoryBytes}, nil),
		unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil),
		unix.Prlimit(pid, unix.RLIMIT_CORE, &unix.Rlimit{}, nil),
	)
}

// killGroup also ends the ffmpeg behind a wrapper script.
func killGroup(leader *os.Process) error {
	if unix.Kill(-leader.Pid, unix.SIGKILL) != nil {
		return os.ErrProcessDone
	}
	return nil
}

// cpuTime returns what a process has had so far, or 0 if it has gone.
func cpuTime(pid int) time.Duration {
	var total unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &total) // The clock that clock_getcpuclockid(3) names.
	return time.Duration(total.Nano())
}
