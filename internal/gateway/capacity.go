package gateway

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/gateway/admission"
)

// maxReducedSeries bounds the channels whose levels are exported by name.
const maxReducedSeries = 1000

func admissionDesc(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tombola_admission_"+name, help, labels, nil)
}

var (
	capacityDesc = admissionDesc("capacity", "The demand up to which new broadcasts are admitted. It is absent while none is known.", "resource")
	demandDesc   = admissionDesc("demand", "What the channels on air need: nominal cores of fleet and cpu, bytes a second of link, bytes of memory.", "resource")
	delayDesc    = admissionDesc("delay_seconds", "How long work waits for a resource.", "resource")
	refusalsDesc = admissionDesc("refusals_total", "Requests that were refused for want of a resource.", "resource")
	headroomDesc = admissionDesc("headroom_channels", "How many more channels like those on air would be admitted. It is absent while none is on air.")
	channelsDesc = admissionDesc("channels", "Channels at each level.", "level")
	stepsDesc    = admissionDesc("steps_down_total", "Times that a channel was put down to a level.", "level")
	levelDesc    = admissionDesc("channel_level", "For each channel that is not whole: 1 is no top rendition, 2 the lowest alone, 3 refused.", "channel")
)

// Describe implements prometheus.Collector.
func (c *controller) Describe(descs chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{capacityDesc, demandDesc, delayDesc, refusalsDesc, headroomDesc, channelsDesc, stepsDesc, levelDesc} {
		descs <- d
	}
}

// Collect implements prometheus.Collector.
func (c *controller) Collect(metrics chan<- prometheus.Metric) {
	status := c.status()
	gauge := func(d *prometheus.Desc, value float64, labels ...string) {
		if !math.IsInf(value, 1) {
			metrics <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
		}
	}
	for r := range admission.Resources {
		gauge(capacityDesc, status.Capacity[r], r.String())
		gauge(demandDesc, status.Demand[r], r.String())
		gauge(delayDesc, status.Delay[r].Seconds(), r.String())
		metrics <- prometheus.MustNewConstMetric(refusalsDesc, prometheus.CounterValue, float64(status.Refusals[r]), r.String())
	}
	gauge(headroomDesc, status.Headroom)
	for l := range admission.Levels {
		if gauge(channelsDesc, float64(status.Channels[l]), l.String()); l != admission.Whole {
			metrics <- prometheus.MustNewConstMetric(stepsDesc, prometheus.CounterValue, float64(status.Steps[l]), l.String())
		}
	}
	series := 0
	for channel, r := range status.Reduced {
		if series++; series <= maxReducedSeries {
			gauge(levelDesc, float64(r.Level), channel)
		}
	}
}
