package lab

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

const (
	hostSampleEvery = 100 * time.Millisecond
	// shortestHostStall is well above the error of a sample. The kernel counts stolen time in ticks of 10 ms.
	shortestHostStall = 200 * time.Millisecond
)

// A hostSample holds counters that only grow.
type hostSample struct {
	at record.Time
	// stolen is, for each core of the run, the time that the host of a virtual machine took from it.
	stolen map[uint64]time.Duration
	// runnable is how long this process's threads have run, or waited for a core.
	runnable time.Duration
}

// stallSince returns for how long the host held a core, or this process, still. A wait for a busy core is the run's own doing.
func (s hostSample) stallSince(last hostSample) time.Duration {
	stall := s.at - last.at - hostSampleEvery - max(0, s.runnable-last.runnable)
	for core, stolen := range s.stolen {
		stall = max(stall, stolen-last.stolen[core])
	}
	return stall
}

func (s hostSample) stolenSince(first hostSample) *record.StolenTime {
	sum := &record.StolenTime{Of: (s.at - first.at) * time.Duration(len(s.stolen))}
	for core, stolen := range s.stolen {
		sum.Stolen += stolen - first.stolen[core]
	}
	return sum
}

// watchHost records the stalls that no scenario asked for, and the stolen time, while the load runs.
func (h *Host) watchHost(ctx context.Context) error {
	if runtime.GOOS != "linux" || !h.clock.Sleep(ctx, -h.Plan.Warmup) {
		return nil
	}
	first, err := h.sampleHost()
	last := first
	for err == nil && last.at < h.Plan.Duration && h.clock.Sleep(ctx, last.at+hostSampleEvery) {
		var now hostSample
		if now, err = h.sampleHost(); err != nil {
			return err
		}
		if stall := now.stallSince(last); stall >= shortestHostStall {
			h.record.Write(&record.HostStall{Began: now.at - stall, Ended: now.at})
		}
		last = now
	}
	h.record.Write(last.stolenSince(first))
	return err
}

func (h *Host) sampleHost() (hostSample, error) {
	s := hostSample{at: h.clock.Now(), stolen: map[uint64]time.Duration{}}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return s, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return s, err
	}
	for _, core := range h.cores {
		s.stolen[core] = scenario.Seconds(stat.CPU[int64(core)].Steal)
	}
	threads, err := fs.AllThreads(os.Getpid())
	for _, thread := range threads {
		times, _ := thread.Schedstat() // A thread that has ended counts for nothing.
		s.runnable += time.Duration(times.RunningNanoseconds + times.WaitingNanoseconds)
	}
	return s, err
}

// allowedCores lists the cores that this process may use.
func allowedCores() ([]uint64, error) {
	if runtime.GOOS != "linux" {
		return nil, nil
	}
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}
