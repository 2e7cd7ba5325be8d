//go:build linux

package main

import (
	"context"
	"flag"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file plays a host that stalls, to find the tests that one would fail.

var (
	freezeFor   = flag.Duration("freeze", 0, "freeze all of each job's processes for this long, now and then")
	freezeEvery = flag.Duration("freeze-every", 15*time.Second, "the mean time between those freezes")
)

// freezeNowAndThen returns when ctx ends.
func freezeNowAndThen(ctx context.Context, test int) {
	for *freezeFor > 0 && pace.Sleep(ctx, rand.N(2**freezeEvery)) {
		_ = syscall.Kill(test, syscall.SIGSTOP) // First, so that it pauses and resumes nothing meanwhile.
		frozen := runningDescendants(test)
		signalAll(frozen, syscall.SIGSTOP)
		time.Sleep(*freezeFor)
		signalAll(append(frozen, test), syscall.SIGCONT)
	}
}

func signalAll(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // It may have ended.
	}
}

// runningDescendants leaves out those that the test has paused.
func runningDescendants(root int) (running []int) {
	children := map[int][]procfs.ProcStat{}
	all, _ := procfs.AllProcs()
	for _, process := range all {
		if stat, err := process.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	for queue := children[root]; len(queue) > 0; queue = append(queue[1:], children[queue[0].PID]...) {
		if queue[0].State != "T" {
			running = append(running, queue[0].PID)
		}
	}
	return running
}
