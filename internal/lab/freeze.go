package lab

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// freezeChildren stops the ffmpeg processes of a worker that has just been paused, as a frozen machine would.
// It returns a function that wakes them.
func freezeChildren(worker int) (wake func()) {
	// Until the worker has stopped, it may start another.
	for began := time.Now(); !stopped(worker) && time.Since(began) < 100*time.Millisecond; {
		time.Sleep(time.Millisecond)
	}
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

func stopped(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // One that has ended starts nothing.
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" {
			return false
		}
	}
	return true
}
