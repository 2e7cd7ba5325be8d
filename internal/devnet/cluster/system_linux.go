package cluster

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// All of 127.0.0.0/8 answers without being set up.
const wideLoopback = true

// tether makes a child die with its parent. A group of its own keeps a terminal's
// Ctrl-C from it, so that the parent can stop its children in order.
func tether(attr *syscall.SysProcAttr) {
	attr.Pdeathsig = syscall.SIGKILL
	attr.Setpgid = true
}

// slacken gives this thread's children the timer slack that the systemd units set.
// Without it, the Go runtime's monitor wakes ten thousand times a second in each busy process.
func slacken() {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0) // It cannot fail.
}
