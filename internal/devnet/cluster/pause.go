package cluster

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Pause freezes the node, and waits up to a second for that. Its threads run on until one of them gets a core and takes the signal.
func (n *Node) Pause() {
	p := n.Process()
	if p == nil {
		return
	}
	p.Signal(syscall.SIGSTOP)
	for began := time.Now(); !Stopped(p.PID()) && time.Since(began) < time.Second; {
		time.Sleep(time.Millisecond)
	}
}

// Stopped reports whether every thread of a process is.
func Stopped(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // One that has ended does nothing more.
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" {
			return false
		}
	}
	return true
}
