package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"math"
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
	// slowCore is what a slow machine's core is worth, in nominal ones.
	slowCore = 0.25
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
			admission.Fleet: readFleet(fleet, last.Carried()), admission.CPU: g.readCPU(lag / samplesPerReading),
			admission.Memory: g.readMemory(),
		}
		readings[admission.Link] = g.link.read(readings[admission.CPU].Delay, g.peerSilence.Load() > peerTicks)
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

// readCPU counts on each free core for a part of a nominal one, which even a slow machine can give.
func (g *gateway) readCPU(lag time.Duration) admission.Reading {
	use := g.cores.Use()
	return admission.Reading{Estimate: slowCore * use.Free, Busy: use.Busy(), Delay: lag}
}

func (g *gateway) readMemory() admission.Reading {
	size, spare := g.segmentStore.Room()
	// Other gateways' copies take room too, and may have left less than this gateway's channels account for.
	return admission.Reading{Estimate: storeShare * float64(size), Full: float64(spare) < (1-storeShare)*float64(size)}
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
