package gateway

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tombola-live/tombola/internal/gateway/admission"
)

func admissionDesc(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("tombola_admission_"+name, help, labels, nil)
}

var (
	capacityDesc = admissionDesc("capacity", "The demand up to which new broadcasts are admitted. It is infinite while none is known.", "resource")
	demandDesc   = admissionDesc("demand", "What the channels on air need: nominal cores of fleet and cpu, bytes a second of link, bytes of memory.", "resource")
	delayDesc    = admissionDesc("delay_seconds", "How long work waits for a resource.", "resource")
	refusalsDesc = admissionDesc("refusals_total", "Requests that were refused for want of a resource.", "resource")
	headroomDesc = admissionDesc("headroom_channels", "How many more channels like those on air would be admitted. It is infinite while none is on air.")
	channelsDesc = admissionDesc("channels", "Channels at each level.", "level")
	stepsDesc    = admissionDesc("steps_down_total", "Times that a channel was put down to a level.", "level")
	levelDesc    = admissionDesc("channel_level", "For each channel on air: 0 is whole, 1 no top rendition, 2 the lowest alone, 3 refused.", "channel")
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
		metrics <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, value, labels...)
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
	var levels map[string]admission.Level
	c.with(func(a *admission.Controller, now time.Time) { levels = a.Levels(now) })
	for channel, l := range levels {
		gauge(levelDesc, float64(l), channel)
	}
}
