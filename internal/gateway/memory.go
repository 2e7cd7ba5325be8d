package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

// newBudget returns the budget for all media on its way in or out, and exports its use until stop is called.
// Of memory_mb, it has 5/16. The store has half, and HTTP connections have the rest.
func newBudget(memoryMB int) (memory *budget.Budget, stop func()) {
	memory = budget.New(memoryMB << 20 / 16 * 5)
	used := promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombola_gateway_budget_used_bytes", Help: "Memory in media that is arriving, being transcoded, or being sent to viewers.",
	}, func() float64 { return float64(memory.Used()) })
	return memory, func() { prometheus.Unregister(used) }
}
