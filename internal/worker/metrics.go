package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

var (
	endedTasks     = promauto.NewCounterVec(prometheus.CounterOpts{Name: "tombola_worker_tasks_total", Help: "Tasks, by how they ended."}, []string{"outcome"})
	deliveredTasks = endedTasks.WithLabelValues("delivered")
	cancelledTasks = endedTasks.WithLabelValues("cancelled")
	declinedTasks  = [...]prometheus.Counter{
		work.Full:      endedTasks.WithLabelValues("full"),
		work.BadPay:    endedTasks.WithLabelValues("bad_pay"),
		work.BadSource: endedTasks.WithLabelValues("bad_source"),
		work.Failed:    endedTasks.WithLabelValues("failed"),
		work.Cancelled: cancelledTasks,
	}

	tasksInHand    = promauto.NewGauge(prometheus.GaugeOpts{Name: "tombola_worker_busy_slots", Help: "Tasks in hand."})
	capacityCores  = promauto.NewGauge(prometheus.GaugeOpts{Name: "tombola_worker_capacity_cores", Help: "What its cores carry, in nominal cores."})
	heldCores      = promauto.NewGauge(prometheus.GaugeOpts{Name: "tombola_worker_held_cores", Help: "The cost of the tasks in hand, in nominal cores."})
	linkCount      = promauto.NewGauge(prometheus.GaugeOpts{Name: "tombola_worker_links", Help: "Gateways that have admitted this worker."})
	backUps        = promauto.NewCounter(prometheus.CounterOpts{Name: "tombola_worker_link_backups_total", Help: "Times that output has waited 300 ms for a link to a gateway."})
	expectedAmount = promauto.NewCounter(prometheus.CounterOpts{Name: "tombola_worker_expected_total", Help: "The sum of the prices of delivered jobs."})
	wonAmount      = promauto.NewCounter(prometheus.CounterOpts{Name: "tombola_worker_won_total", Help: "The sum of the prizes redeemed."})
	convictions    = promauto.NewCounter(prometheus.CounterOpts{Name: "tombola_referee_convictions_total", Help: "Convictions that the ledger acknowledged."})
)
