package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/admission"
	"github.com/tombola-live/tombola/internal/gateway/scheduler"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	// The fleet and the process's lag are sampled this many times for each reading.
	samplesPerReading = 5
	// segmentTime is how long a channel's segments usually are.
	segmentTime = 2 * time.Second
	// New channels may fill this share of the memory for segments.
	storeShare = 13.0 / 16
)

// watchLoad gives the admission controller its readings until ctx ends, and tells broadcasters when their channels step down.
func (g *gateway) watchLoad(ctx context.Context, intake *ingest.Server) {
	var fleet scheduler.Fleet
	var lag time.Duration
	var last admission.Status
	samples := 0
	pace.Repeat(ctx, admission.ObserveEvery/samplesPerReading, func() {
		g.mu.Lock()
		sample := g.scheduler.Fleet()
		g.mu.Unlock()
		sample.Waiting += fleet.Waiting
		fleet, lag = sample, lag+time.Duration(g.lag.Load())
		if samples++; samples < samplesPerReading {
			return
		}
		readings := [admission.Resources]admission.Reading{
			admission.Fleet: readFleet(fleet, last.Carried()), admission.CPU: g.readCPU(lag/samplesPerReading, last.Demand[admission.CPU]),
			admission.Memory: g.readMemory(),
		}
		readings[admission.Link] = g.copies.read(readings[admission.CPU].Delay)
		samples, fleet, lag = 0, scheduler.Fleet{}, 0
		was := last
		g.admission.with(func(a *admission.Controller, now time.Time) {
			a.Observe(now, readings)
			last = a.Status(now)
		})
		g.headroom.Store(int64(min(last.Headroom, math.MaxInt32)))
		reportLevels(intake, &was, &last)
	})
}

// readFleet finds the mean wait for a worker from how many segments are waiting, by Little's law.
func readFleet(fleet scheduler.Fleet, channels int) admission.Reading {
	if fleet.Capacity == 0 {
		return admission.Reading{Estimate: math.Inf(1)} // An outage is no overload.
	}
	return admission.Reading{
		Estimate: fleet.Credit, Busy: 1 - fleet.Free/fleet.Capacity,
		Delay: segmentTime * time.Duration(fleet.Waiting) / time.Duration(samplesPerReading*max(channels, 1)),
	}
}

// readCPU takes each core for a nominal one, unless it is seen to carry more. Viewers use CPU too, so it is never taken for less.
func (g *gateway) readCPU(lag time.Duration, demand float64) admission.Reading {
	use := g.cores.Use()
	return admission.Reading{Estimate: use.Cores * max(1, demand/max(use.Used, 0.01)), Busy: use.Busy(), Delay: lag}
}

func (g *gateway) readMemory() admission.Reading {
	size, spare := g.segmentStore.Room()
	// Other gateways' copies take room too, and may have left less than this gateway's channels account for.
	return admission.Reading{Estimate: storeShare * float64(size), Full: float64(spare) < (1-storeShare)*float64(size)}
}

// copyTimes shows how full the gateway's link is. Every segment is copied to another gateway, and neither a broadcaster nor a worker can slow that.
type copyTimes struct {
	mu    sync.Mutex
	times []time.Duration
	// least is about the least that the median has been lately. It is the distance to other gateways, and no queue.
	least time.Duration
	last  admission.Reading
	// idle counts the readings since a copy ended.
	idle int
}

func (c *copyTimes) add(began time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.times = append(c.times, time.Since(began))
}

// read covers the copies that have ended since the last call. A copy also waits for the gateway's CPU a few times, which is not the link's doing.
func (c *copyTimes) read(lag time.Duration) admission.Reading {
	const cpuWaits, forgetOver = 4, 1000
	const noQueue = 0.65 // A link that is up to this full slows no copy.
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.times) == 0 {
		if c.idle++; c.idle > int(segmentTime/admission.ObserveEvery) || c.least == 0 {
			c.last = admission.Reading{Estimate: math.Inf(1)}
		}
		return c.last
	}
	slices.Sort(c.times)
	median := c.times[len(c.times)/2]
	if c.times, c.idle = c.times[:0], 0; c.least == 0 || median < c.least {
		c.least = median
	}
	c.least += (median - c.least) / forgetOver
	busy := noQueue + (1-noQueue)*(1-float64(c.least)/float64(median))
	c.last = admission.Reading{Estimate: math.Inf(1), Busy: busy, Delay: max(median-c.least-cpuWaits*lag, 0)}
	return c.last
}

func reportLevels(intake *ingest.Server, was, now *admission.Status) {
	for channel, r := range now.Reduced {
		if r.Level > was.Reduced[channel].Level && r.Level != admission.Refused {
			intake.Report(channel, fmt.Errorf("%w: %w, so the channel %s for now", ingest.ErrOverloaded, &admission.Refusal{Short: r.Short},
				map[admission.Level]string{admission.NoTop: "has no top rendition", admission.LowestAlone: "has only its lowest rendition"}[r.Level]))
		}
	}
	for r, short := range now.Short {
		if resource := admission.Resource(r).String(); short && !was.Short[r] {
			slog.Warn("the gateway is at its capacity", "resource", resource, "channels", now.Carried())
		} else if !short && was.Short[r] {
			slog.Info("the gateway has room again", "resource", resource)
		}
	}
}
