package gateway

import (
	"fmt"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

const (
	leastMemoryMB = 128
	// A gateway needs much of its first smallMB for a single large upload and for connections, whatever its channels.
	smallMB = 4096
)

// shares are the parts of memory_mb, in bytes: for listed segments, for media on its way in or out, and for HTTP connections.
type shares struct{ store, budget, connections int }

// sharesOf follows what channels need past smallMB, which is about three times as much of the store as of the budget.
func sharesOf(memoryMB int) shares {
	const sixteenth = 1 << 20 / 16
	first, rest := min(memoryMB, smallMB)*sixteenth, max(memoryMB-smallMB, 0)*sixteenth
	return shares{store: 8*first + 11*rest, budget: 5*first + 4*rest, connections: 3*first + rest}
}

func newBudget(memoryMB int) *budget.Budget { return budget.New(sharesOf(memoryMB).budget) }

// machineMemoryMB returns half of what the machine or the process's cgroup has, which leaves room for other nodes beside it.
func machineMemoryMB() (int, error) {
	bytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("this machine's memory is not known; set gateway.memory_mb: %w", err)
	}
	if limit, err := memlimit.FromCgroup(); err == nil {
		bytes = min(bytes, limit)
	}
	return max(int(bytes>>20/2), leastMemoryMB), nil
}

func budgetMetric(memory *budget.Budget) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombola_gateway_budget_used_bytes", Help: "Memory in media that is arriving, being transcoded, or being sent to viewers.",
	}, func() float64 { return float64(memory.Used()) })
}
