package lab

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// squeeze takes cores from this process and all of its children for a while, as a busy neighbour would.
// No node fails, so the record has no Fault and the audit excuses nothing for it.
func (h *Host) squeeze(ctx context.Context) error {
	s := h.Plan.Squeeze
	if s.Cores == 0 || !h.clock.Sleep(ctx, scenario.Seconds(s.AtS)) {
		return nil
	}
	var all, left unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	if s.Cores >= all.Count() {
		return fmt.Errorf("squeeze.cores is %d, and the run has only %d; leave it fewer", s.Cores, all.Count())
	}
	for core := 0; left.Count() < s.Cores; core++ {
		if all.IsSet(core) {
			left.Set(core)
		}
	}
	slog.Info("the machine is squeezed", "cores", s.Cores, "of", all.Count(), "for_s", s.ForS)
	if err := confine(&left); err != nil {
		return err
	}
	h.clock.Sleep(ctx, min(h.Plan.Duration, scenario.Seconds(s.AtS+s.ForS)))
	return confine(&all)
}

// confine moves the threads of this process and of its children to some cores.
func confine(cores *unix.CPUSet) error {
	processes, err := procfs.AllProcs()
	for _, p := range processes {
		if stat, err := p.Stat(); err != nil || stat.PPID != os.Getpid() && p.PID != os.Getpid() {
			continue
		}
		threads, _ := procfs.AllThreads(p.PID) // One that has ended needs no cores.
		for _, thread := range threads {
			_ = unix.SchedSetaffinity(thread.PID, cores)
		}
	}
	return err
}
