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
	archiveSharesDiskGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_archive_shares_disk", Help: "1 if the archive is on the disk of the node's folder, and the settings do not allow that.",
	})
	backupAgeGauge = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tombola_ledger_backup_age_seconds", Help: "The age of the newest backup in the node's archive, or of the node if it has made none.",
	})
	callsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "tombola_ledger_calls_total", Help: "API calls that this node answered.",
	}, []string{"method", "code"})
)
