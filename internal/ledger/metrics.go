package ledger

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	roundGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_round", Help: "The newest round that this node has applied.",
	})
	booksGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_books", Help: "Books in escrow, and settled ones that are still remembered.",
	})
	diskFreeGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_disk_free_bytes", Help: "Space left on the file system that holds the node's folder.",
	})
	diskTotalGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_disk_total_bytes", Help: "The size of that file system.",
	})
	callsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tombola_ledger_calls_total", Help: "API calls that this node answered.",
	}, []string{"method", "code"})
)
