package gateway

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	leastMemoryMB = 128
	// A gateway needs much of its first smallMB for a single large upload and for connections, whatever its channels.
	smallMB = 4096
)

// shares are the parts of memory_mb, in bytes: for listed segments, for media on its way in or out, for HTTP connections,
// for strangers on the link port, and for the records of channels.
type shares struct{ store, budget, connections, link, channels int }

// sharesOf follows what channels need past smallMB, which is about three times as much of the store as of the budget.
func sharesOf(memoryMB int) shares {
	const sixteenth = 1 << 20 / 16
	first, rest := min(memoryMB, smallMB)*sixteenth, max(memoryMB-smallMB, 0)*sixteenth
	channels := first/4 + rest/8
	return shares{store: 8*first + 11*rest - channels, budget: 5*first + 4*rest, connections: 5*first/2 + rest, link: first / 2, channels: channels}
}

// machineMemoryMB returns half of what the machine or the process's cgroup has, which leaves room for other nodes beside it.
func machineMemoryMB() (int, error) {
	machine, err := budget.MachineMB()
	if err != nil {
		return 0, fmt.Errorf("this machine's memory is not known; set gateway.memory_mb: %w", err)
	}
	return max(machine/2, leastMemoryMB), nil
}

func budgetMetric(memory *budget.Budget) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombola_gateway_budget_used_bytes", Help: "Memory in media that is arriving, being transcoded, or being sent to viewers.",
	}, func() float64 { return float64(memory.Used()) })
}

// Go lets the heap double between collections, because their cost grows with it. But the cost is in pointers,
// and a gateway's heap is nearly all media, which has none. So it grows by what a collection has to scan.
const (
	scanTimes = 3
	// leastPercent spreads what a collection costs apart from scanning.
	leastPercent = 15
)

func collectorPercent(scanned, live uint64) int {
	return int(min(leastPercent+100*scanTimes*scanned/max(live, 1), 100))
}

// paceCollector runs until ctx ends, unless GOGC is set.
func paceCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	set := 100
	defer debug.SetGCPercent(set)
	samples := []metrics.Sample{{Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/live:bytes"}}
	pace.Repeat(ctx, time.Second, func() {
		metrics.Read(samples)
		// Each change stops the world for a moment.
		if percent := collectorPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64()); max(percent-set, set-percent) > set/10 {
			set = percent
			debug.SetGCPercent(set)
		}
	})
}
