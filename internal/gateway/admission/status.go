package admission

import (
	"math"
	"time"
)

// A Status says how full a gateway is.
type Status struct {
	// Capacity is infinite where none is known.
	Capacity, Demand Load
	Delay            [Resources]time.Duration
	// Short says which resources have kept a channel out or down in the last few seconds.
	Short [Resources]bool
	// Channels counts those at each level, and Reduced names those that are not whole.
	Channels [Levels]int
	Reduced  map[string]Reduction
	// Headroom is how many more typical channels would be admitted. It is infinite if there is no telling.
	Headroom float64
	// Refusals counts them by their cause, and Steps the times that a channel was put down to each level.
	Refusals [Resources]uint64
	Steps    [Levels]uint64
}

// A Reduction is a channel's level, and what it lacks to step up.
type Reduction struct {
	Level Level
	Short Resource
}

// Carried returns how many channels get a rendition or more.
func (s *Status) Carried() int {
	return s.Channels[Whole] + s.Channels[NoTop] + s.Channels[LowestAlone]
}

// Status reports on the gateway as of the last reading.
func (c *Controller) Status(now time.Time) Status {
	status := Status{Demand: c.demand, Reduced: map[string]Reduction{}, Headroom: math.Inf(1), Refusals: c.refusals, Steps: c.steps}
	for r := range c.gauges {
		g := &c.gauges[r]
		status.Capacity[r], status.Delay[r], status.Short[r] = g.capacity(true), g.Delay, now.Sub(g.wantedAt) <= forgetLimitAfter
		if g.Full || c.reduced != nil {
			status.Headroom = 0
		} else if cost := c.typical[r]; cost > 0 {
			status.Headroom = min(status.Headroom, math.Floor(max(g.capacity(true)-c.demand[r], 0)/cost))
		}
	}
	for _, s := range c.order {
		if s.onAir(now) {
			if status.Channels[s.level]++; s.level != Whole {
				status.Reduced[s.Name] = Reduction{s.level, s.short}
			}
		}
	}
	return status
}

// Levels returns the level of each channel on air.
func (c *Controller) Levels(now time.Time) map[string]Level {
	levels := map[string]Level{}
	for name, s := range c.seats {
		if s.onAir(now) {
			levels[name] = s.level
		}
	}
	return levels
}
