package cores

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readKernel returns running totals, in seconds: of the time that the process's cores were idle, and that its threads waited for one.
func readKernel() (idle, waited float64, ok bool) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0, false
	}
	stat, err := fs.Stat()
	for cpu, times := range stat.CPU {
		if allowed.IsSet(int(cpu)) {
			idle += times.Idle + times.Iowait
		}
	}
	threads, _ := fs.AllThreads(os.Getpid()) // A kernel that does not count waits leaves the idle time to go by.
	for _, thread := range threads {
		if times, err := thread.Schedstat(); err == nil {
			waited += float64(times.WaitingNanoseconds) / 1e9
		}
	}
	return idle, waited, err == nil && idle > 0
}
