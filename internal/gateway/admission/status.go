package admission

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A Level says how much of its ladder a channel's last segment had.
type Level uint8

// The levels. NoTop lacks one top rendition or more.
const (
	Whole Level = iota
	NoTop
	LowestAlone
	Refused
	Levels
)

func (l Level) String() string { return [...]string{"whole", "no-top", "lowest-alone", "refused"}[l] }

// LevelOf names what is left of a ladder of so many rungs, once its top has been cut.
func LevelOf(rungs, cut int) Level {
	switch {
	case cut == 0:
		return Whole
	case rungs-cut > 1 || cut == 1:
		return NoTop
	}
	return LowestAlone
}

// A Status says how full a gateway was at the last reading.
type Status struct {
	// Capacity is infinite where none is known.
	Capacity, Demand Load
	Delay            [Resources]time.Duration
	// Short says which resources have kept a channel out or trimmed in the last few seconds.
	Short [Ledger + 1]bool
	// Refused counts the channels that still ask, by the resource that keeps them out.
	Refused [Ledger + 1]int
	// Share is what Observe returned, and Channels counts those at each level.
	Share    float64
	Channels [Levels]int
	// Headroom is how many more typical channels would be admitted. It is infinite if there is no telling.
	Headroom float64
	// Used is the share of the gateway's own scarcest resource that its channels need. Workers are shared, so they do not count.
	Used float64
	// Refusals counts them by their cause, and Steps the times that a channel went down to each level.
	Refusals [Ledger + 1]uint64
	Steps    [Levels]uint64
}

// Carried returns how many channels get a rendition or more.
func (s *Status) Carried() int {
	return s.Channels[Whole] + s.Channels[NoTop] + s.Channels[LowestAlone]
}

// Status reports on the gateway.
func (c *Controller) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status
}

// Refusing counts the channels that are being refused, by the name of the resource that is short.
func (c *Controller) Refusing() map[string]int {
	counts := map[string]int{}
	for r, count := range c.Status().Refused {
		if count > 0 {
			counts[Resource(r).String()] = count
		}
	}
	return counts
}

// Headroom is how many more channels would be admitted.
func (c *Controller) Headroom() int { return int(min(c.Status().Headroom, math.MaxInt32)) }

func (c *Controller) report(now time.Time, share float64) {
	status := Status{Demand: c.demand, Share: share, Headroom: math.Inf(1), Refusals: c.status.Refusals, Steps: c.status.Steps}
	for r := range c.gauges {
		g := &c.gauges[r]
		status.Capacity[r], status.Delay[r], status.Short[r] = g.most(), g.Delay, now.Sub(g.wantedAt) <= forgetLimitAfter
		if !g.exact() || g.late() {
			status.Capacity[r] = min(g.most(), g.pace)
		}
		if most := g.most(); Resource(r) != Fleet && most > 0 {
			status.Used = max(status.Used, c.demand[r]/most)
		}
		if g.Full {
			status.Headroom = 0
		} else if cost := c.typical[r]; cost > 0 {
			status.Headroom = min(status.Headroom, math.Floor(max(status.Capacity[r]-c.demand[r]-c.waiting.all().whole[r], 0)/cost))
		}
	}
	if status.Short[Ledger] = now.Sub(c.ledgerWantedAt) <= forgetLimitAfter; c.ledger.IsSet() {
		status.Headroom = 0
	}
	for _, s := range c.slots {
		if s.counted() {
			status.Channels[s.level]++
		} else if s.refused && s.onAir(now) {
			status.Channels[Refused]++
			status.Refused[s.short]++
		}
	}
	c.status = status
}

// Describe implements prometheus.Collector.
func (c *Controller) Describe(descs chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, descs) }

// Collect implements prometheus.Collector.
func (c *Controller) Collect(metrics chan<- prometheus.Metric) {
	status := c.Status()
	add := func(kind prometheus.ValueType, name, help string, labels prometheus.Labels, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("tombola_admission_"+name, help, nil, labels), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	for r := range Resources {
		of := prometheus.Labels{"resource": r.String()}
		add(gauge, "capacity", "The demand up to which new broadcasts are admitted. It is infinite while none is known.", of, status.Capacity[r])
		add(gauge, "demand", "What the channels on air need: nominal cores of fleet and cpu, bytes a second of link, bytes of memory.", of, status.Demand[r])
		add(gauge, "delay_seconds", "How long work waits for a resource.", of, status.Delay[r].Seconds())
	}
	for r, refusals := range status.Refusals {
		add(counter, "refusals_total", "Requests that were refused for want of a resource.", prometheus.Labels{"resource": Resource(r).String()}, float64(refusals))
	}
	add(gauge, "used_ratio", "The share of its own scarcest resource that its channels need. Scale gateways by it.", nil, status.Used)
	add(gauge, "headroom_channels", "How many more channels like those on air would be admitted. It is infinite while none is known.", nil, status.Headroom)
	for l := range Levels {
		at := prometheus.Labels{"level": l.String()}
		if add(gauge, "channels", "Channels at each level.", at, float64(status.Channels[l])); l != Whole {
			add(counter, "steps_down_total", "Times that a channel went down to a level.", at, float64(status.Steps[l]))
		}
	}
}
