package engine

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes ties ffmpeg's life to ours. In a group of its own, a terminal's interrupt does not cut a drain short.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// blockStopSignals keeps the signals that ask for a stop from the processes that this thread starts. ffmpeg would answer
// one by flushing pictures out of turn, which could be signed as a part before its exit is seen.
func blockStopSignals() {
	var signals unix.Sigset_t
	signals.Val[0] = 1<<(unix.SIGINT-1) | 1<<(unix.SIGQUIT-1) | 1<<(unix.SIGTERM-1) | 1<<(unix.SIGXCPU-1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &signals, nil) // It fails only for a bad argument.
}

// dataPipe is a pair of sockets. They carry raw pictures for less CPU than a pipe, which takes a lock for each page, and hold more.
// Go does not poll them, so a write wakes nobody.
func dataPipe() (r, w *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(fds[0]), "data"), os.NewFile(uintptr(fds[1]), "data"), nil
}

// endInput ends a process's input, even if another process still has it open.
func endInput(input *os.File) {
	_ = unix.Shutdown(int(input.Fd()), unix.SHUT_WR) // It fails only if that has been done.
	input.Close()
}

// confine bounds a process's heap, and lets it write no byte to a file.
func confine(pid int, memoryBytes uint64) error {
	return errors.Join(
		unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: memoryBytes, Max: memoryBytes}, nil),
		unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil),
		unix.Prlimit(pid, unix.RLIMIT_CORE, &unix.Rlimit{}, nil),
	)
}

// heapBytes returns how much memory a process has touched, without its files. It is 0 if it has gone.
func heapBytes(pid int) uint64 {
	var mapped, resident, files uint64
	pages, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(pages), &mapped, &resident, &files)
	return (resident - min(files, resident)) * uint64(os.Getpagesize())
}

// machineBytes returns how much memory this machine has.
func machineBytes() uint64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info)                          // It fails only for a bad address.
	return uint64(info.Totalram) * uint64(info.Unit) //nolint:unconvert // It has 32 bits on some processors.
}

// checkAllocations fails on a machine that answers a shortage of memory by refusing an allocation, and not by killing a process.
func checkAllocations() error {
	if policy, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); string(policy) == "2\n" {
		return errors.New("vm.overcommit_memory is 2; set it to 0")
	}
	for flag, resource := range map[string]int{"v": unix.RLIMIT_AS, "d": unix.RLIMIT_DATA} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil && limit.Cur != unix.RLIM_INFINITY {
			return fmt.Errorf("`ulimit -%s` limits this process's memory; remove that limit, and use a control group's, such as systemd's MemoryMax", flag)
		}
	}
	return nil
}

// killGroup also ends the ffmpeg behind a wrapper script.
func killGroup(leader *os.Process) error {
	if unix.Kill(-leader.Pid, unix.SIGKILL) != nil {
		return os.ErrProcessDone
	}
	return nil
}

func pauseGroup(leader int, paused bool) {
	signal := unix.SIGCONT
	if paused {
		signal = unix.SIGSTOP
	}
	_ = unix.Kill(-leader, signal) // It fails only if the group has gone.
}

// lowerPriority gives a group's threads two fifths of the weight of this process's.
func lowerPriority(leader int) {
	const steps = 4
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)           // The system call returns 20 less the niceness.
	_ = unix.Setpriority(unix.PRIO_PGRP, leader, 20-priority+steps) // It fails only if the group has gone.
}

// cpuTime returns what a process has had so far, or 0 if it has gone.
func cpuTime(pid int) time.Duration {
	var total unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &total) // The clock that clock_getcpuclockid(3) names.
	return time.Duration(total.Nano())
}
