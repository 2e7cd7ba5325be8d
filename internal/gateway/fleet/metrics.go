package fleet

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
)

// Describe implements prometheus.Collector.
func (f *Fleet) Describe(descs chan<- *prometheus.Desc) {
	f.each(scheduler.Counts{}, 0, 0, 0, func(m prometheus.Metric) { descs <- m.Desc() })
}

// Collect implements prometheus.Collector.
func (f *Fleet) Collect(metrics chan<- prometheus.Metric) {
	var counts scheduler.Counts
	var links int
	f.ask(func(time.Time) { counts, links = f.scheduler.Counts, len(f.links) })
	workers, referees := f.Linked()
	f.each(counts, links, len(workers), len(referees), func(m prometheus.Metric) { metrics <- m })
}

func (f *Fleet) each(counts scheduler.Counts, links, workers, referees int, do func(prometheus.Metric)) {
	emit := func(kind prometheus.ValueType, name, help string, labels prometheus.Labels, value uint64) {
		do(prometheus.MustNewConstMetric(prometheus.NewDesc("tombola_gateway_"+name, help, nil, labels), kind, float64(value)))
	}
	count := func(name, help string, value uint64) { emit(prometheus.CounterValue, name, help, nil, value) }
	for i, purpose := range scheduler.Purposes {
		emit(prometheus.CounterValue, "runs_total", "Tasks sent to workers and referees.", prometheus.Labels{"purpose": purpose}, counts.Tasks[i])
	}
	count("declined_total", "Tasks that workers declined.", counts.Declined)
	count("stalls_total", "Times that a worker went silent and lost its tasks.", counts.Stalls)
	count("shed_total", "Jobs dropped because no worker had room in time.", counts.Shed)
	count("trimmed_total", "Renditions cut from their ladders because workers, the link or memory were short.", counts.Trimmed)
	count("found_wrong_total", "Outputs that a referee found wrong.", counts.FoundWrong)
	issued, voided := f.office.Totals()
	count("issued_total", "Value of the tickets issued.", uint64(issued))
	count("voided_total", "Value of the tickets made void.", uint64(voided))
	emit(prometheus.GaugeValue, "worker_links", "Links to workers and referees, answering or not.", nil, uint64(links))
	emit(prometheus.GaugeValue, "workers", "Workers that are connected and answering.", nil, uint64(workers))
	emit(prometheus.GaugeValue, "referees", "Referees that are connected and answering.", nil, uint64(referees))
}
