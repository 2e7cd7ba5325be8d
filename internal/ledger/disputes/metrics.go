package disputes

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var evidenceTaken = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tombola_ledger_evidence_bytes_total", Help: "Evidence for disputes and convictions that this node has asked for.",
})
