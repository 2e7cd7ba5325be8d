package lab

import (
	"syscall"

	"github.com/prometheus/procfs"
)

// freezeChildren stops the ffmpeg processes of a worker that has just been paused, as a frozen machine would.
// It returns a function that wakes them.
func freezeChildren(worker int) (wake func()) {
	all, _ := procfs.AllProcs() // The lab cannot run without /proc.
	var children []int
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.PPID == worker && syscall.Kill(p.PID, syscall.SIGSTOP) == nil {
			children = append(children, p.PID)
		}
	}
	return func() {
		// A stopped worker reaps no child, so their ids are still theirs.
		for _, pid := range children {
			_ = syscall.Kill(pid, syscall.SIGCONT)
		}
	}
}
