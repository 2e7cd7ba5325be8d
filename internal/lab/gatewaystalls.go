package lab

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/record"
)

// A gateway is stalled while it wants a core, and gets less than one part in stalledParts of its mean. A steady shortage is no stall.
const stalledParts = 10

// A cpuSample is how long a process had run by some time.
type cpuSample struct {
	at  record.Time
	ran time.Duration
}

func (s cpuSample) shareSince(earlier cpuSample) float64 {
	return float64(s.ran-earlier.ran) / float64(s.at-earlier.at)
}

// A stallFinder follows one process.
type stallFinder struct {
	first, last cpuSample
	// moving is the last sample before which the process was not stalled.
	moving cpuSample
}

// add returns the stall that a sample has ended, if it was long enough to be sure of.
func (f *stallFinder) add(now cpuSample, wantsCore func() bool) (began, ended record.Time, found bool) {
	began, ended = f.moving.at, f.last.at
	stalled := now.shareSince(f.last)*stalledParts < f.moving.shareSince(f.first) && wantsCore()
	if f.last = now; stalled {
		return 0, 0, false
	}
	f.moving = now
	return began, ended, ended-began >= shortestHostStall
}

// watchGateway records when other programs took a gateway's cores. To the network that is a pause, though no scenario asked for it.
func (h *Host) watchGateway(ctx context.Context, gateway *cluster.Node) {
	if runtime.GOOS != "linux" {
		return
	}
	var watched *cluster.Process
	var finder stallFinder
	for at := -h.Plan.Warmup; at < h.Plan.Duration && h.clock.Sleep(ctx, at); at = h.clock.Now() + hostSampleEvery {
		process := gateway.Process()
		if process == nil {
			continue
		}
		ran, err := cpuTime(process.PID())
		now := cpuSample{h.clock.Now(), ran}
		if err != nil || process != watched {
			watched, finder = process, stallFinder{now, now, now}
		} else if began, ended, found := finder.add(now, func() bool { return wantsCore(process.PID()) }); found {
			h.record.Write(&record.GatewayStall{Gateway: gateway.Name, Began: began, Ended: ended})
		}
	}
}

// cpuTime reads the clock that clock_getcpuclockid names on Linux. /proc counts only in ticks of 10 ms.
func cpuTime(pid int) (time.Duration, error) {
	const byScheduler = 2
	var ran unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|byScheduler), &ran)
	return time.Duration(ran.Nano()), err
}

// wantsCore is false for a process that is stuck by its own fault.
func wantsCore(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // One that has ended has none.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State == "R"
	})
}
