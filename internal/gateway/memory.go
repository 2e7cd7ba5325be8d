package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/gateway/budget"
)

// newBudget returns the budget for all media on its way in or out. Of memory_mb, it has 5/16. The store has half, and HTTP connections have the rest.
func newBudget(memoryMB int) *budget.Budget { return budget.New(memoryMB << 20 / 16 * 5) }

func budgetMetric(memory *budget.Budget) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tombola_gateway_budget_used_bytes", Help: "Memory in media that is arriving, being transcoded, or being sent to viewers.",
	}, func() float64 { return float64(memory.Used()) })
}
