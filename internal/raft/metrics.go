package raft

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	terms         = perGroup("tombola_replica_term", "The group's Raft term. It rises with each election.")
	serving       = perGroup("tombola_replica_serving", "1 if this node has recovered and knows the group's leader.")
	leading       = perGroup("tombola_replica_leading", "1 if this node leads the group.")
	snapshotBytes = perGroup("tombola_replica_snapshot_bytes", "The size of the group's last snapshot.")

	recovering = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_replica_recovering", Help: "1 until this node has caught up with its peers after a start.",
	})
	syncSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "tombola_replica_sync_seconds", Help: "Time to make one write of all groups durable.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
	})
	batchRequests = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "tombola_replica_batch_requests", Help: "Commands and read index requests in one batch.",
		Buckets: prometheus.ExponentialBuckets(1, 4, 7),
	})
)

func perGroup(name, help string) *prometheus.GaugeVec {
	return promauto.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help}, []string{"group"})
}

func gauge(on bool) float64 {
	if on {
		return 1
	}
	return 0
}
