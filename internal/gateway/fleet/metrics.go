package fleet

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/gateway/scheduler"
)

const linksHelp = "Links to workers and referees, answering or not."

// Describe implements prometheus.Collector. One metric is enough to name it, and Collect cannot answer before Run.
func (f *Fleet) Describe(descs chan<- *prometheus.Desc) {
	descs <- prometheus.NewDesc("tombola_gateway_worker_links", linksHelp, nil, nil)
}

// Collect implements prometheus.Collector.
func (f *Fleet) Collect(metrics chan<- prometheus.Metric) {
	var counts scheduler.Counts
	var links int
	f.ask(func() { counts, links = f.scheduler.Counts, len(f.links) })
	workers, referees := f.Linked()
	issued, voided := f.Totals()
	emit := func(kind prometheus.ValueType, name, help string, labels prometheus.Labels, value uint64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("tombola_gateway_"+name, help, nil, labels), kind, float64(value))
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
	count("part_reruns_total", "Outputs that were given to a referee because their parts could have shown the sample.", counts.PartReruns)
	count("issued_total", "Value of the tickets issued.", uint64(issued))
	count("voided_total", "Value of the tickets made void.", uint64(voided))
	emit(prometheus.GaugeValue, "open_disputes", "Outputs that failed a check at any gateway, and await a referee.", nil, uint64(len(f.disputes.View().Open)))
	emit(prometheus.GaugeValue, "money_silence_seconds", "Time since this gateway last read the money group. It works without it for 330 s.", nil,
		uint64(time.Since(f.config.Registry.ReadAt()).Seconds()))
	emit(prometheus.GaugeValue, "worker_links", linksHelp, nil, uint64(links))
	emit(prometheus.GaugeValue, "workers", "Workers that are connected and answering.", nil, uint64(len(workers)))
	emit(prometheus.GaugeValue, "referees", "Referees that are connected and answering.", nil, uint64(len(referees)))
}
