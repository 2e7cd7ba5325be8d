package cores

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// idleSeconds returns a running total of the time that the process could have had of its cores, but did not take.
// Programs that run at a lower priority would have given way.
func idleSeconds() (idle float64, ok bool) {
	var allowed unix.CPUSet
	fs, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, false
	}
	stat, err := fs.Stat()
	for cpu, times := range stat.CPU {
		if allowed.IsSet(int(cpu)) {
			idle += times.Idle + times.Iowait + times.Nice
		}
	}
	return idle, err == nil && idle > 0
}
