package cores

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Slacken lets the kernel fire this process's timers up to 1 ms late. Without it, the Go runtime's
// monitor wakes ten thousand times a second in a busy process. It does nothing in a build with cgo.
func Slacken() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
}

// spareTime sums the seconds for which the process's cores have been idle, or have run programs that give way to it.
func spareTime() (spare float64, cores int) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := fs.Stat() // It then has no cores.
	for cpu, times := range stat.CPU {
		if allowed.IsSet(int(cpu)) {
			spare, cores = spare+times.Idle+times.Iowait+times.Nice, cores+1
		}
	}
	return spare, cores
}
