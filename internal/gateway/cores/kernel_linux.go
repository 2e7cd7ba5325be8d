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
	sum, cores := coreTimes()
	return sum.Idle + sum.Iowait + sum.Nice, cores
}

// IdleTime sums the time for which the process's cores have run nothing. It reports false if the system does not tell.
func IdleTime() (idle time.Duration, known bool) {
	sum, cores := coreTimes()
	return time.Duration((sum.Idle + sum.Iowait) * float64(time.Second)), cores > 0
}

func coreTimes() (sum procfs.CPUStat, cores int) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return sum, 0
	}
	stat, _ := fs.Stat() // It then has no cores.
	for cpu, times := range stat.CPU {
		if allowed.IsSet(int(cpu)) {
			sum.Idle, sum.Iowait, sum.Nice = sum.Idle+times.Idle, sum.Iowait+times.Iowait, sum.Nice+times.Nice
			cores++
		}
	}
	return sum, cores
}
