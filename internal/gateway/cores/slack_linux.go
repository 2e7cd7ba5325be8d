package cores

import (
	"syscall"
	"time"
)

// Slacken lets the kernel fire this process's timers up to 1 ms late. Without it, the Go runtime's
// monitor wakes ten thousand times a second in a busy process. It does nothing in a build with cgo.
func Slacken() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
}
